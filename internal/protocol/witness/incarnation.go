package witness

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/announce"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// No file can show that its key has since signed from another. So a record that takes another's place is a new
// incarnation, and signs nothing until a threshold of the witnesses have a notice of that on disk: see [announced].
// An earlier record that comes back is shown the notice, if its sample meets one of them. Peers can forget, so that no
// peer has a notice proves nothing, and spares no sit-out.
//
// This file changes the record. Package announce tells the peers, and package notices is their side.

// needsNothing, as the head in a question, keeps certificates and votes out of the answer.
const needsNothing = math.MaxInt64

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
		r.owner.Incarnation = wire.Incarnation{Number: max(r.owner.Incarnation.Number, seen, clockNumber(w.env.Clock)) + 1}
		r.owner.Unannounced = true
		r.unsaved = true
		if w.announcer != nil { // nil while the folder is opened
			w.announcer.BeginAnew()
		}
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
	w.health.noteWrite(r.save())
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
func clockNumber(clock core.Clock) uint64 { return uint64(max(0, clock.Wall().Unix())) }

// newAnnouncer gives package announce its view of the record, and the three changes that it may ask for.
func (w *Witness) newAnnouncer() *announce.Announcer {
	r := w.record
	return announce.New(w.env, announce.Config{
		Directory: w.directory, RollCalls: w.rollCalls, Sampler: w.sampler, Notices: w.notices,
		Suffices: announcementSuffices, HeadAge: w.certificates.HeadAge,
		Standing: func() announce.Standing {
			return announce.Standing{
				Head: w.head.Number, InTouch: w.signer != nil && w.serving.Load() && w.sampled(),
				Incarnation: r.owner.Incarnation, Unannounced: r.owner.Unannounced, Unsaved: r.unsaved || w.acceptor.LossIsUnsaved(),
				SittingOut: r.SittingOut, LostAt: w.started.Add(w.forgotBy), Barred: r.Barred, BarredBy: r.BarredBy,
			}
		},
		Notice: func() *wire.AskPending {
			if r.drawNonce(w.env) {
				w.health.noteWrite(r.save())
			}
			return w.noticeOfItself()
		},
		Seated: func(bar uint64) {
			if r.takeSeat(bar) {
				w.env.Log.Info("sitting out a little longer", "signs_after", r.Barred)
				w.health.noteWrite(r.save())
			}
		},
		Announced: func() {
			r.owner.Unannounced = false
			w.health.noteWrite(r.save())
		},
	})
}

// drawNonce completes a new incarnation, before anyone hears of it. It reports whether the record has changed.
func (r *record) drawNonce(env core.Env) bool {
	if !r.owner.Unannounced || r.owner.Incarnation.Nonce != 0 {
		return false
	}
	if r.SittingOut { // the clock may have been wrong at the start
		r.owner.Incarnation.Number = max(r.owner.Incarnation.Number, clockNumber(env.Clock))
	}
	r.owner.Incarnation.Nonce = env.Rand.Uint64() | 1
	return true
}

// takeSeat lets a sit-out end at the bar that a seat gives. It reports whether the record has changed.
func (r *record) takeSeat(bar uint64) bool {
	isSooner := r.SittingOut || r.BarredBy != 0 && bar < r.Barred
	if isSooner {
		r.SittingOut = false
		r.Barred = bar
		r.BarredBy = 0
	}
	return isSooner
}

// signedRequests yields the requests for seats in each vote that has any, with the roster of that vote.
func (w *Witness) signedRequests(yield func(*cosign.Roster, []seats.Request) bool) {
	for _, v := range w.record.votes {
		requests := v.requests()
		if len(requests) > 0 && !yield(w.certificates.RosterAt(v.Stamp.Number), requests) {
			return
		}
	}
}

// rereadAtStart is how many statements a start reads again, since a crash may have come between the ledger's write and the record's.
const rereadAtStart = 8 * cosign.Window

// readSeats looks for the witness's own key in the statements after a number, up to the head. Those that a jump has
// left out it cannot read: only its sample can then show that it has been replaced.
func (w *Witness) readSeats(after uint64) {
	if w.head.Number <= after {
		return
	}
	first := w.head.Number
	for first > max(after+1, w.ledger.Floor()) && !w.ledger.Lacks(ledger.Statements, first-1) {
		first--
	}
	for number := first; number <= w.head.Number; number++ {
		requests := seats.In(w.changesAt(number))
		if len(requests) == 0 {
			continue
		}
		roster := w.certificates.RosterAt(number)
		self, listed := roster.Index(string(w.env.Self))
		for _, request := range requests {
			if listed && request.Witness == self {
				w.heedNotice(&request.Notice)
				w.announcer.NoteRequest(&request.Notice, number, roster)
			}
		}
	}
}

// changesAt returns the changes of a published statement, or nil if the ledger lacks them.
func (w *Witness) changesAt(number uint64) []byte {
	if number == w.head.Number && len(w.head.Changes) == w.head.Statement.Changes.Size {
		return w.head.Changes
	}
	s, err := w.ledger.Parsed(number)
	if err != nil {
		return nil
	}
	if changes := w.acceptor.Drafts().Changes(s.Changes); changes != nil {
		return changes
	}
	return w.ledger.Find(number, s.Changes)
}
