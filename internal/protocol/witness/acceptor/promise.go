package acceptor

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

const (
	// PromiseName begins the names of the promise's files.
	PromiseName   = "promise"
	promiseFormat = "halden-promise/v1"
	promiseSize   = 1 << 10
	// RemindEvery is how often a witness that has forgotten asks to be readmitted.
	RemindEvery = time.Second
)

// A promiseRecord is the one record of the promise's log.
type promiseRecord struct {
	ballot.Promise
	warrant wire.Warrant // of Promised
	// forgetful is set before anything is answered after a loss. It keeps nothing then, and answers no claim.
	forgetful bool
	// The other logs of the acceptor have been written. One that is then empty has been deleted.
	hasDrafts, hasOrders bool
}

func (p *promiseRecord) Code(c *wire.Codec) {
	p.Promise.Code(c)
	p.warrant.Code(c)
	c.Bools(&p.forgetful, &p.hasDrafts, &p.hasOrders)
}

func (p promiseRecord) records() [][]byte {
	return [][]byte{disk.Seal(promiseFormat, wire.Marshal(&p))}
}

func parsePromiseRecord(record []byte) (p promiseRecord, err error) {
	data, err := disk.Unseal(promiseFormat, record)
	if err == nil {
		err = wire.Unmarshal(data, &p)
	}
	return p, err
}

