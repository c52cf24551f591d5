package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	heartbeat = 80 * time.Millisecond
	// electionTimeout is how long followers wait for a leader. Its heartbeats come at the
	// same pace however far away it is.
	electionTimeout = 5 * heartbeat
	maxBusy         = time.Minute
)

// elections is the state of the timers. Raft's own draw from a global source of
// randomness, so a follower is never ticked: it is told when to campaign.
type elections struct {
	wakeAt time.Time // when the node asked to be woken

	campaignAt    time.Time // when to stand, unless a leader is heard first
	leaderHeard   time.Time // when it was last heard, plus the time for which it said it would be busy
	successor     uint64    // as the leader last said: see successor.go
	candidacies   int       // since there was last a leader
	slowDiskUntil time.Time // before this, silence may be only a slow disk

	voteRequests []*raftpb.Message // a candidate's requests for votes, which it repeats at each beat

	beatAt time.Time // when a leader's heartbeat, or a candidate's requests, are next due
	transfer
	heard     map[uint64]time.Time   // a leader's last word from each member
	answers   map[uint64]answerCount // and its count of their answers
	busyUntil time.Time              // a leader computes until then, and has told its followers so
	resigned  uint64                 // the last term in which this replica gave up leading
}

// timeout is how long a leader waits for an answer.
func (n *Node) timeout() time.Duration { return electionTimeout + n.QuorumTrip() }

// noteSync puts off any election for 1.5 times as long as the sync that has just ended. Disks
// often stall together, and an election, which takes a sync at each end, would then fail over
// and over.
func (n *Node) noteSync(began time.Time) {
	now := n.env.Clock.Now()
	n.slowDiskUntil = later(n.slowDiskUntil, now.Add(now.Sub(began)*3/2))
}

// retryTime is the wait between campaigns: a heartbeat and two round trips, and as much again
// for each that has failed, up to ten, in case the voters' disks are slow.
func (n *Node) retryTime() time.Duration {
	trip := n.QuorumTrip()
	return (heartbeat+2*trip)*time.Duration(1+min(n.candidacies, 10)) + n.jitter()
}

// jitter keeps two replicas from campaigning at once. It is up to a heartbeat and half a round
// trip. A replica that is not fit to lead waits two heartbeats and four round trips more.
func (n *Node) jitter() time.Duration {
	d := time.Duration(n.env.Rand.Int64N(int64(heartbeat + n.QuorumTrip()/2)))
	if !n.able {
		d += 2*heartbeat + 4*n.QuorumTrip()
	}
	return d
}

func (n *Node) changeRole(s *raft.SoftState) {
	was := n.role
	n.role, n.lead = s.RaftState, s.Lead
	switch {
	case n.role == raft.StateLeader:
		n.heard, n.beatAt, n.candidacies, n.changing = map[uint64]time.Time{}, n.now.Add(heartbeat), 0, 0
		n.feeds, n.inherited = feeds{urgent: true, fed: map[uint64]*feed{}}, n.store.last()
		n.successor, n.transfer, n.beatCount = raft.None, transfer{}, beatCount{numbered: map[uint64]uint64{}}
		n.answers = map[uint64]answerCount{}
		for _, m := range n.store.members {
			n.heard[m.ID] = n.now
		}
	case n.role == raft.StateCandidate:
		n.campaignAt, n.beatAt, n.voteRequests = n.now.Add(n.retryTime()), n.now.Add(heartbeat), nil
		n.candidacies++
	case was == raft.StateLeader && n.lead == raft.None:
		n.campaignAt = later(n.now.Add(n.retryTime()), n.transferUntil)
	}
}

// hearLeader is called for each message of the current leader.
func (n *Node) hearLeader(m *wire.Raft) {
	n.leaderHeard, n.candidacies, n.successor = n.now.Add(min(m.Busy, maxBusy)), 0, m.Successor
	n.strandedSince = time.Time{}
	if n.campaignAt = n.leaderHeard.Add(electionTimeout); n.successor != n.store.id {
		n.campaignAt = n.campaignAt.Add(heartbeat/2 + n.jitter())
	}
}

// inLease reports whether to ignore a request for a vote, because this replica leads or has
// heard the leader within 300 ms. So one follower that misses heartbeats cannot depose it.
func (n *Node) inLease(m *raftpb.Message) bool {
	if m.GetFrom() == n.lead || len(m.GetContext()) > 0 { // the context marks a transfer of leadership
		return false
	}
	return n.role == raft.StateLeader || n.lead != raft.None && n.now.Sub(n.leaderHeard) < electionTimeout*3/4
}

