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
	// With bookCalls at each turn, two lone signers among 2,000 have told one honest witness within a minute, 999 times in 1,000.
	bookCalls = 3
)

// tour calls on the next peer of the roll call. Each new peer costs a key, so it draws from the
// whole book only while a statement has long been pending, as one of any two rivals will be.
func (w *Witness) tour(now time.Time) {
	g, r := &w.gossip, w.rollCall
	switch pending := w.pendingFor(now); {
	case !r.complete() || len(r.located) == 0:
	case pending >= alarmAfter && r.bookIsProved():
		for calls := 0; calls < bookCalls; {
			i := w.env.Rand.Int32N(int32(len(r.roster.Witnesses)))
			if address := r.addressOf(i); address != "" {
				w.callOn(r.peer(i), address)
				calls++
			}
		}
	case pending >= stuckAfter || g.turn%tourEvery == 0:
		g.toured++
		i := r.located[g.toured%len(r.located)]
		w.callOn(r.peer(i), r.addresses[i])
	}
}

// callOn shows a peer the head, and every vote past it.
func (w *Witness) callOn(peer core.Peer, address string) {
	if !w.directory.Known(peer) {
		w.env.Net.Locate(peer, address)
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
