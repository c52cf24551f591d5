package witness

import (
	"cmp"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/deposit"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// A leader of release 0.7.1 serves no full certificate until witnesses keep it, under the promise that they give for drafts.
// No later leader sends these messages. This file and package deposit go when [wire.Oldest] rises to 8.

func (w *Witness) receiveDeposit(from core.Peer, m *wire.Deposit) {
	s := &m.Seal
	// One that is chosen needs no promise, so a former leader can pass it on.
	if w.env.Work.Verify(s.Writ.Key[:], s.Signed(m.Grade.Number, m.Certificate), s.Signature[:]) && (s.Chosen && w.believes(&s.Writ) || w.obeys(from, &s.Writ)) {
		w.passToBox(from, m)
	}
}

func (w *Witness) receiveSearch(from core.Peer, m *wire.Search) {
	if w.obeys(from, &m.Writ) {
		w.passToBox(from, m)
	}
}

// passToBox opens the box at its first use. If its files cannot be read, the leader gets no answer, and asks again.
func (w *Witness) passToBox(from core.Peer, m wire.Message) {
	if w.deposits == nil {
		watched := &disk.Watched{FS: w.config.FS}
		failure := watched.Watch()
		names, err := watched.List()
		box := deposit.Open(w.env, watched, names)
		if err := cmp.Or(err, failure()); err != nil {
			w.complain(err)
			return
		}
		w.deposits = box
	}
	w.deposits.Receive(from, m)
}

func (w *Witness) tendDeposits() {
	if w.deposits != nil {
		w.complain(w.deposits.Wake())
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
