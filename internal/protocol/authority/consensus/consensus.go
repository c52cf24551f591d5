// Package consensus keeps one log of entries on all of the authority's replicas.
//
// The algorithm is go.etcd.io/raft. This package adds what that library leaves
// to its user, and what it assumes will never happen:
//
//   - storage.go: the log on disk and its compaction, and writer.go: its syncs.
//   - ready.go, feed.go and appends.go: sending and storing, arranged so that neither
//     the leader's own sync nor a lost packet adds much to the wait for a commit.
//   - election.go: timers that follow measured round trips, and come from the
//     machine's seeded randomness instead of the library's. successor.go says who
//     stands first, and transfers leadership. lossy.go and deaf.go replace a leader with a bad link.
//   - members.go: founding the group, and replacing a replica that lost its disk.
//     committed.go spreads a change of members while there is no leader.
//     groups.go has the disks from before the group was founded anew, and blank.go those of a group that knows nothing.
//   - guard.go: disks that have gone back in time. stale.go has the leaders and the members
//     that such a disk has missed, and secure.go says which entries outlast one.
//   - current.go: how old this replica's list of members may be.
//   - keepalive.go: what replicas know of each other, whoever leads.
//
// The conversations in testdata show all this at work, and are the place to begin.
//
// A [Node] is part of a [core.Machine], and as deterministic.
package consensus

import (
	"fmt"
	"io"
	"log"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// An Application is the state that the log's entries build.
type Application interface {
	// Apply takes each committed entry, in order.
	Apply(entry []byte)
	// State returns the result of all entries so far, for Restore.
	State() []byte
	// Move makes these the replicas that the state wants, without an entry. It is for the first state of a new group.
	Move(to []core.Peer)
	// Memo returns what goes with that state.
	Memo() wire.Memo
	// Restore replaces the state. No bytes are the state before any entry. The memo may have been lost.
	Restore(state []byte, memo wire.Memo) error
	// Flush makes durable whatever Apply has done beyond changing the state. The
	// entries are about to be forgotten.
	Flush() error
	// Blank reports whether the state has no record of any work, as after a start with empty disks.
	Blank() bool
	// MissedNothing reports whether the work has not gone on for long past this state.
	MissedNothing() bool
	// Replicas lists the replicas that should be members, in order of preference.
	Replicas() []core.Peer
	// Fitness says how well this replica could lead.
	Fitness() wire.Fitness
}

// A Courier moves states that are too large for one message.
type Courier interface {
	Put(data []byte) cosign.Digest
	Get(d cosign.Digest) []byte
	Fetch(d cosign.Digest, number uint64, from []core.Peer)
}

// Config is what a [Node] needs.
type Config struct {
	FS      disk.FS
	LogSize int // bytes of entries between compactions
	App     Application
	Courier Courier
	// Refound allows a new group to be founded on the best surviving log, once a
	// majority of the old group's disks are gone, even if secured entries may be lost that way.
	//
	// It is on only in a rebuild: see Replica.Rebuild in package config, and journal/raft-on-disks-that-forget.md.
	Refound bool
	// Gone are the replicas that the operator has given up. No other is, however long it is silent.
	Gone []core.Peer
	// Configured are the replicas that would found a group if all disks were empty.
	Configured []core.Peer
	// Newcomers, if not nil, returns the replicas that the log does not list, and that
	// may have joined since this disk was written.
	Newcomers func() []core.Peer
}

// A Node is one replica's share of the group.
type Node struct {
	env core.Env
	Config
	store *storage      // the log, on disk and in memory
	raft  *raft.RawNode // made anew at each restart
	now   time.Time     // read at each Receive and Wake

	role      raft.StateType // as of the last Ready
	lead      uint64         // in this term, if known and not yet given up on
	inherited uint64         // the last index when it was elected

	// repairAt is set while the disk refuses writes, and the node takes no part.
	repairAt time.Time

	elections
	beatCount
	beatWatch
	guard
	keepalives
	sender
	changing    uint64    // the index of the last change of members that it proposed
	membersTerm uint64    // its own term when the members last changed, or when it started
	tendAt      time.Time // when the members are next looked at

	strandedSince   time.Time // since when only the wait has kept it from founding the group anew
	supersededSince time.Time // since when only the wait has kept it from leaving its group
}

// New loads the log, and applies the entries that it knows to be committed.
func New(env core.Env, c Config) (*Node, error) {
	n := &Node{env: env, Config: c, now: env.Clock.Now()}
	n.startKeepalives()
	store, state, damage, err := openStorage(c.FS, c.LogSize)
	if err != nil {
		return nil, err
	}
	n.store, n.membersTerm = store, store.hard.GetTerm()
	if err := c.App.Restore(state, store.memo); err != nil {
		return nil, fmt.Errorf("the replicated log: %w", err)
	}
	if damage != nil {
		env.Log.Warn("the replicated log is damaged; going on from the part that could be read", "error", damage)
	}
	if store.id == 0 {
		store.reset(0, n.newID())
	} else {
		// An old disk looks just like a current one.
		n.restarted, n.doubt, n.wary, n.started = true, true, true, n.now
		n.listenUntil = n.now.Add(liveFor)
	}
	if store.group == 0 || damage != nil {
		n.rewrite()
	}
	if n.restart(); n.borrowsID() {
		n.takeOwnID()
	}
	return n, nil
}

// restart makes a follower from what is stored. Besides starting, it is the way
// to stop leading or standing.
func (n *Node) restart() {
	if n.role == raft.StateLeader {
		n.resigned, n.keepaliveAt = n.store.hard.GetTerm(), n.now
	}
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        n.store.id,
		Storage:                   raftStorage{n.store, n},
		Applied:                   n.store.applied,
		HeartbeatTick:             1,
		ElectionTick:              2, // unused: only a leader is ever ticked
		MaxSizePerMsg:             onePacket,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          1 << 20,
		MaxUncommittedEntriesSize: 4 << 20,
		AsyncStorageWrites:        true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(err) // the configuration above is wrong
	}
	n.role, n.lead, n.sender = raft.StateFollower, raft.None, sender{}
	n.campaignAt = n.now.Add(n.retryTime())
}

