package witness

import (
	"math"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// silentAfter is how long the head may stand still, or the witness be out of touch, before the witness says so.
// After half of that it asks: while the log stands still, nobody else need speak to it.
const silentAfter = 20 * time.Second

// silence tells a witness that is cut off from one whose log has stopped. It is noted at each turn of the chores.
type silence struct {
	replica bool                      // one has spoken since heardAt
	peers   map[core.Peer]bool        // those of the [Witness.circle] that have
	heardAt atomic.Pointer[time.Time] // the last turn at which the witness was in touch
	movedAt time.Time                 // the last turn at which the head had moved
}

func (w *Witness) watchSilence(now time.Time) {
	s := &w.silence
	if w.head.Number > w.gossip.head {
		s.movedAt = now
	}
	// Peers that are cut off with it speak too, so it takes most of them, itself included.
	circle := w.circle()
	if s.replica || s.movedAt.Equal(now) || len(s.peers) > 0 && 2*(len(s.peers)+1) > len(circle)+1 {
		s.replica = false
		clear(s.peers)
		s.heardAt.Store(new(now))
	}
	if now.Sub(*s.heardAt.Load()) < silentAfter/2 {
		return
	}
	for i, m := range circle {
		if !s.peers[m.peer] && (i+w.gossip.turn)%4 == 0 && w.directory.Known(m.peer) {
			w.askPending(0, m.peer)
		}
	}
}

// circle returns the peers that stand for the roster: the first of the sample.
func (w *Witness) circle() []sampled {
	if w.sample == nil {
		return nil
	}
	return w.sample.members[:min(firstSample, len(w.sample.members))]
}

// hear notes that a node has spoken.
func (w *Witness) hear(from core.Peer) {
	if from.IsReplica() {
		w.silence.replica = true
	} else if w.sample != nil {
		if i, drawn := w.sample.index[from]; drawn && i < firstSample {
			w.silence.peers[from] = true
		}
	}
}

// cutOff reads the clock, since a witness whose disk hangs takes no more turns.
func (w *Witness) cutOff() bool {
	return w.env.Clock.Now().Sub(*w.silence.heardAt.Load()) >= silentAfter
}

// Ready reports whether the witness serves, and in the last 20 s has had a new statement, or heard a replica or most of its
// circle. One that has not goes on serving, for it may be the last that is left, but others may know more. It is safe for concurrent use.
func (w *Witness) Ready() bool { return w.Serving() && !w.cutOff() }

// newsLasts is how long a head that has just moved counts as the newest.
const newsLasts = 2500 * time.Millisecond

// A deadline has passed once either clock says so. The steady one stands still while the machine is suspended.
type deadline struct{ steady, wall time.Time }

// noteNews counts from the head's stamp if the roster does not list the witness. Nobody tells
// such a one of a new statement, so the one that it has fetched may be seconds old.
func (w *Witness) noteNews() {
	lasts := newsLasts
	if _, listed := w.head.Roster.Index(string(w.env.Self)); !listed {
		lasts -= min(max(0, w.headAge()), newsLasts)
	}
	w.sureUntil.Store(&deadline{w.env.Clock.Now().Add(lasts), w.env.Clock.Wall().Add(lasts)})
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
	return until != nil && w.env.Clock.Now().Before(until.steady) && w.env.Clock.Wall().Before(until.wall)
}