// yield reports whether to answer a request for a vote, and keeps out of its sender's way.
// Raft lets two replicas whose pre-votes cross encourage each other, and then they
// split the vote. Here the one with the lesser log, or else the lesser ID, withdraws.
func (n *Node) yield(m *raftpb.Message) bool {
	last := n.store.last()
	order := cmp.Or(cmp.Compare(m.GetLogTerm(), n.store.termAt(last)), cmp.Compare(m.GetIndex(), last))
	if order < 0 || m.GetTerm() <= n.Term() {
		return true // with a refusal, or as before
	}
	if m.GetType() == raftpb.MsgVote {
		wait := n.retryTime()
		if p := n.live(n.peerOf(m.GetFrom())); p != nil {
			wait = max(wait, p.trip()+heartbeat) // if it wins, that is known no sooner
		}
		n.campaignAt = later(n.campaignAt, n.now.Add(wait))
		return true
	}
	if n.role == raft.StatePreCandidate {
		if order == 0 && m.GetFrom() < n.store.id {
			return false
		}
		n.restart()
	}
	n.campaignAt = later(n.campaignAt, n.now.Add(n.QuorumTrip()*3/2+heartbeat/4))
	return true
}

func (n *Node) runTimers() {
	if n.role == raft.StateLeader {
		n.beat()
		return
	}
	if n.role == raft.StateCandidate && !n.now.Before(n.beatAt) {
		n.beatAt = n.now.Add(heartbeat)
		for _, m := range n.voteRequests {
			n.send(m)
		}
	}
	if !n.wakeAt.IsZero() && n.now.Sub(n.wakeAt) > 2*heartbeat {
		// This replica woke over 160 ms late, so the leader's messages are probably queued.
		n.campaignAt = later(n.campaignAt, n.now.Add(2*heartbeat+n.jitter()))
	}
	if n.campaignAt = later(n.campaignAt, n.slowDiskUntil); n.now.Before(n.campaignAt) {
		return
	}
	if p := n.peers[n.Leader()]; p != nil {
		p.confirmed = time.Time{} // so that the timers follow the replicas that are left
	}
	skipPreVote := n.maySkipPreVote()
	n.campaignAt, n.successor = n.now.Add(n.retryTime()), raft.None
	must(n.raft.ForgetLeader())
	switch last := n.store.last(); {
	case last == 0 || n.missedMembers() || !n.maySupport(n.store.termAt(last), last):
	case skipPreVote:
		n.step(n.message(raftpb.MsgTimeoutNow, n.store.id))
	default:
		must(n.raft.Campaign())
	}
}

func (n *Node) beat() {
	if n.now.Before(n.beatAt) {
		return
	}
	var heard []time.Time
	for _, m := range n.store.members {
		if m.ID == n.store.id {
			heard = append(heard, n.now)
		} else if m.Voter {
			heard = append(heard, later(n.heard[m.ID], n.busyUntil))
		}
	}
	slices.SortFunc(heard, time.Time.Compare)
	answered := heard[(len(heard)-1)/2] // by a majority
	if n.now.Sub(answered) > 3*electionTimeout+2*n.latestQuorumTrip() && n.now.After(n.slowDiskUntil) {
		// Step down: the followers may still hear this replica, and then would never elect another. The wait is
		// 1.2 s and two of the latest round trips. Able paths can turn so slow at once that an answer takes over
		// 1.2 s, but a keepalive shows that after 0.6 s.
		n.env.Log.Warn("no longer leading: a majority of replicas does not answer")
		n.restart()
		return
	}
	if n.deaf() {
		n.env.Log.Warn("no longer leading: this replica loses most of what the others send it")
		n.restart()
		n.campaignAt = n.campaignAt.Add(ignoreFor)
		return
	}
	if n.Leading() {
		n.noteCurrent(core.Earliest(answered, n.now))
	}
	n.beatAt, n.beats = n.now.Add(heartbeat), n.beats+1
	n.tendImages()
	n.nameSuccessor()
	n.urgeTransferee()
	n.raft.Tick()
}

func (n *Node) nextTimer() time.Time {
	switch {
	case !n.Sound():
		return n.repairAt
	case n.role == raft.StateLeader:
		return n.beatAt
	case n.role == raft.StateCandidate && n.beatAt.Before(n.campaignAt):
		return n.beatAt
	}
	return n.campaignAt
}

// ExtendTimeout tells the followers that the leader is about to compute for up to d, if that
// is over 160 ms. Otherwise work that outlasts their election timeout would depose each leader
// in turn.
func (n *Node) ExtendTimeout(d time.Duration) {
	if n.role != raft.StateLeader || d <= 2*heartbeat {
		return
	}
	n.now = n.env.Clock.Now()
	n.busyUntil = n.now.Add(d)
	for _, m := range n.store.members {
		if m.ID != n.store.id {
			// Not by way of Raft, which may be in the middle of applying an entry.
			beat := n.message(raftpb.MsgHeartbeat, m.ID)
			n.send(beat)
			n.send(beat)
		}
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