// Receive takes the messages that are meant for the node, and reports whether m was one.
func (n *Node) Receive(from core.Peer, m wire.Message) bool {
	if !from.IsReplica() || from == n.env.Self {
		return false
	}
	n.now = n.env.Clock.Now()
	switch m := m.(type) {
	case *wire.Raft:
		n.receiveRaft(from, m)
	case *wire.Keepalive:
		n.receiveKeepalive(from, m)
	case *wire.Committed:
		n.receiveCommitted(from, m)
	default:
		return false
	}
	return true
}

// Wake sends, stores and applies what is due, and returns when there will be more.
func (n *Node) Wake() time.Time {
	n.now = n.env.Clock.Now()
	if !n.Sound() && !n.now.Before(n.repairAt) {
		n.rewrite()
	}
	next := n.repairAt
	if n.Sound() {
		n.takeAppends()
		n.installImage()
		n.takeCommitted()
		n.watchRestart()
		n.tendMembers()
		n.runTimers()
		if n.drain(); !n.now.Before(n.feedAt) {
			n.feedAll()
		}
		next = core.Earliest(n.nextTimer(), n.feedAt)
	}
	n.wakeAt = core.Earliest(next, n.keepalive())
	return n.wakeAt
}

// Propose offers an entry, and reports whether it was taken. It is on its way
// after the next Wake. An urgent entry is worth sending twice. If the entry is ever
// applied, then so are first those that were inherited or proposed before it.
func (n *Node) Propose(entry []byte, urgent bool) bool {
	if !n.Elected() || n.transferring() || n.raft.Propose(entry) != nil {
		return false
	}
	n.urgent = n.urgent || urgent
	return true
}

// Leading reports whether this replica leads, and has applied every entry of earlier
// leaders.
func (n *Node) Leading() bool { return n.Elected() && n.store.applied >= n.inherited }

// Elected reports whether this replica has won the present term, and not stepped down.
func (n *Node) Elected() bool { return n.role == raft.StateLeader }

// Inherited returns the entries of earlier leaders that an elected replica has yet to apply.
func (n *Node) Inherited() [][]byte { return n.unappliedTo(n.inherited) }

// Unapplied returns the entries that the log holds, committed or not, and has yet to apply.
func (n *Node) Unapplied() [][]byte { return n.unappliedTo(math.MaxUint64) }

func (n *Node) unappliedTo(last uint64) (entries [][]byte) {
	for _, e := range n.store.after(n.store.applied, math.MaxUint64) {
		if e.GetIndex() <= last && e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
			entries = append(entries, e.GetData())
		}
	}
	return entries
}

func (n *Node) appliedThisTerm() bool { return n.store.termAt(n.store.applied) == n.Term() }

// Leader returns the replica that leads, or "" if none is known.
func (n *Node) Leader() core.Peer { return n.peerOf(n.lead) }

// Term counts elections. No two replicas lead in one term.
func (n *Node) Term() uint64 { return n.store.hard.GetTerm() }

// Sound reports whether the disk takes writes.
func (n *Node) Sound() bool { return n.repairAt.IsZero() }

// Members returns the group as of the last entry applied. The caller must not change it.
func (n *Node) Members() []Member { return n.store.members }

// Sync puts on disk how far the log is committed, so that a restart applies all that has
// been applied now. It reports whether it could.
func (n *Node) Sync() bool {
	if n.Sound() {
		n.store.writer.queue(n.store.record(n.store.hard, nil))
	}
	return n.write(true)
}

// Full reports whether it is time for [Node.Compact].
func (n *Node) Full() bool { return n.store.writer.full }

// Compact forgets applied entries, if there are enough of them. It writes the
// whole state, so the caller picks a moment at which nothing waits.
func (n *Node) Compact() {
	if n.Full() && n.write(true) {
		n.rewrite()
	}
}

// rewrite replaces the log on disk by the present state and the entries after it.
func (n *Node) rewrite() {
	err := n.App.Flush()
	if err == nil {
		err = n.store.rewrite(n.App.State(), n.App.Memo())
	}
	if err != nil {
		n.fail(err)
	} else if !n.Sound() {
		n.env.Log.Info("the disk takes writes again")
		n.repairAt = time.Time{}
	}
}

// fail withdraws from the group until a rewrite has put on disk all that is in
// memory. Nothing that was not stored has been acknowledged.
func (n *Node) fail(err error) {
	if n.Sound() {
		n.env.Log.Error("cannot write the replicated log, so this replica stands aside: free or repair its disk", "error", err)
	}
	n.store.writer.abandon()
	n.repairAt = n.now.Add(500 * time.Millisecond)
	n.restart()
}
