package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

const (
	helloEvery  = 20 * time.Second        // while all is well
	helloRetry  = 700 * time.Millisecond  // until a replica answers, and during a silence
	longSilence = 2500 * time.Millisecond // without a proposal: the leader may think this witness dead
)

// A link is a member's dealings with one replica.
type link struct {
	replica  core.Peer
	welcomed bool
	said     time.Time // the last hello
	due      time.Time // the next
	duty     *duty     // nil unless this replica has made the witness a relay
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
	m.survey.trips[p] = new(trip)
	m.survey.next = time.Time{}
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

func (m *Member) helloWithin(d time.Duration) {
	for _, l := range m.links {
		l.due = core.Earliest(l.due, m.around(d))
	}
}

func (m *Member) wakeHello(now time.Time) time.Time {
	silentAt := m.asked.Add(longSilence)
	next := core.Never
	for _, l := range m.links {
		due := l.due
		if retry := l.said.Add(helloRetry); retry.After(silentAt) {
			due = core.Earliest(due, retry)
		} else {
			due = core.Earliest(due, silentAt)
		}
		if now.Before(due) {
			next = core.Earliest(next, due)
			continue
		}
		hello := m.hello
		hello.Unheard = !l.welcomed
		hello.RoundTrip = m.survey.trips[l.replica].estimate()
		hello.Landmarks, hello.Position = m.survey.fingerprint, m.survey.position()
		m.env.Net.Send(&hello, l.replica)
		l.said, l.due = now, m.around(helloEvery)
		if !l.welcomed {
			l.due = m.around(helloRetry)
		}
		next = core.Earliest(next, l.due, now.Add(longSilence))
		if !now.Before(silentAt) {
			next = core.Earliest(next, now.Add(helloRetry))
		}
	}
	return next
}

func (m *Member) onWelcome(from core.Peer, w *wire.Welcome) {
	l := m.linkTo(from)
	if l == nil {
		return
	}
	l.welcomed = true
	m.book.answers(from)
	if len(w.Relays) == 0 {
		return
	}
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
		// Spread over a second, since each hello may need a handshake first.
		l.welcomed = false
		l.due = m.env.Clock.Now().Add(time.Duration(m.env.Rand.Int64N(int64(time.Second))))
	}
}

func (m *Member) wakeSurvey(now time.Time) time.Time {
	s := m.survey
	if now.Before(s.next) {
		return s.next
	}
	if s.news() {
		for _, l := range m.links {
			l.welcomed = false // so that the news is repeated until it has arrived
		}
		m.helloWithin(0)
	}
	for _, p := range slices.Concat(s.landmarks, m.replicas()) {
		switch {
		case p == m.env.Self:
		case m.Known(p):
			m.env.Net.Probe(p)
		default:
			m.book.want(p)
		}
	}
	s.next = m.around(s.gap)
	// The pace slackens only once there is something to measure, however long
	// the rest of the network takes to come up.
	if placed(s.position()) {
		s.gap = min(s.gap*2, lastSurveyGap)
	} else {
		s.gap = min(s.gap*9/8, lastSurveyGap/20)
	}
	return s.next
}
