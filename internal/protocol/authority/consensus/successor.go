package consensus

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/internal/protocol/core"
)

// nameSuccessor chooses the follower that stands first if this leader falls silent. With
// only one to go first, it needs no random wait, and the vote does not split. The
// nearest is chosen, since it is the first to notice and has the most of the log.
func (n *Node) nameSuccessor() {
	successor, least := uint64(raft.None), time.Duration(0)
	for _, m := range n.store.members {
		p := n.live(m.Peer)
		if !m.Voter || p == nil || p.ID != m.ID || !p.Fitness.Able || n.now.Sub(n.heard[m.ID]) > electionTimeout {
			continue
		}
		trip := p.trip()
		if m.ID == n.successor {
			trip = trip*2/3 - heartbeat/4 // jitter is no reason to change
		}
		if successor == raft.None || trip < least {
			successor, least = m.ID, trip
		}
	}
	n.successor = successor
}

// maySkipPreVote reports whether to ask for votes without a pre-vote. That saves a round
// trip, but deposes the leader if it is alive after all. So it is only for a successor
// that is far from a majority, and has heard them since it last heard the leader. One
// whose log is better does not count: it would refuse, and the new term would spoil its own campaign.
func (n *Node) maySkipPreVote() bool {
	if n.successor != n.store.id || n.QuorumTrip() <= longTrip {
		return false
	}
	electorate, heard, last := n.electorate(), 1, n.store.last()
	for _, name := range electorate {
		if p := n.live(name); p != nil && p.at.Sub(n.leaderHeard) > electionTimeout-keepaliveEvery-heartbeat/4 &&
			cmp.Or(cmp.Compare(p.LastTerm, n.store.termAt(last)), cmp.Compare(p.LastIndex, last)) <= 0 {
			heard++
		}
	}
	return heard > len(electorate)/2
}

// A transfer is a leader's attempt to pass the leadership on. It takes no entries meanwhile.
type transfer struct {
	transferee    uint64    // the member that is asked to lead
	transferUntil time.Time // when the attempt is given up
}

func (n *Node) transferring() bool { return n.now.Before(n.transferUntil) }

// Transfer asks another replica to lead. Raft's own way would first spend a round
// trip on hearing that the other has every entry. Here the request names the
// last one, and the other sees for itself.
func (n *Node) Transfer(to core.Peer) {
	if p := n.live(to); p != nil && n.role == raft.StateLeader && !n.transferring() {
		n.drain()
		n.transfer = transfer{p.ID, n.now.Add(electionTimeout + 2*p.trip())}
		n.urgeTransferee()
	}
}

// Resign stops leading, so that the others hold an election.
func (n *Node) Resign() {
	if n.role == raft.StateLeader {
		n.restart()
	}
}

func (n *Node) urgeTransferee() {
	if n.transferring() {
		m := n.message(raftpb.MsgTimeoutNow, n.transferee)
		m.Index = new(n.store.last())
		n.send(m)
	}
}
