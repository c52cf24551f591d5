package witness

import (
	"math"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
)

// silentAfter is how long the head may stand still, or no node be heard, before the witness says so.
// After half of that without a word it asks: while the log stands still, nobody else need speak to it.
const silentAfter = 20 * time.Second

// silence tells a witness that is cut off from one whose log has stopped. It is noted at each turn of the chores.
type silence struct {
	heard   bool                      // a message has come since the last turn
	heardAt atomic.Pointer[time.Time] // the last turn at which one had
	movedAt time.Time                 // the last turn at which the head had moved
}

func (w *Witness) watchSilence(now time.Time) {
	s := &w.silence
	if w.head.Number > w.gossip.head {
		s.movedAt = now
	}
	if s.heard {
		s.heard = false
		s.heardAt.Store(new(now))
	}
	if peers := w.gossip.peers; now.Sub(*s.heardAt.Load()) >= silentAfter/2 && len(peers) > 0 {
		w.askPending(0, peers[w.gossip.turn%len(peers)])
	}
}

// cutOff reads the clock, since a witness whose disk hangs takes no more turns.
func (w *Witness) cutOff() bool {
	return w.env.Clock.Now().Sub(*w.silence.heardAt.Load()) >= silentAfter
}

// Ready reports whether the witness serves, and has heard some node in the last 20 s. One that has not goes on
// serving, for it may be the last that is left, but others may know more. It is safe for concurrent use.
func (w *Witness) Ready() bool { return w.Serving() && !w.cutOff() }

// newsLasts is how long a head that has just moved counts as the newest.
const newsLasts = 2500 * time.Millisecond

// noteNews counts from the head's stamp if the roster does not list the witness. Nobody tells
// such a one of a new statement, so the one that it has fetched may be seconds old.
func (w *Witness) noteNews() {
	lasts := newsLasts
	if _, listed := w.head.Roster.Index(string(w.env.Self)); !listed {
		lasts -= min(max(0, w.headAge()), newsLasts)
	}
	w.sureUntil.Store(new(w.env.Clock.Now().Add(lasts)))
}

// headIsFresh tells news from the old certificates that wait for a witness which was paused.
func (w *Witness) headIsFresh() bool { return w.headAge() <= cosign.Freshness }

func (w *Witness) headAge() time.Duration {
	_, latest := w.ledger.Latest()
	c, err := cosign.ParseCertificate(w.roster, latest)
	if err != nil {
		return math.MaxInt64
	}
	return w.env.Clock.Wall().Sub(time.UnixMilli(c.Time))
}

// Sure reports whether the witness may say that a number past its head is not published. Once the head
// stands still it may not: the log may have stopped, or go on without it and the peers that it hears. Sure is
// safe for concurrent use, and reads the clock, since a witness that was paused is asked before its next step.
func (w *Witness) Sure() bool {
	until := w.sureUntil.Load()
	return until != nil && w.env.Clock.Now().Before(*until)
}
