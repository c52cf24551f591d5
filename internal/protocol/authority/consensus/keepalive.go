package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	keepaliveEvery = 250 * time.Millisecond
	// keepaliveLeaderless is the pace while there is no leader.
	keepaliveLeaderless = 60 * time.Millisecond
	// liveFor is how long a keepalive counts, and maxTrip how old its echo may be.
	liveFor = time.Second
	maxTrip = 3 * time.Second
)

type keepalives struct {
	peers       map[core.Peer]*peer // the last word of each; at most twice maxMembers
	keepaliveAt time.Time           // when the next is due
	epoch       time.Time           // of the steady clock in keepalives; random, so that no echo fits another run
	able        bool                // as of the last keepalive

	complainAt time.Time // no lasting problem is logged before this
}

type peer struct {
	wire.Keepalive
	at        time.Time       // when the keepalive came
	confirmed time.Time       // when one last showed that the peer hears this replica
	trips     []time.Duration // the last four round trips; a keepalive that was lost counts as the next
	missed    uint32          // one bit for each of the last keepalives, set if it was lost
	halved    uint32          // likewise, set if it was sent twice and has come once
	offset    time.Duration   // how far its wall clock is ahead
	slowest   time.Duration   // see [Neighbour]
	raftID    uint64          // from its last Raft message
}

// trip is the least of the last few round trips, which leaves out the peer's busy moments.
func (p *peer) trip() time.Duration { return slices.Min(p.trips) }

// A Neighbour is another replica that hears this one and is heard by it.
type Neighbour struct {
	wire.Fitness
	Peer    core.Peer     // its name
	Voter   bool          // its present life has a vote
	Trip    time.Duration // the least of the last four round trips
	Offset  time.Duration // how far its clock is ahead
	Term    uint64        // the latest that it has seen
	Applied uint64        // the last index that it has applied, or 0 if that is of another group
	AsOf    time.Time     // what it last said was so no earlier than this

	// Slowest is the longest round trip to a majority that it has reported, less 50 ms for each second since.
	Slowest time.Duration
}

// Neighbours returns the replicas that are in touch.
func (n *Node) Neighbours() []Neighbour {
	var all []Neighbour
	for _, name := range n.Others() {
		if p := n.live(name); p != nil {
			voter := slices.Contains(n.store.members, Member{p.ID, name, true})
			applied := p.Applied
			if p.Group != n.store.group {
				applied = 0
			}
			all = append(all, Neighbour{p.Fitness, name, voter, p.trip(), p.offset, p.Term, applied, p.confirmed.Add(-p.trips[len(p.trips)-1]), p.slowest})
		}
	}
	return all
}

// Others returns the other replicas that are members, or are meant to be.
func (n *Node) Others() []core.Peer {
	others := slices.Clone(n.App.Replicas())
	for _, m := range n.store.members {
		if !slices.Contains(others, m.Peer) {
			others = append(others, m.Peer)
		}
	}
	return slices.DeleteFunc(others, func(p core.Peer) bool { return p == n.env.Self })
}

// ReleaseOf returns what another replica last said that it runs. That is zero if it has
// not been heard since this one started.
func (n *Node) ReleaseOf(name core.Peer) wire.Release {
	if p := n.peers[name]; p != nil {
		return p.Release
	}
	return wire.Release{}
}

// QuorumTrip returns the round trip within which a majority answers, or last did.
func (n *Node) QuorumTrip() time.Duration { return n.quorumBy((*peer).trip) }

// latestQuorumTrip is the same by the last keepalives alone. It shows a sudden delay a second sooner.
func (n *Node) latestQuorumTrip() time.Duration {
	return n.quorumBy(func(p *peer) time.Duration { return p.trips[len(p.trips)-1] })
}

func (n *Node) quorumBy(trip func(*peer) time.Duration) time.Duration {
	var trips []time.Duration
	var slowest time.Duration
	voters := 0
	for _, m := range n.store.members {
		if !m.Voter {
			continue
		}
		voters++
		if p := n.peers[m.Peer]; p != nil && len(p.trips) > 0 {
			slowest = max(slowest, trip(p))
			if n.live(m.Peer) != nil {
				trips = append(trips, trip(p))
			}
		}
	}
	if need := voters / 2; need > 0 && len(trips) >= need {
		slices.Sort(trips)
		return trips[need-1]
	}
	return slowest
}

// copiesFor returns how often to send a small message: twice if the round trip is over 100 ms,
// where more packets are lost and a needless election takes longer.
func (n *Node) copiesFor(name core.Peer) int {
	if p := n.peers[name]; p != nil && len(p.trips) > 0 && p.trip() > longTrip {
		return 2
	}
	return 1
}

func (n *Node) startKeepalives() {
	n.peers = map[core.Peer]*peer{}
	n.epoch = n.now.Add(-maxTrip - time.Duration(n.env.Rand.Int64N(1<<55)))
}

