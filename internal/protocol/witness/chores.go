package witness

import (
	"time"

	"halden.example/halden/internal/protocol/witness/gossip"
)

// chores is the state of the witness's one timer.
type chores struct {
	next time.Time // when the chores are next due; zero before the first Wake
	turn int       // counts the rounds of chores, from a random start
	head uint64    // at the last turn
}

// doChores does all that is not urgent: every second, or every other while all is well. It
// runs 650 to 900 ms into the second, between the end of one round and the next tick.
func (w *Witness) doChores(now time.Time) time.Time {
	c := &w.chores
	if now.Before(c.next) {
		return c.next
	}
	first := c.next.IsZero()
	phase := 650*time.Millisecond + time.Duration(w.env.Rand.Int64N(int64(250*time.Millisecond)))
	c.next = now.Add(time.Second + phase - time.Duration(w.env.Clock.Wall().Nanosecond()))
	if c.next.Sub(now) > 1500*time.Millisecond {
		c.next = c.next.Add(-time.Second)
	}
	if first {
		c.turn = w.env.Rand.IntN(gossip.RotateEvery) // so that not all change peers at once
		return c.next
	}
	if w.allIsWell() {
		c.next = c.next.Add(time.Second) // waking up twice to gossip is a tenth of a statement's cost
	}
	c.turn++
	w.sampler.WatchSilence(now, c.turn, w.head.Number > c.head)
	c.head = w.head.Number

	w.takeGossipTurn(now)
	w.askReplicas()
	w.sampler.TendCache()
	w.retire(now)
	if w.record.SittingOut {
		w.sampler.RecheckClocks()
	}
	if w.record.inDoubt() {
		w.sampler.AskCircle()
	}
	w.soundAlarm(now)
	w.retryDisk(now)
	w.health.complain(w.evidence.TendSuspects())
	w.settle()
	w.batches.Tend(now)
	w.stream.Tidy()
	w.ledger.ScrubSlowly(now)
	w.health.complain(w.evidence.Save())
	return c.next
}

// allIsWell reports whether gossip can slow down: the head has moved, nothing is pending, and
// there is no evidence. One side of a split view gets no certificates, and so keeps the full
// pace.
func (w *Witness) allIsWell() bool {
	return w.head.Number > w.chores.head && len(w.candidates.All()) == 0 && len(w.gossip.Peers()) == gossip.MaxPeers &&
		w.obstacle() == "" && w.evidence.Fingerprint() == 0
}

func (w *Witness) takeGossipTurn(now time.Time) {
	turn := gossip.Turn{Number: w.chores.turn, Pending: w.pendingFor(now), Leaving: w.signer == nil && w.retired != nil}
	if w.sampled() {
		turn.Sampled = true
		turn.SampleSize = len(w.sampler.Present().Members())
	}
	w.gossip.TakeTurn(turn)
}

// askReplicas is for a witness that no peer will talk to: the roster that it
// knows is long retired, or does not list it yet. It also repeats evidence to
// the replicas, from a few witnesses each second, for any that was down.
func (w *Witness) askReplicas() {
	replicas := w.directory.Replicas()
	if len(replicas) == 0 {
		return
	}
	replica := replicas[w.chores.turn%len(replicas)]
	s := w.sampler.Present()
	if s == nil || !s.Complete() && s.Answers() == 0 && w.sinceStart() > 3*time.Second {
		w.catchup.Hint(w.head.Number+1, replica)
	}
	w.gossip.RemindReplica(replica)
}

// pendingFor returns how long the oldest valid statement has been uncertified. One that
// too few keep is never stamped, so a draft counts too.
func (w *Witness) pendingFor(now time.Time) time.Duration {
	for _, c := range w.candidates.All() {
		if c.Tip != nil && c.Number() > w.certificates.Published() {
			return now.Sub(c.Since)
		}
	}
	if since, isKept := w.acceptor.Drafts().KeptSince(w.certificates.Published() + 1); isKept {
		return now.Sub(since)
	}
	return 0
}

// soundAlarm warns once for each time that the log stands still. That is an
// outage, or an authority that holds back certificates to show an old head.
func (w *Witness) soundAlarm(now time.Time) {
	alarm := w.pendingFor(now) >= gossip.AlarmAfter
	if alarm && !w.counters.alarm {
		w.env.Log.Warn("a statement has been pending for too long", "number", w.certificates.Published()+1, "for", w.pendingFor(now).Round(time.Second))
	} else if !alarm && w.counters.alarm {
		w.env.Log.Info("the log is moving again", "head", w.head.Number)
	}
	w.counters.alarm = alarm
}
