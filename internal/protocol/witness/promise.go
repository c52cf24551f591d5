package witness

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/ballot"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// A witness is an acceptor for the authority's leaders. It keeps their drafts (lodge.go) and their orders
// (package escrow), and tells the next leader of both. This file says whose it takes. No signing rule looks at any of that.
const (
	promiseName, promiseFormat = "promise", "halden-promise/v1"
	promiseSize                = 1 << 10
	// remindEvery is how often a witness that has forgotten asks to be readmitted.
	remindEvery = time.Second
)

// A pledge is the one record of the promise's log.
type pledge struct {
	ballot.Promise
	warrant wire.Warrant // of Promised
	// forgetful is set before anything is answered after a loss. It keeps nothing then, and answers no claim.
	forgetful bool
	// The other logs of the keeper have been written. One that is then empty has been deleted.
	hasDrafts, hasOrders bool
}

func (p *pledge) Code(c *wire.Codec) {
	p.Promise.Code(c)
	p.warrant.Code(c)
	c.Bools(&p.forgetful, &p.hasDrafts, &p.hasOrders)
}

func (p pledge) records() [][]byte { return [][]byte{disk.Seal(promiseFormat, wire.Marshal(&p))} }

func parsePledge(record []byte) (p pledge, err error) {
	data, err := disk.Unseal(promiseFormat, record)
	if err == nil {
		err = wire.Unmarshal(data, &p)
	}
	return p, err
}

// mergePledges returns the [disk.Merge] of the promise's log. An operator who has just excused a loss has not told the mirror.
func mergePledges(excused bool) disk.Merge {
	return func(own, mirrored [][]byte) [][]byte {
		a, err := parsePledge(own[0])
		b, mirrorErr := parsePledge(mirrored[0])
		if err != nil || mirrorErr != nil {
			return own
		}
		if b.Promised.Above(a.Promised) || b.Promised == a.Promised && b.Spared.IsOld() {
			a.Promise, a.warrant = b.Promise, b.warrant
		}
		a.forgetful = a.forgetful || b.forgetful && !excused
		return a.records()
	}
}

// A promiseStore is a pledge, and what it takes to keep it.
type promiseStore struct {
	pledge
	log     *disk.Log
	unsaved bool // the disk may not know yet that the witness is forgetful

	nonce    uint64    // of its [wire.Forgot]; new at each loss
	recall   wire.Rank // the orders that readmit it once they are on its disk; or zero
	remindAt time.Time
	writ     wire.Writ // the last whose signature was checked

	vetted   bool        // see [Witness.speaksForKeeper]; never false again
	held     *wire.Claim // the last that came before that, or nil
	heldFrom core.Peer
}

func openPromise(folder disk.Mirrored) (*promiseStore, error) {
	log, records, err := folder.OpenLog(promiseName, promiseSize)
	if log == nil {
		return nil, fmt.Errorf("the promise to the authority: %w", err)
	}
	s := &promiseStore{log: log}
	if err == nil && len(records) == 1 {
		s.pledge, err = parsePledge(records[0])
	}
	if errors.Is(err, disk.ErrVersion) {
		log.Close()
		return nil, fmt.Errorf("the promise to the authority: %w", err)
	}
	if err != nil {
		s.pledge, s.unsaved = pledge{forgetful: true}, true
	}
	return s, nil
}

// save returns nil only if p is on disk.
func (s *promiseStore) save(p pledge) error {
	if p == s.pledge && !s.unsaved {
		return nil
	}
	err := s.log.Rewrite(p.records()...)
	if err == nil {
		s.pledge, s.unsaved = p, false
	}
	return err
}

// forget is for a witness that may have lost a promise, a draft or orders.
func (w *Witness) forget() {
	s := w.promise
	s.unsaved, s.forgetful, s.nonce, s.recall = s.unsaved || !s.forgetful, true, w.env.Rand.Uint64()|1, wire.Rank{}
	if w.complain(s.save(s.pledge)); w.escrow != nil {
		w.escrow.Forbid(func(b wire.Ballot) bool { return false })
	}
}

// tendPromise asks for a recall, and ends the forgetting once one is on disk.
func (w *Witness) tendPromise(now time.Time) time.Time {
	s := w.promise
	if !s.forgetful {
		w.noteKeeperLogs(now)
		return core.Never
	}
	if now.Before(s.remindAt) && s.recall == (wire.Rank{}) {
		return s.remindAt
	}
	next := s.pledge
	recalled := s.recall != wire.Rank{} && !s.recall.Above(w.escrow.Saved())
	next.forgetful = !recalled
	next.hasDrafts, next.hasOrders = w.drafts.written, w.escrow.Saved().Serial > 0
	if w.complain(s.save(next)); !s.forgetful {
		w.env.Log.Info("this witness keeps the authority's drafts and orders again")
		return core.Never
	}
	if !now.Before(s.remindAt) {
		s.remindAt = now.Add(remindEvery)
		w.env.Net.Send(&wire.Forgot{Nonce: s.nonce}, w.directory.Replicas()...)
	}
	return s.remindAt
}

// noteKeeperLogs has the pledge say which of the other logs there are.
func (w *Witness) noteKeeperLogs(now time.Time) {
	s := w.promise
	next := s.pledge
	next.hasDrafts, next.hasOrders = w.drafts.written, w.escrow.Saved().Serial > 0
	if next == s.pledge || s.Promised.IsOld() || now.Before(s.remindAt) {
		return
	}
	if err := s.save(next); err != nil {
		s.remindAt = now.Add(remindEvery)
		w.complain(err)
	}
}

