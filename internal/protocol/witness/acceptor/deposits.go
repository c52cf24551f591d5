package acceptor

import (
	"cmp"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/deposit"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// A leader of release 0.7.1 serves no full certificate until witnesses keep it, under the promise that they give for drafts.
// No later leader sends these messages. This file and package deposit go when [wire.Oldest] rises to 8.

func (a *Acceptor) receiveDeposit(from core.Peer, m *wire.Deposit) {
	s := &m.Seal
	// One that is chosen needs no promise, so a former leader can pass it on.
	if a.env.Work.Verify(s.Writ.Key[:], s.Signed(m.Grade.Number, m.Certificate), s.Signature[:]) && (s.Chosen && a.believes(&s.Writ) || a.obeys(from, &s.Writ)) {
		a.passToBox(from, m)
	}
}

func (a *Acceptor) receiveSearch(from core.Peer, m *wire.Search) {
	if a.obeys(from, &m.Writ) {
		a.passToBox(from, m)
	}
}

// passToBox opens the box at its first use. If its files cannot be read, the leader gets no answer, and asks again.
func (a *Acceptor) passToBox(from core.Peer, m wire.Message) {
	if a.deposits == nil {
		watched := &disk.Watched{FS: a.folder.FS}
		failure := watched.Watch()
		names, err := watched.List()
		box := deposit.Open(a.env, watched, names)
		if err := cmp.Or(err, failure()); err != nil {
			a.complain(err)
			return
		}
		a.deposits = box
	}
	a.deposits.Receive(from, m)
}

// obeys reports whether the witness admits the ballot of a writ, and has promised it.
func (a *Acceptor) obeys(from core.Peer, writ *wire.Writ) bool {
	return !a.promise.forgetful && a.Admit(from, writ.Ballot) && a.believes(writ) && a.undertake(a.promise.Kept(writ.Ballot), writ.Warrant())
}

// believes reports whether the authority in office has signed a writ.
func (a *Acceptor) believes(writ *wire.Writ) bool {
	if *writ != a.promise.writ && new(writ.Warrant()).SignedBy(a.roster) {
		a.promise.writ = *writ
	}
	return *writ == a.promise.writ && writ.Ballot.Generation == a.roster.Generation
}
