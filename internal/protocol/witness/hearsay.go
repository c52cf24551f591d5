package witness

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
)

// Two sides of a split know an honest witness in common: see [knowsAThreshold]. This file makes evidence
// of that. Each witness tells all of its roll call, in turn, what it has signed. And each remembers the
// stamps that it is told of, and passes them on, for the one in common may have been shown neither statement.

const (
	// tourEvery is how many turns of gossip pass between two calls while statements get their certificates.
	tourEvery = 10
	// Once one has been pending for stuckAfter, there is a call at each turn.
	stuckAfter = 3 * time.Second
)

// tour shows the next peer of the roll call the head, and every vote past it.
func (w *Witness) tour(now time.Time) {
	g, r := &w.gossip, w.rollCall
	if !r.complete() || len(r.located) == 0 || g.turn%tourEvery != 0 && w.pendingFor(now) < stuckAfter {
		return
	}
	g.toured++
	i := r.located[g.toured%len(r.located)]
	peer := r.peer(i)
	if !w.directory.Known(peer) {
		w.env.Net.Locate(peer, r.addresses[i])
	}
	w.env.Net.Send(w.view(), peer)
	for _, c := range w.pool {
		if w.votedFor(c) && !sameClaim(&c.Stamp, &w.lastStamp) {
			w.show(peer, &c.Stamp)
		}
	}
}

// show sends a stamp as gossip that needs no answer.
func (w *Witness) show(peer core.Peer, s *cosign.Stamp) {
	view := w.view()
	view.Stamp, view.Reply = *s, true
	w.env.Net.Send(view, peer)
}

// noteHearsay keeps a stamp that a peer has shown, if the witness has none at that number.
func (w *Witness) noteHearsay(from core.Peer, s *cosign.Stamp) {
	if s.Number <= w.head.Number || s.Number > w.head.Number+2*cosign.Window || s.Roster != w.roster.ID() || len(w.stampsAt(s.Number, s.Roster)) > 0 {
		return
	}
	if w.env.Crypto.CheckStamp(w.roster, s) != nil {
		w.budget.Fine(from, budget.Forgery)
		return
	}
	w.hearsay = append(w.hearsay, s)
}

// stampsAt returns a roster's stamps of a number past the head, whoever has shown them.
func (w *Witness) stampsAt(number uint64, roster cosign.Hash) []*cosign.Stamp {
	stamps := slices.Clone(w.hearsay)
	for _, c := range w.pool.at(number) {
		stamps = append(stamps, &c.Stamp)
	}
	return slices.DeleteFunc(stamps, func(s *cosign.Stamp) bool { return s.Number != number || s.Roster != roster })
}

// judgeHearsay holds the stamps that the head has passed against the published log, and drops them.
func (w *Witness) judgeHearsay() {
	w.hearsay = slices.DeleteFunc(w.hearsay, func(s *cosign.Stamp) bool {
		if s.Number > w.head.Number {
			return s.Roster != w.head.Roster.ID()
		}
		w.judgePassed(s)
		return true
	})
}
