package witness

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// No file can show that its key has since signed from another. So a record that takes another's place is a new
// incarnation, and signs nothing until a threshold of the witnesses have a notice of that on disk: see [announced].
// An earlier record that comes back is shown the notice, if its sample meets one of them. Peers can forget, so that no
// peer has a notice proves nothing, and spares no sit-out.
//
// This file is the side of the witness that announces. notices.go is that of its peers.

const (
	// An announcement asks so many peers in each round of [sampleRetry]. Each new peer costs a key, so it takes
	// its time unless the witness waits for nothing else.
	hurriedCalls, calmCalls = 1000, 64
	// maxLookups is how many addresses it looks up in a round.
	maxLookups = 3 * wire.MaxWhere
)

// An announcement tells the roster in office of the record's incarnation.
type announcement struct {
	roster *cosign.Roster
	ask    *wire.AskPending // with the notice

	silent  []int32            // the indexes of those who have yet to keep the notice, in the order of asking
	cursor  int                // in silent
	laps    int                // how often the cursor has begun anew
	next    time.Time          // of the next round
	keepers map[core.Peer]bool // those that have answered with the notice
}

// renew makes the record a new incarnation. That gets its nonce only once its sample has shown no rival, and no
// peer hears of it before. So one without a nonce keeps its number, and cannot pass a rival unseen.
func (o *owner) renew() {
	if o.Incarnation.Nonce != 0 || o.Incarnation.Number == 0 {
		o.Incarnation.Number++
	}
	o.Incarnation.Nonce, o.Unannounced = 0, true
}

// MirrorIsMissing is for a witness that is about to run without the mirror that it last had, although that may still
// exist. The mirror will lack what the key signs next, and only the peers can keep it from vouching for a backup.
// After [ErrNotRenewed] the witness may start only with [Config.MirrorWasMissing].
func MirrorIsMissing(fsys disk.FS) error {
	o, err := readOwner(fsys)
	if errors.Is(err, disk.ErrCorrupt) {
		return nil // it will sit out
	} else if o == nil || err != nil {
		return err
	}
	o.renew()
	if err := writeOwner(fsys, o); err != nil {
		return fmt.Errorf("%w: %w", ErrNotRenewed, err)
	}
	return nil
}

// ErrNotRenewed means that the disk has refused the write of [MirrorIsMissing].
var ErrNotRenewed = errors.New("cannot note that the mirror of the signing record is gone")

// forgets reports whether the record makes no claim to hold what earlier incarnations have signed.
func (r *record) forgets() bool { return r.SittingOut || r.Excused == untilItSigns }

// incarnate makes a record that forgets a new incarnation, in memory, above seen. It goes by the clock too, so as to pass notices that it will never be shown.
func (w *Witness) incarnate(seen uint64) {
	if r := w.record; r.forgets() {
		r.owner.Incarnation = wire.Incarnation{Number: max(r.owner.Incarnation.Number, seen, w.clockNumber()) + 1}
		r.owner.Unannounced, r.unsaved, w.announcement = true, true, nil
		w.seat = seat{}
	}
}

// heedNotice takes the notice that a peer keeps of this witness.
func (w *Witness) heedNotice(n *wire.Notice) {
	r := w.record
	if !seats.Displaces(n.Incarnation, r.owner.Incarnation) || !w.signedByItself(n) {
		return
	}
	if !r.forgets() {
		w.env.Log.Warn(sitsOut, "because", "the key has run from another data folder, or from a later state of this one")
		w.beginSitOut(n.Number)
		return
	}
	w.incarnate(n.Number)
	w.noteWrite(r.save())
}

func (w *Witness) signedByItself(n *wire.Notice) bool {
	return slices.ContainsFunc([]ed25519.PrivateKey{w.config.TransportKey, w.config.NextTransportKey}, func(key ed25519.PrivateKey) bool {
		return key != nil && w.env.Work.Verify(key.Public().(ed25519.PublicKey), n.Message(w.roster.Origin, string(w.env.Self)), n.Signature[:])
	})
}

// noticeOfItself returns a question that carries the record's notice, or nil if there is none to give.
func (w *Witness) noticeOfItself() *wire.AskPending {
	r := w.record
	if r.owner.Incarnation.Nonce == 0 || r.unsaved || w.signer == nil {
		return nil
	}
	n := wire.Notice{Incarnation: r.owner.Incarnation}
	copy(n.Signature[:], w.directory.Sign(n.Message(w.roster.Origin, string(w.env.Self))))
	return &wire.AskPending{Nonce: n.Nonce, Published: needsNothing, Recall: true, Notice: n}
}

