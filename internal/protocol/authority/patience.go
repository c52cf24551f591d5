package authority

import (
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Where all the replicas lack processor time, whoever leads looks slow or dead, and each change of leader throws work away.
// So each change that comes soon after another, and whose old leader was there all along, doubles the times after which
// a leader is given up. One that has died, or is deaf or cut off, adds nothing.
const (
	// A level of unrest passes in calmAfter, doubled for each level. Up to usualUnrest it has no effect.
	// All of it passes once no statement has been slow for soundFor.
	soundFor                = 10 * time.Second
	calmAfter               = 2 * time.Second
	usualUnrest, mostUnrest = 2, 5
)

type unrest struct {
	level  int
	calmAt time.Time // when that next falls
	slowAt time.Time // when a statement last was, or the leader changed

	feed           wire.Ballot // names the present leader's time in office
	leader, former wire.Member // former is zero once it is counted
	changedAt      time.Time
}

// patience returns what is added to those times: up to 2.8 s.
func (r *Replica) patience() time.Duration {
	return silenceFor<<max(r.unrest.level-usualUnrest, 0) - silenceFor
}

// tendUnrest is one of the chores.
func (r *Replica) tendUnrest() {
	u := &r.unrest
	if feed := r.standby.plan.Feed; feed != u.feed && r.led() {
		u.feed, u.former, u.leader, u.changedAt = feed, u.leader, r.member(), r.now
		if n, _ := r.peers.Last(r.leader()); r.leading == nil {
			u.leader = n.Member()
		}
	}
	n, _ := r.peers.Last(core.Peer(u.former.Name))
	wasThere := u.former == r.member() || n.Member() == u.former && !u.feed.Above(n.Promised)
	if r.stuck() || r.now.Sub(r.movedAt) > r.config.Interval+silenceFor || u.changedAt == r.now {
		u.slowAt = r.now
	}
	switch {
	case wasThere && r.now.Sub(u.changedAt) < time.Second+r.patience():
		u.level, u.former = min(u.level+1, mostUnrest), wire.Member{}
	case u.level > 0 && (r.now.After(u.calmAt) || r.now.Sub(u.slowAt) > soundFor):
		u.level--
	default:
		return
	}
	u.calmAt = r.now.Add(calmAfter << u.level)
}
