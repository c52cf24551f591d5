package directory

import (
	"math"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The witnesses that retire may be the last with the log's history. So a handover waits while those of
// the next roster fetch it, unless one of these holds:
//
//   - More of them have it than can lie, or more than leave with it. A witness with limits counts for nothing.
//   - Nobody is getting any further, or some have it and no more are fetching than can lie.
//   - The roster in office is failing, and might not last to sign the handover.
//   - It has waited a second for each statement, where an honest witness takes a tenth.

const (
	// patience is how long a witness may get no further, and the roster in office be failing. It
	// outlasts a reboot, and the five minutes that a witness waits for an old payload.
	patience = 10 * time.Minute
	// Holes among the statements of the last freshHoles come and go, and do not count.
	freshHoles = 30 * time.Second
	// waitPerStatement bounds what liars gain where no honest witness keeps everything.
	waitPerStatement = time.Second
	watchEvery       = time.Second
	// To fill the holes that a restart has left is no progress, unless there are over smallSetback: those of five minutes away.
	// They are counted recountIn after it, for at first a ledger names again all that it has filled since it was last saved.
	smallSetback, recountIn = 600, time.Minute
)

// An inheritance is a replica's record of how the approved roster gets on. Standbys keep it too,
// so that a change of leader begins nothing anew.
type inheritance struct {
	next cosign.Hash // the id of that roster; zero while there is none
	// waited runs only while the log moves and that roster is ready, so an outage uses up no patience.
	waited  time.Duration
	longest time.Duration // the bound on waited
	failing time.Duration // grows with waited while the roster in office is failing, and shrinks while it is not

	lookedAt, movedAt time.Time // of the last look, and the last that found a new head
	head              uint64    // at the last look
	progress          map[core.Peer]progress
	logged            bool // the log has said that the handover waits
}

type progress struct {
	known   bool          // it has said what it misses
	behind  bool          // it has been behind since it last did
	boot    uint64        // as in its hellos then
	least   uint64        // the fewest that it has missed since its last large setback
	at      time.Duration // what [inheritance.waited] was when that last fell
	recount time.Duration // what it will be when a setback is judged; 0 if none is to be
}

// after returns p as it is after a look at the witness.
func (p progress) after(e *Entry, waited time.Duration) progress {
	if e == nil || !e.caughtUp {
		p.behind = true // it may jump, which leaves new holes
		return p
	}
	a, sure := e.history()
	switch {
	case !sure:
		return p
	case !p.known || a.Missing < p.least:
		p.least, p.at = a.Missing, waited
	case p.behind || p.boot != e.boot:
		p.recount = waited + recountIn
	case p.recount != 0 && waited >= p.recount:
		if p.recount = 0; a.Missing-p.least > smallSetback {
			p.least = a.Missing
		}
	}
	p.known, p.behind, p.boot = true, false, e.boot
	return p
}

// WatchFetching should be called at least once a second, with the roster that is approved, or nil.
func (s *Server) WatchFetching(next *cosign.Roster) {
	h, now := &s.inheritance, s.env.Clock.Now()
	if next == nil {
		*h = inheritance{}
		return
	}
	if h.next != next.ID() {
		*h = inheritance{next: next.ID(), progress: map[core.Peer]progress{}}
	}
	if now.Sub(h.lookedAt) < watchEvery {
		return
	}
	if h.lookedAt = now; h.head != s.head {
		h.head, h.movedAt = s.head, now
	}
	if now.Sub(h.movedAt) <= 2*s.interval && s.Ready(next) >= next.Threshold {
		if h.waited < patience { // by then a replica that was behind has caught up
			h.longest = patience + time.Duration(s.head)*waitPerStatement
		}
		if h.waited += watchEvery; s.isFailing() {
			h.failing = min(h.failing+watchEvery, 2*patience)
		} else {
			h.failing = max(h.failing-watchEvery, 0)
		}
	}
	for i := range next.Witnesses {
		peer := core.Witness(next, i)
		h.progress[peer] = h.progress[peer].after(s.byPeer[peer], h.waited)
	}
	if s.leading {
		s.callDoubtful(next)
	}
	if !h.logged && h.waited >= freshHoles && len(s.Fetching(next)) > 0 {
		h.logged = true
		s.env.Log.Info("witnesses with the log's history are to leave, so the handover waits while the next fetch it")
	}
}

// isFailing reports whether over a quarter of the roster in office are gone, or all that it could spare.
func (s *Server) isFailing() bool {
	size, ready := len(s.roster.Witnesses), s.Ready(s.roster)
	return 4*(size-ready) > size || ready < size && ready <= s.roster.Threshold
}

// Fetching names the witnesses for which a handover to next has to wait. next may be nil.
func (s *Server) Fetching(next *cosign.Roster) (names []string) {
	h, now := s.inheritance, s.env.Clock.Now()
	if next == nil {
		return nil
	} else if h.next != next.ID() {
		h = inheritance{}
	}
	if h.failing >= patience || h.waited > h.longest {
		return nil
	}
	leave, best := s.keepersThatLeave(next, h.waited < patience)
	have, stay := 0, 0
	for i, w := range next.Witnesses {
		e := s.byPeer[core.Witness(next, i)]
		if e == nil {
			continue
		}
		switch a, sure := e.history(); {
		case a.Limited:
		case sure && !a.KeepsAll && e.Index < 0:
			// A newcomer of an earlier build does not say. One in office that does not has it all, or is taken to.
		case sure && e.heardLately(now) && e.current && (s.isWhole(a) || a.Missing <= best.Missing && a.FirstHole >= best.FirstHole):
			if have++; e.Index >= 0 {
				stay++
			}
		case h.waited-h.progress[e.Peer].at < patience:
			names = append(names, w.Name)
		}
	}
	canLie := len(next.Witnesses) / 4
	if leave == 0 || have > leave || have > canLie || stay > len(s.roster.Witnesses)/4 || have > 0 && len(names) <= canLie {
		return nil
	}
	return names
}

// keepersThatLeave counts the witnesses without limits that next lacks, and if asked, those never heard. It also
// returns the fewest that any of them misses, and the latest first hole: nobody is expected to have more than they do.
func (s *Server) keepersThatLeave(next *cosign.Roster, unheardToo bool) (n int, best wire.Archive) {
	best.Missing = math.MaxUint64
	for _, e := range s.entries {
		a, _ := e.history() // in doubt, it has it all
		if _, stays := next.Index(string(e.Peer)); stays || a.Limited || e.Contact.Address == "" && !unheardToo {
			continue
		}
		// One that has just started, or is filling new holes, has more than its count shows.
		if n++; s.isWhole(a) || e.heard.Sub(e.recounted) < recountIn {
			best.Missing = 0
		} else {
			best.Missing, best.FirstHole = min(best.Missing, a.Missing), max(best.FirstHole, a.FirstHole)
		}
	}
	return n, best
}

// isWhole reports whether a witness has named no hole but fresh ones.
func (s *Server) isWhole(a wire.Archive) bool {
	first := a.FirstHole
	return first == 0 || first > 1 && time.Duration(s.head-min(first, s.head))*s.interval < freshHoles
}
