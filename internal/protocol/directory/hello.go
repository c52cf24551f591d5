package directory

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// helloEvery is under the 30 s after which many routers forget an idle path.
	helloEvery = 20 * time.Second
	// helloRetry is over the longest round trip of an able witness.
	helloRetry = time.Second
	// longSilence is two statements missed. The replicas may have restarted, and
	// forgotten where this witness is.
	longSilence = 2500 * time.Millisecond

	// A round trip is the least of the last probeSamples, since queues only add to it. The
	// gap between probes doubles from firstProbeGap, because a machine is busy when it starts.
	probeSamples  = 8
	firstProbeGap = helloRetry / 2
	lastProbeGap  = firstProbeGap << (probeSamples - 1)

	// MovedBy is the least change in a round trip that is not taken for jitter.
	MovedBy = 15 * time.Millisecond

	// A witness is deaf to a replica that has left deafAfter hellos in a row unanswered. On the worst able paths that is one time in 400,000.
	deafAfter = 8
	// A probe that has had no echo for probeLostAfter is followed by such hellos.
	probeLostAfter = 4 * time.Second

	maxReplicas = 16
)

// A replica is a witness's dealings with one.
type replica struct {
	peer       core.Peer
	welcomed   bool      // it has answered since the witness last had news
	said       time.Time // the last hello
	helloAt    time.Time // the next; zero if there is news that has not been sent
	unanswered int       // hellos in a row that have asked for a welcome

	probing   bool            // the last probe has had no echo
	samples   []time.Duration // the last round trips, oldest first
	roundTrip time.Duration   // the least of them, or 0 if there are none
	probeAt   time.Time       // when the next probe is due
	probeGap  time.Duration   // the wait after that
}

// tell makes the witness say hello now, and again until it has been heard.
func (r *replica) tell() { r.welcomed, r.helloAt = false, time.Time{} }

func (c *Client) tellAll() {
	for _, r := range c.replicas {
		r.tell()
	}
}

func (r *replica) measured(sample time.Duration) {
	r.probing = false
	r.samples = append(r.samples[max(0, len(r.samples)+1-probeSamples):], max(sample, time.Microsecond))
	least := slices.Min(r.samples)
	if r.roundTrip == 0 || (least-r.roundTrip).Abs() > MovedBy {
		r.probeGap = 0
		r.tell()
	}
	r.roundTrip = least
	if len(r.samples) > 1 {
		r.probeGap = min(2*max(r.probeGap, firstProbeGap), lastProbeGap)
	}
}

// replica finds or adds p. If there are too many, the first that is not in the configuration goes.
func (c *Client) replica(p core.Peer) *replica {
	if i := slices.IndexFunc(c.replicas, func(r *replica) bool { return r.peer == p }); i >= 0 {
		return c.replicas[i]
	}
	if len(c.replicas) >= maxReplicas {
		first := min(len(c.config.Replicas), len(c.replicas)-1)
		c.replicas = slices.Delete(c.replicas, first, first+1)
	}
	r := &replica{peer: p}
	c.replicas = append(c.replicas, r)
	c.keep()
	return r
}

// around returns a time from 3/4 to 5/4 of d from now, so that witnesses which start
// together do not stay in step.
func (c *Client) around(d time.Duration) time.Time {
	return c.env.Clock.Now().Add(d*3/4 + time.Duration(c.env.Rand.Int64N(int64(d/2)+1)))
}

// greet sends r the probe and the hello that are due, and returns when the next are.
func (c *Client) greet(r *replica, now time.Time) time.Time {
	if !now.Before(r.probeAt) {
		if r.probing && r.welcomed && r.probeGap >= probeLostAfter {
			r.tell()
		}
		r.probing = true
		c.env.Net.Probe(r.peer)
		r.probeAt = c.around(max(r.probeGap, firstProbeGap))
	}
	silentAt := c.asked.Add(longSilence)
	if r.said.After(c.asked) {
		silentAt = r.said.Add(longSilence)
	}
	if now.Before(r.helloAt) && now.Before(silentAt) {
		return core.Earliest(r.probeAt, r.helloAt, silentAt)
	}
	r.welcomed = r.welcomed && now.Before(silentAt)
	c.hello.Serial++
	hello := c.hello
	if c.hindered {
		hello.Head = 0
	}
	hello.Unheard = !r.welcomed
	hello.RoundTrip = r.roundTrip
	hello.Deaf = r.unanswered >= deafAfter
	c.env.Net.Send(&hello, r.peer)
	if c.keyless {
		c.env.Net.Send(&wire.Keyless{Boot: hello.Boot, Wall: max(0, c.env.Clock.Wall().UnixMilli())}, r.peer)
	}
	r.said, r.helloAt = now, c.around(helloRetry)
	if r.welcomed {
		r.helloAt = c.around(helloEvery)
	} else {
		r.unanswered++
	}
	return core.Earliest(r.probeAt, r.helloAt, now.Add(longSilence))
}

func (c *Client) onWelcome(r *replica) {
	if !r.welcomed && !r.helloAt.IsZero() {
		r.welcomed, r.helloAt = true, c.around(helloEvery)
	}
	if r.unanswered > deafAfter {
		r.tell() // the replica has been told that it is not heard
	}
	r.unanswered = 0
}

// onRally greets a replica that has lost touch, at some moment in the next second.
func (c *Client) onRally(lost core.Peer) {
	if lost.IsReplica() {
		r := c.replica(lost)
		r.welcomed, r.helloAt = false, c.env.Clock.Now().Add(time.Duration(c.env.Rand.Int64N(int64(helloRetry))))
	}
}