// clockNumber is the clock's reading as the number of an incarnation.
func (w *Witness) clockNumber() uint64 { return uint64(max(0, w.env.Clock.Wall().Unix())) }

// drawNonce completes a new incarnation, before anyone hears of it.
func (w *Witness) drawNonce() {
	r := w.record
	if !r.owner.Unannounced || r.owner.Incarnation.Nonce != 0 {
		return
	}
	if r.SittingOut { // the clock may have been wrong at the start
		r.owner.Incarnation.Number = max(r.owner.Incarnation.Number, w.clockNumber())
	}
	r.owner.Incarnation.Nonce = w.env.Rand.Uint64() | 1
	w.noteWrite(r.save())
}

// owesNotice reports whether the roster in office has yet to be told of the record.
func (w *Witness) owesNotice() bool {
	o := &w.record.owner
	return o.Unannounced || o.Incarnation.Nonce != 0 && w.announcedTo != w.roster.Generation
}

// isInTouch reports whether the witness has caught up, for until then its roster may have long retired.
func (w *Witness) isInTouch() bool { return w.signer != nil && w.serving.Load() && w.sampled() }

// mayAnnounce reports whether the witness may begin to tell its peers itself. The end of any sit-out must
// be in sight, so that a mistaken start from an empty folder does not cost the true folder a sit-out.
func (w *Witness) mayAnnounce() bool {
	return w.isInTouch() && w.rollCall.complete() && !w.record.SittingOut
}

// announce asks the next peers, and returns when it will ask more. It tells each new roster too, but signs meanwhile.
func (w *Witness) announce(now time.Time) time.Time {
	r := w.record
	if a := w.announcement; a == nil || a.roster != w.roster {
		if !w.owesNotice() || !w.mayAnnounce() || w.seat.givenAt != 0 && !w.seat.isUnkept {
			return core.Never
		}
		w.drawNonce()
		ask := w.noticeOfItself()
		if ask == nil {
			return core.Never
		}
		w.announcement = &announcement{roster: w.roster, ask: ask, silent: shuffledPeers(w.env, w.roster), keepers: map[core.Peer]bool{}}
	}
	a := w.announcement
	if !now.Before(a.next) {
		a.next = now.Add(sampleRetry)
		if !w.logCarriesNotice() {
			w.callSilent(a)
		}
	}
	if !announcementSuffices(a.roster, len(a.keepers)) && (r.owner.Unannounced || a.laps < 3) {
		return a.next
	}
	if w.announcement, w.announcedTo = nil, a.roster.Generation; r.owner.Unannounced {
		r.owner.Unannounced = false
		w.noteWrite(r.save())
	}
	return core.Never
}

// callSilent is one round of an announcement.
func (w *Witness) callSilent(a *announcement) {
	if a.cursor == len(a.silent) {
		a.silent = slices.DeleteFunc(a.silent, func(i int32) bool { return a.keepers[core.Witness(a.roster, int(i))] })
		a.cursor, a.laps = 0, a.laps+1
	}
	waits, calls := w.record.owner.Unannounced, calmCalls
	if waits && w.head.Number >= w.record.Barred && a.laps < 3 {
		calls = hurriedCalls
	}
	var ask, unheard []core.Peer
	for _, i := range a.silent[a.cursor:min(len(a.silent), a.cursor+calls)] {
		peer := core.Witness(a.roster, int(i))
		located := w.directory.Known(peer)
		if address := w.rollCall.addressOf(i); !located && address != "" {
			w.env.Net.Locate(peer, address)
			located = true
		}
		if a.cursor++; located {
			ask = append(ask, peer)
		}
		if waits && (!located || a.laps > 1) {
			unheard = append(unheard, peer)
		}
	}
	w.env.Rand.Shuffle(len(unheard), func(i, j int) { unheard[i], unheard[j] = unheard[j], unheard[i] })
	w.directory.Locate(unheard[:min(len(unheard), maxLookups)]...)
	w.env.Net.Send(a.ask, ask...)
}

// noteAnswer counts a peer's answer to the announcement, and reports whether it is one.
func (w *Witness) noteAnswer(from core.Peer, m *wire.Pending) bool {
	a := w.announcement
	if a == nil || m.Nonce != a.ask.Nonce {
		return false
	}
	_, listed := a.roster.Index(string(from))
	if listed && m.Notice.Incarnation == a.ask.Notice.Incarnation {
		a.keepers[from] = true
	}
	return true
}