// showsAllSince reports whether the witness can show all that it has kept past a number. A restore or a
// move may have taken certificates from it for which it had let go of drafts.
func (w *Witness) showsAllSince(number uint64) bool {
	for number = max(number, w.head.Number); number < w.drafts.Settled; number++ {
		if w.record.voted[number+1] == nil {
			return false
		}
	}
	return true
}

// admits reports whether the witness may keep something of that ballot, and otherwise tells a replica why not.
func (w *Witness) admits(from core.Peer, b wire.Ballot) bool {
	s := w.promise
	switch {
	case w.record.inDoubt():
	case w.shutsOut(b) && b.Generation <= w.roster.Generation:
	case !from.IsReplica():
		return w.speaksForKeeper() && b.Generation == w.roster.Generation && s.Admits(b) && ballot.Possible(b, w.env.Clock.Wall())
	case b.Generation > w.roster.Generation:
		w.catchup.Hint(w.head.Number+1, from)
	case b.Generation < w.roster.Generation:
		w.sendCertificate(from, w.head.Number)
	case !s.Admits(b):
		w.env.Net.Send(&wire.Outbid{Warrant: s.warrant}, from)
	default:
		return w.speaksForKeeper() && ballot.Possible(b, w.env.Clock.Wall())
	}
	return false
}

// speaksForKeeper reports whether the witness may promise and keep. Only its first sample can show that its key has
// promised more from another folder, and only its notice can show that to another folder. It cannot sign without
// those either, so the wait stops no log. One whose keys are not listed needs neither.
func (w *Witness) speaksForKeeper() bool {
	return w.signer == nil || w.promise.vetted && !w.record.owner.Unannounced
}

// vetKeeper notes that the first sample has answered, and answers the claim that has waited for it.
// A newcomer needs none if it has followed the log up to its own listing, since no claim has counted it before.
func (w *Witness) vetKeeper() {
	s := w.promise
	s.vetted = s.vetted || w.sampled() || w.signer == nil && w.serving.Load()
	if s.held != nil && s.vetted && w.speaksForKeeper() {
		w.receiveClaim(s.heldFrom, s.held)
		s.held = nil
	}
}

// undertake reports whether next is on disk. warrant is of what has brought it about.
func (w *Witness) undertake(next ballot.Promise, warrant wire.Warrant) bool {
	p := w.promise.pledge
	// Without the handover's certificate, it could show no claimant why it refuses the last roster's ballots.
	if next.Promised.Generation > max(p.Promised.Generation, 1) && w.ledger.Sync() != nil {
		return false
	}
	if next.Promised != p.Promised {
		p.warrant = warrant
	}
	p.Promise = next
	err := w.promise.save(p)
	w.complain(err)
	w.escrow.Forbid(w.promise.Admits)
	return err == nil
}

func (w *Witness) receiveClaim(from core.Peer, m *wire.Claim) {
	if !w.speaksForKeeper() {
		w.promise.held, w.promise.heldFrom = m, from
	}
	if answer := w.promiseTo(from, m); answer != nil {
		w.env.Net.Send(answer, from)
	}
}

// promiseTo returns the answer to a claim once that is on disk, or nil.
func (w *Witness) promiseTo(from core.Peer, m *wire.Claim) *wire.Promise {
	warrant := m.Warrant()
	if w.promise.forgetful || !w.admits(from, m.Ballot) || warrant != w.promise.warrant && !warrant.SignedBy(w.roster) ||
		!w.undertake(w.promise.Claimed(m.Ballot, m.Renews), warrant) {
		return nil
	}
	if !w.showsAllSince(m.Published) {
		w.catchup.Hint(w.drafts.Settled, from)
		return nil
	}
	answer := &wire.Promise{Nonce: m.Nonce, Stamped: enclosing(w.pendingAfter(m.Published, true), false)}
	answer.Drafts = slices.DeleteFunc(w.draftsAfter(max(m.Published, w.head.Number)), func(d wire.Draft) bool { return d.Ballot == m.Renews })
	if len(answer.Drafts) > 2*wire.MaxDrafts { // so its head was once further on. To leave any out could hide one
		w.catchup.Hint(w.head.Number+1, from)
		return nil
	}
	if w.head.Number > m.Published {
		answer.Certificate = w.ledger.Certificate()
	}
	if l := w.escrow.Held(); l != nil && l.Standing().Above(m.Orders) {
		answer.Orders = []wire.Label{*l}
	}
	return answer
}

func (w *Witness) receiveAskAdmits(from core.Peer, m *wire.AskAdmits) {
	if !w.promise.forgetful && w.admits(from, m.Ballot) {
		w.env.Net.Send(&wire.Lodged{Nonce: m.Nonce}, from)
	}
}

func (w *Witness) receiveEscrow(from core.Peer, m *wire.Escrow) {
	s, l := w.promise, &m.Label
	if s.forgetful && m.Readmits != s.nonce || l.Serial == 0 || !w.admits(from, l.Ballot) || w.shutsOutOrders(l) || !l.SignedBy(w.roster) ||
		!w.undertake(s.Kept(l.Ballot), l.Warrant()) {
		return
	}
	if s.forgetful && s.recall == (wire.Rank{}) {
		s.recall = l.Rank
	}
	w.escrow.Receive(from, m)
}
