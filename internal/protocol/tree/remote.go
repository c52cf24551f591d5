package tree

import (
	"slices"
	"time"
)

// A large proposal is left to the relays, to spare the leader's link and the witnesses'
// processors. That fails when the round needs witnesses whose paths have grown long
// and lossy: few get all of its packets, and there is no time to fetch it. Such a round
// is remote. It goes to every witness directly, in [wire.Padded].
//
// That would be the worst thing to do to witnesses that are only busy, so scouts cannot
// decide it. Probes do, which take no work to answer. A longer path delays them all
// alike, while in a queue each waits longer than the last.

const (
	soundingsEach = 32
	enoughAlike   = 6 // not to be chance

	// In time, a witness's own figure takes in a lasting delay. But no two places are this far apart.
	remoteTrip = 500 * time.Millisecond
)

// sound probes some witnesses that are drawn by chance.
func (r *Root) sound(now time.Time) {
	for range min(soundingsEach, len(r.witnesses)/2) {
		if w := r.witnesses[r.env.Rand.IntN(len(r.witnesses))]; w.reachable(now) {
			w.sounded = true
			r.env.Net.Probe(w.peer)
		}
	}
	r.probeReplicas()
}

func (r *Root) onEcho(w *witness, roundTrip time.Duration) {
	now := r.env.Clock.Now()
	if w.relay != nil {
		w.relay.echoed = now
	} else {
		r.onAlive(w, now)
	}
	if !w.sounded {
		return
	}
	w.sounded = false
	delay := roundTrip - w.trip()
	if w.trip() > remoteTrip {
		delay += remoteTrip
	}
	if len(r.replicas) > 0 && now.Sub(r.outlet.promptAt) > roundTrip {
		delay = 0 // no replica has answered promptly meanwhile, so it may be the leader's own
	}
	r.soundings = newest(soundingsEach, append(r.soundings, delay))
	for _, o := range r.rounds {
		if delay > directDelay && o.frugal() && !o.done && !r.restamped(o) {
			r.reconsider(o, now)
		}
	}
}

// remoteness returns the delay of the slow witnesses, and whether o needs them.
func (r *Root) remoteness(o *round) (delay time.Duration, needed bool) {
	delays := slices.DeleteFunc(slices.Clone(r.soundings), func(d time.Duration) bool { return d < deadlineSlack })
	// A third of those that can be spared are kept for the usual losses.
	if spare := max(0, o.expected-r.roster.Threshold) * 2 / 3; len(delays)*o.expected <= spare*len(r.soundings) {
		return 0, false
	}
	// So few probes cannot tell a quarter, who may be lying, from too many. A round must have felt it.
	if len(r.rounds) > 0 && !r.lastRoundWasBad() && 2*len(delays) <= len(r.soundings) {
		return 0, false
	}
	slices.Sort(delays)
	delay, alike := delays[len(delays)/2], 0
	for _, d := range delays {
		if (d - delay).Abs() < delay/10 {
			alike++
		}
	}
	return min(delay, longestSlack), delay > directDelay && alike >= enoughAlike && 2*alike >= len(delays)
}

// reconsider begins a round again as a remote one, if it should have been.
func (r *Root) reconsider(o *round, now time.Time) {
	delay, needed := r.remoteness(o)
	if !needed {
		return
	}
	o.slow, o.remote, o.star, o.alarmed = true, true, true, true
	o.delay, o.excuse, o.wakeAt = delay, now.Sub(o.began), now
	for _, t := range o.tallies {
		t.patience = patience(t.members) + delay
		if !t.waiting {
			t.direct = 0 // whoever was asked has most likely been asked without the changes
		}
	}
	o.usual = usualLength(o.tallies, r.roster.Threshold)
}