// mergePromiseRecords returns the [disk.Merge] of the promise's log. An operator who has just excused a loss has not told the mirror.
func mergePromiseRecords(excused bool) disk.Merge {
	return func(own, mirrored [][]byte) [][]byte {
		a, err := parsePromiseRecord(own[0])
		b, mirrorErr := parsePromiseRecord(mirrored[0])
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

// A promiseStore is a promise record, and what it takes to keep it.
type promiseStore struct {
	promiseRecord
	log     *disk.Log
	unsaved bool // the disk may not know yet that the witness is forgetful

	nonce    uint64    // of its [wire.Forgot]; new at each loss
	recall   wire.Rank // the orders that readmit it once they are on its disk; or zero
	remindAt time.Time
	writ     wire.Writ // the last whose signature was checked

	vetted   bool        // see [Acceptor.maySpeak]; never false again
	held     *wire.Claim // the last that came before that, or nil
	heldFrom core.Peer
}

func openPromise(folder disk.Mirrored) (*promiseStore, error) {
	log, records, err := folder.OpenLog(PromiseName, promiseSize)
	if log == nil {
		return nil, fmt.Errorf("the promise to the authority: %w", err)
	}
	s := &promiseStore{log: log}
	if err == nil && len(records) == 1 {
		s.promiseRecord, err = parsePromiseRecord(records[0])
	}
	if errors.Is(err, disk.ErrVersion) {
		log.Close()
		return nil, fmt.Errorf("the promise to the authority: %w", err)
	}
	if err != nil {
		s.promiseRecord, s.unsaved = promiseRecord{forgetful: true}, true
	}
	return s, nil
}

// save returns nil only if p is on disk.
func (s *promiseStore) save(p promiseRecord) error {
	if p == s.promiseRecord && !s.unsaved {
		return nil
	}
	err := s.log.Rewrite(p.records()...)
	if err == nil {
		s.promiseRecord, s.unsaved = p, false
	}
	return err
}

// Forget is for a witness that may have lost a promise, a draft or orders.
func (a *Acceptor) Forget() {
	s := a.promise
	s.unsaved = s.unsaved || !s.forgetful
	s.forgetful = true
	s.nonce = a.env.Rand.Uint64() | 1
	s.recall = wire.Rank{}
	a.complain(s.save(s.promiseRecord))
	if a.orders != nil {
		a.orders.Forbid(func(b wire.Ballot) bool { return false })
	}
}

// tendPromise asks for a recall, and ends the forgetting once one is on disk.
func (a *Acceptor) tendPromise(now time.Time) time.Time {
	s := a.promise
	if !s.forgetful {
		a.noteLogs(now)
		return core.Never
	}
	if now.Before(s.remindAt) && s.recall == (wire.Rank{}) {
		return s.remindAt
	}
	next := s.promiseRecord
	recalled := s.recall != wire.Rank{} && !s.recall.Above(a.orders.Saved())
	next.forgetful = !recalled
	next.hasDrafts, next.hasOrders = a.drafts.written, a.orders.Saved().Serial > 0
	a.complain(s.save(next))
	if !s.forgetful {
		a.env.Log.Info("this witness keeps the authority's drafts and orders again")
		return core.Never
	}
	if !now.Before(s.remindAt) {
		s.remindAt = now.Add(RemindEvery)
		a.env.Net.Send(&wire.Forgot{Nonce: s.nonce}, a.config.Directory.Replicas()...)
	}
	return s.remindAt
}

// noteLogs has the promise record say which of the other logs there are.
func (a *Acceptor) noteLogs(now time.Time) {
	s := a.promise
	next := s.promiseRecord
	next.hasDrafts, next.hasOrders = a.drafts.written, a.orders.Saved().Serial > 0
	if next == s.promiseRecord || s.Promised.IsOld() || now.Before(s.remindAt) {
		return
	}
	if err := s.save(next); err != nil {
		s.remindAt = now.Add(RemindEvery)
		a.complain(err)
	}
}

// showsAllSince reports whether the witness can show all that it has kept past a number. A restore or a
// move may have taken certificates from it for which it had let go of drafts.
func (a *Acceptor) showsAllSince(number uint64) bool {
	for number = max(number, a.head()); number < a.drafts.Settled; number++ {
		if a.config.Vote(number+1) == nil {
			return false
		}
	}
	return true
}

// Admit reports whether the witness may keep something of that ballot, and otherwise tells a replica why not.
func (a *Acceptor) Admit(from core.Peer, b wire.Ballot) bool {
	s := a.promise
	switch {
	case a.config.Standing().InDoubt:
	case a.shutsOut(b) && b.Generation <= a.roster.Generation:
	case !from.IsReplica():
		return a.maySpeak() && b.Generation == a.roster.Generation && s.Admits(b) && ballot.Possible(b, a.env.Clock.Wall())
	case b.Generation > a.roster.Generation:
		a.config.Hint(a.head()+1, from)
	case b.Generation < a.roster.Generation:
		a.config.SendCertificate(from, a.head())
	case !s.Admits(b):
		a.env.Net.Send(&wire.Outbid{Warrant: s.warrant}, from)
	default:
		return a.maySpeak() && ballot.Possible(b, a.env.Clock.Wall())
	}
	return false
}

// maySpeak reports whether the witness may promise and keep. Only its first sample can show that its key has
// promised more from another folder, and only its notice can show that to another folder. It cannot sign without
// those either, so the wait stops no log. One whose keys are not listed needs neither.
func (a *Acceptor) maySpeak() bool {
	standing := a.config.Standing()
	return !standing.Listed || a.promise.vetted && !standing.Unannounced
}

// Vet is told whether the witness has heard enough from its peers, and then answers the claim that has waited for that.
func (a *Acceptor) Vet(hasHeard bool) {
	s := a.promise
	s.vetted = s.vetted || hasHeard
	if s.held != nil && s.vetted && a.maySpeak() {
		a.receiveClaim(s.heldFrom, s.held)
		s.held = nil
	}
}

// undertake reports whether next is on disk. warrant is of what has brought it about.
func (a *Acceptor) undertake(next ballot.Promise, warrant wire.Warrant) bool {
	if err := a.JoinMirror(); err != nil {
		a.complain(err)
		return false
	}
	p := a.promise.promiseRecord
	// Without the handover's certificate, it could show no claimant why it refuses the last roster's ballots.
	if next.Promised.Generation > max(p.Promised.Generation, 1) && a.config.Ledger.Sync() != nil {
		return false
	}
	if next.Promised != p.Promised {
		p.warrant = warrant
	}
	p.Promise = next
	err := a.promise.save(p)
	a.complain(err)
	a.orders.Forbid(a.promise.Admits)
	return err == nil
}

func (a *Acceptor) receiveClaim(from core.Peer, m *wire.Claim) {
	if !a.maySpeak() {
		a.promise.held, a.promise.heldFrom = m, from
	}
	if answer := a.promiseTo(from, m); answer != nil {
		a.env.Net.Send(answer, from)
	}
}

// promiseTo returns the answer to a claim once that is on disk, or nil.
func (a *Acceptor) promiseTo(from core.Peer, m *wire.Claim) *wire.Promise {
	warrant := m.Warrant()
	if a.promise.forgetful || !a.Admit(from, m.Ballot) || warrant != a.promise.warrant && !warrant.SignedBy(a.roster) ||
		!a.undertake(a.promise.Claimed(m.Ballot, m.Renews), warrant) {
		return nil
	}
	if !a.showsAllSince(m.Published) {
		a.config.Hint(a.drafts.Settled, from)
		return nil
	}
	answer := &wire.Promise{Nonce: m.Nonce, Stamped: a.config.Stamped(m.Published)}
	answer.Drafts = slices.DeleteFunc(a.drafts.After(max(m.Published, a.head())), func(d wire.Draft) bool { return d.Ballot == m.Renews })
	if len(answer.Drafts) > 2*wire.MaxDrafts { // so its head was once further on. To leave any out could hide one
		a.config.Hint(a.head()+1, from)
		return nil
	}
	if a.head() > m.Published {
		answer.Certificate = a.config.Ledger.Certificate()
	}
	if l := a.orders.Held(); l != nil && l.JudgedEdition().Above(m.Orders) {
		answer.Orders = []wire.Label{*l}
	}
	return answer
}

func (a *Acceptor) receiveAskAdmits(from core.Peer, m *wire.AskAdmits) {
	if !a.promise.forgetful && a.Admit(from, m.Ballot) {
		a.env.Net.Send(&wire.Lodged{Nonce: m.Nonce}, from)
	}
}

func (a *Acceptor) receiveEscrow(from core.Peer, m *wire.Escrow) {
	s, l := a.promise, &m.Label
	if s.forgetful && m.Readmits != s.nonce || l.Serial == 0 || !a.Admit(from, l.Ballot) || a.shutsOutOrders(l) || !l.SignedBy(a.roster) ||
		!a.undertake(s.Kept(l.Ballot), l.Warrant()) {
		return
	}
	if s.forgetful && s.recall == (wire.Rank{}) {
		s.recall = l.Rank
	}
	a.orders.Receive(from, m)
}