// live returns what is known of a replica that is in touch, or nil.
func (n *Node) live(name core.Peer) *peer {
	if p := n.peers[name]; p != nil && len(p.trips) > 0 && n.now.Sub(p.confirmed) < liveFor {
		return p
	}
	return nil
}

func (n *Node) peer(name core.Peer) *peer {
	if n.peers[name] == nil && len(n.peers) < 2*maxMembers {
		n.peers[name] = new(peer)
	}
	return n.peers[name]
}

// note learns where a member is, which a replica without a log cannot look up.
func (n *Node) note(from core.Peer, id uint64) bool {
	p := n.peer(from)
	if p != nil {
		p.raftID = id
	}
	return p != nil && n.peerOf(id) == from
}

func (n *Node) peerOf(id uint64) core.Peer {
	for _, m := range n.store.members {
		if m.ID == id {
			return m.Peer
		}
	}
	var found core.Peer
	for name, p := range n.peers {
		if id != raft.None && p.raftID == id {
			found = max(found, name)
		}
	}
	return found
}

func (n *Node) ownKeepalive() *wire.Keepalive {
	s := n.store
	return &wire.Keepalive{
		Group: s.group, ID: s.id, Term: n.Term(), LastTerm: s.termAt(s.last()), LastIndex: s.last(),
		Led: n.lead != raft.None, Leader: hashOf(n.Leader()), Resigned: n.resigned, Release: wire.ReleaseCalled(n.env.Release),
		Applied: s.applied, Members: s.membersFingerprint(), Blank: n.blank(),
	}
}

func (n *Node) keepalive() time.Time {
	if n.now.Before(n.keepaliveAt) {
		return n.keepaliveAt
	}
	n.now = n.env.Clock.Now() // a sync may have come between
	own := n.ownKeepalive()
	own.Sent, own.Wall, own.Fitness = n.now.Sub(n.epoch), max(0, n.env.Clock.Wall().UnixMilli()), n.App.Fitness()
	// The latest, or a leader would transfer to a replica that has just become as slow.
	own.Fitness.Quorum = n.latestQuorumTrip()
	n.able, own.Known, own.Clear = own.Fitness.Able, n.known(), n.clear()
	for _, name := range n.audience() {
		m := *own
		if p := n.peers[name]; p != nil && !p.at.IsZero() {
			m.Echo = p.Sent + n.now.Sub(p.at)
		}
		for range n.copiesFor(name) {
			n.env.Net.Send(&m, name)
		}
		n.tellCommitted(own, name)
	}
	if n.keepaliveAt = n.now.Add(keepaliveEvery); !own.Led {
		n.keepaliveAt = n.now.Add(keepaliveLeaderless)
	}
	return n.keepaliveAt
}

func (n *Node) receiveKeepalive(from core.Peer, m *wire.Keepalive) {
	p := n.peer(from)
	if p != nil && m.Sent == p.Sent {
		p.halved &^= 1
	}
	if p == nil || m.ID == raft.None || m.Sent <= p.Sent && p.Sent-m.Sent < maxTrip {
		return
	}
	if m.ID != p.ID {
		p.confirmed = time.Time{}
	}
	p.slowest = max(m.Fitness.Quorum, p.slowest-n.now.Sub(p.at)/20)
	p.Keepalive, p.at = *m, n.now
	if trip := n.now.Sub(n.epoch) - m.Echo; trip >= 0 && trip < maxTrip {
		if len(p.trips) > 0 && trip > p.trips[len(p.trips)-1]+2*heartbeat {
			clear(n.answers) // those that seemed to be missing were only late
		}
		// Each keepalive that was lost ages the older trips too, or a path that turns both slow and
		// lossy would pass for quick for seconds.
		due := min(max(1, int((n.now.Sub(p.confirmed)+keepaliveEvery/2)/keepaliveEvery)), 4)
		for range due {
			p.trips, p.missed = append(p.trips[max(0, len(p.trips)-3):], trip), p.missed<<1|1
		}
		p.missed, p.confirmed = p.missed&^1, n.now
		if p.halved <<= due; p.trip() > longTrip*5/4 { // so the peer too finds it long: see [Node.copiesFor]
			p.halved |= 1
		}
		p.forgetMended()
		p.offset = time.UnixMilli(m.Wall).Add(p.trip() / 2).Sub(n.env.Clock.Wall())
	}
	if n.Alone() && n.Elected() && (n.ledByAnother(m) || n.outgrownBy(m)) {
		n.discard()
	}
	if m.ID == n.lead && m.Resigned == n.Term() && n.role == raft.StateFollower {
		// Every keepalive says so again, and must not put the campaign off.
		n.leaderHeard, n.campaignAt = time.Time{}, core.Earliest(n.campaignAt, n.now.Add(n.jitter()))
	}
}

// Complain logs a lasting problem, at most every 30 s.
func (n *Node) Complain(problem string) {
	if !n.now.Before(n.complainAt) {
		n.complainAt = n.now.Add(30 * time.Second)
		n.env.Log.Error(problem)
	}
}
