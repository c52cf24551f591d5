package election

import (
	"time"

	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Where all the replicas lack processor time, whoever leads looks slow or dead, and each change of leader throws work away.
// So each change that comes soon after another, and whose old leader was there all along, doubles the times after which
// a leader is given up. One that has died, or is deaf or cut off, adds nothing.
const (
	// A level of churn passes in calmAfter, doubled for each level. Up to usualChurn it has no effect.
	// All of it passes once no statement has been slow for soundFor.
	soundFor              = 10 * time.Second
	calmAfter             = 2 * time.Second
	usualChurn, mostChurn = 2, 5
)

type churn struct {
	level  int
	calmAt time.Time // when that next falls
	slowAt time.Time // when a statement last was, or the leader changed

	feed           wire.Ballot // names the present leader's time in office
	leader, former wire.Member // former is zero once it is counted
	changedAt      time.Time
}

// Patience returns what is added to those times: up to 2.8 s.
func (e *Elector) Patience() time.Duration {
	return timing.Silence<<max(e.churn.level-usualChurn, 0) - timing.Silence
}

// TendPatience is one of the chores. movedAt is when the replica's head last changed.
func (e *Elector) TendPatience(movedAt time.Time) {
	m := e.look()
	u := &m.churn
	if feed := m.Plan.Feed; feed != u.feed && m.led() {
		u.feed = feed
		u.former = u.leader
		u.leader = m.peers.Member()
		u.changedAt = m.Now
		if n, _ := m.peers.Last(m.Leader); !m.leads() {
			u.leader = n.Member()
		}
	}
	n, _ := m.peers.Last(core.Peer(u.former.Name))
	wasThere := u.former == m.peers.Member() || n.Member() == u.former && !u.feed.Above(n.Promised)
	if m.stuck() || m.Now.Sub(movedAt) > m.config.Interval+timing.Silence || u.changedAt == m.Now {
		u.slowAt = m.Now
	}
	switch {
	case wasThere && m.Now.Sub(u.changedAt) < time.Second+m.Patience():
		if u.former != u.leader {
			m.pulse.waryUntil = m.Now.Add(forgiveAfter)
		}
		u.level, u.former = min(u.level+1, mostChurn), wire.Member{}
	case u.level > 0 && (m.Now.After(u.calmAt) || m.Now.Sub(u.slowAt) > soundFor):
		u.level--
	default:
		return
	}
	u.calmAt = m.Now.Add(calmAfter << u.level)
}
