package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	helloEvery  = 20 * time.Second // while all is well
	helloRetry  = time.Second      // until a replica answers
	longSilence = 2500 * time.Millisecond

	// A round trip is measured often until it has settled, because a machine is
	// busy when it starts and the first samples are too long.
	firstProbeGap = 500 * time.Millisecond
	lastProbeGap  = time.Minute
	probeSamples  = 8

	// With shorter gaps, the crowd would be large enough to lengthen its own round trips.
	companyFrom = 8 * time.Second
	companyAt   = 800 * time.Millisecond
)

// A link is a member's dealings with one replica.
type link struct {
	replica  core.Peer
	welcomed bool           // since the last news
	said     time.Time      // the last hello
	helloAt  time.Time      // the next
	early    *wire.Proposal // one to carry that has overtaken the duty
	duty     *duty          // nil unless this replica has made the witness a relay

	// Queues only ever add to a round trip, so of the last few samples the least is the best.
	samples   []time.Duration
	roundTrip time.Duration // as the replica is told it
	probeAt   time.Time
	probeGap  time.Duration
}

// hasNews makes the witness say hello now, and again until it has been heard.
func (l *link) hasNews() { l.welcomed, l.helloAt = false, time.Time{} }

func (l *link) measured(sample time.Duration) {
	l.samples = newest(probeSamples, append(l.samples, max(sample, time.Microsecond)))
	least := slices.Min(l.samples)
	if l.roundTrip == 0 || (least-l.roundTrip).Abs() > movedBy {
		l.probeGap = 0
		l.hasNews()
	}
	l.roundTrip = least
	if len(l.samples) > 1 {
		l.probeGap = min(2*max(l.probeGap, firstProbeGap), lastProbeGap)
	}
}

// linkTo returns the link to p, or nil if p is a witness. A replica that was
// added after the witness was configured gets one when it first speaks.
func (m *Member) linkTo(p core.Peer) *link {
	if !p.IsReplica() {
		return nil
	}
	if i := slices.IndexFunc(m.links, func(l *link) bool { return l.replica == p }); i >= 0 {
		return m.links[i]
	}
	if len(m.links) >= maxReplicas {
		// Those in the configuration come first, and stay.
		first := min(len(m.config.Replicas), len(m.links)-1)
		m.links = slices.Delete(m.links, first, first+1)
	}
	l := &link{replica: p}
	m.links = append(m.links, l)
	m.keep()
	return l
}

const maxReplicas = 16

func (m *Member) replicas() []core.Peer {
	replicas := make([]core.Peer, len(m.links))
	for i, l := range m.links {
		replicas[i] = l.replica
	}
	return replicas
}

// around returns a time about d from now. Witnesses that start together must
// not stay in step, or they would all wake the leader at once.
func (m *Member) around(d time.Duration) time.Time {
	return m.env.Clock.Now().Add(d*3/4 + time.Duration(m.env.Rand.Int64N(int64(d/2)+1)))
}

// inCompany is [Member.around] for what is in no hurry. A replica takes a hundred
// packets that arrive together for the price of a few that each wake it. So the
// witnesses whose turn falls in one second all aim at one moment, late in that second.
func (m *Member) inCompany(l *link, d time.Duration) time.Time {
	at := m.around(d)
	if d < companyFrom {
		return at
	}
	arrival := m.env.Clock.Wall().Add(at.Sub(m.env.Clock.Now()) + l.roundTrip/2)
	return at.Add(companyAt - time.Duration(arrival.Nanosecond()))
}

func (m *Member) wakeLink(l *link, now time.Time) time.Time {
	if !now.Before(l.probeAt) {
		m.env.Net.Probe(l.replica)
		l.probeAt = m.inCompany(l, max(l.probeGap, firstProbeGap))
	}
	// When proposals stop coming, the replica may have restarted, or may take this
	// witness for dead.
	silentAt := m.asked.Add(longSilence)
	if l.said.After(m.asked) {
		silentAt = l.said.Add(longSilence)
	}
	if now.Before(l.helloAt) && now.Before(silentAt) {
		return core.Earliest(l.probeAt, l.helloAt, silentAt)
	}
	l.welcomed = l.welcomed && now.Before(silentAt)
	m.hello.Serial++
	hello := m.hello
	hello.Unheard, hello.RoundTrip = !l.welcomed, l.roundTrip
	m.env.Net.Send(&hello, l.replica)
	l.said, l.helloAt = now, m.around(helloRetry)
	if l.welcomed {
		l.helloAt = m.inCompany(l, helloEvery)
	}
	return core.Earliest(l.probeAt, l.helloAt, now.Add(longSilence))
}

func (m *Member) onWelcome(from core.Peer, w *wire.Welcome) {
	l := m.linkTo(from)
	if l == nil {
		return
	}
	if !l.welcomed { // or all would turn to the leader, which alone speaks unasked
		m.book.answers(from)
	}
	if !l.welcomed && !l.helloAt.IsZero() {
		l.welcomed, l.helloAt = true, m.inCompany(l, helloEvery)
	}
	if len(w.Relays) == 0 {
		return
	}
	m.book.leader = from
	m.book.learn(w.Relays)
	m.relays = nil
	for _, c := range w.Relays {
		if p := core.Peer(c.Name); p != m.env.Self {
			m.relays = append(m.relays, p)
		}
	}
	m.keep()
}

func (m *Member) onRally(from core.Peer, r *wire.Rally) {
	if !from.IsReplica() {
		return
	}
	if l := m.linkTo(core.Peer(r.Replica)); l != nil {
		// Spread over a second, or they would all wake the replica at once.
		l.welcomed = false
		l.helloAt = m.env.Clock.Now().Add(time.Duration(m.env.Rand.Int64N(int64(time.Second))))
	}
}
