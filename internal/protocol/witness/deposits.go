package witness

import (
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A witness is an acceptor for full certificates too, under the same promise. Package full has the rules.

func (w *Witness) receiveDeposit(from core.Peer, m *wire.Deposit) {
	s := &m.Seal
	// One that is chosen needs no promise, so a former leader can pass it on.
	if w.env.Work.Verify(s.Writ.Key[:], s.Signed(m.Grade.Number, m.Certificate), s.Signature[:]) && (s.Chosen && w.believes(&s.Writ) || w.obeys(from, &s.Writ)) {
		w.deposits.Receive(from, m)
	}
}

func (w *Witness) receiveSearch(from core.Peer, m *wire.Search) {
	if w.obeys(from, &m.Writ) {
		w.deposits.Receive(from, m)
	}
}

// obeys reports whether the witness admits the ballot of a writ, and has promised it.
func (w *Witness) obeys(from core.Peer, writ *wire.Writ) bool {
	return !w.promise.forgetful && w.admits(from, writ.Ballot) && w.believes(writ) && w.undertake(w.promise.Kept(writ.Ballot), writ.Warrant())
}

// believes reports whether the authority in office has signed a writ.
func (w *Witness) believes(writ *wire.Writ) bool {
	if *writ != w.promise.writ && new(writ.Warrant()).SignedBy(w.roster) {
		w.promise.writ = *writ
	}
	return *writ == w.promise.writ && writ.Ballot.Generation == w.roster.Generation
}
