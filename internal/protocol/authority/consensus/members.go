package consensus

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// maxMembers leaves room for the old lives of replicas that are being replaced.
const maxMembers = 32

// refoundAfter is long enough for a replica with an empty disk to hear one that it does not list.
const refoundAfter = 3 * time.Second

// A Member is one life of a replica, from an empty disk to the loss of that disk.
// Its ID is random, so the next life cannot be taken for it, nor cast its vote.
type Member struct {
	ID    uint64    `json:"-"`     // Raft's; never 0
	Peer  core.Peer `json:"peer"`  // the replica, which may have an old life and a new one for a while
	Voter bool      `json:"voter"` // false until it has caught up
}

func (m *Member) code(c *wire.Codec) {
	wire.Number(c, &m.ID)
	c.String((*string)(&m.Peer), wire.MaxName)
	c.Bool(&m.Voter)
}

func confState(members []Member) *raftpb.ConfState {
	s := raftpb.EnsureConfState(nil)
	for _, m := range members {
		if m.Voter {
			s.Voters = append(s.Voters, m.ID)
		} else {
			s.Learners = append(s.Learners, m.ID)
		}
	}
	return s
}

func (n *Node) newID() uint64 { return 1 + n.env.Rand.Uint64N(1<<48) }

func (n *Node) isMember(id uint64) bool {
	return slices.ContainsFunc(n.store.members, func(m Member) bool { return m.ID == id })
}

func (n *Node) isMemberAs(id uint64, peer core.Peer) bool {
	return slices.ContainsFunc(n.store.members, func(m Member) bool { return m.ID == id && m.Peer == peer })
}

// borrowsID reports whether this replica runs on a copy of another's folder. It may only have moved,
// unless that other is still in the configuration, or speaks with the same ID.
func (n *Node) borrowsID() bool {
	id := n.store.id
	if n.isMemberAs(id, n.env.Self) {
		return false
	}
	for name := range n.peers {
		if p := n.live(name); p != nil && p.ID == id {
			return true
		}
	}
	return slices.ContainsFunc(n.Configured, func(p core.Peer) bool { return n.isMemberAs(id, p) })
}

// moved reports whether the log is from another address than this replica's. That of one which was removed does not
// list it either. But it does not have its ID, and the configuration of such a one names some of those that it lists.
func (n *Node) moved() bool {
	id, wanted := n.store.id, n.App.Replicas()
	allGone := !slices.ContainsFunc(wanted, func(p core.Peer) bool { return !n.forsaken(p) })
	return !slices.Contains(wanted, n.env.Self) && !n.isMemberAs(id, n.env.Self) && (n.isMember(id) || n.copied || allGone)
}

// HasMoved reports whether the group is new, and this replica has founded it from a log that had moved.
// As in a rebuild from nothing, the founders take the place of the replicas that the escrow lists.
func (n *Node) HasMoved() bool { return n.newGroup && n.hasMoved }

// takeOwnID begins a new life. The log stays, since it may be the best that is left.
func (n *Node) takeOwnID() {
	n.env.Log.Warn("the data folder is a copy of another replica's: going on from it as a new member")
	n.store.id, n.copied = n.newID(), true
	n.rewrite()
	n.restart()
}

// tendMembers proposes the next change of members, or founds or leaves a group. It looks every 20 ms at
// most, since the node is woken for every witness's answer.
func (n *Node) tendMembers() {
	if n.now.Before(n.tendAt) {
		return
	}
	n.tendAt = n.now.Add(heartbeat / 4)
	if n.borrowsID() {
		n.takeOwnID()
	} else if n.misfounded() {
		n.env.Log.Warn("the replicated log has no record of any work, and lists other replicas than the configuration; rebuilding without it")
		n.dropLog()
	} else if n.superseded() || n.outweighed() {
		n.leaveGroup()
	} else if n.Leading() && n.appliedThisTerm() && !n.transferring() && n.store.applied >= n.changing {
		n.tendAt = n.now.Add(heartbeat)
		if m, kind, ok := n.nextChange(); ok {
			// Raft turns the change into an empty entry if another is under way.
			n.drain()
			if n.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &m.ID, Context: []byte(m.Peer)}) == nil {
				n.changing = n.store.last() + 1
			}
		}
	} else if n.role != raft.StateLeader && n.lead == raft.None {
		n.considerFounding()
	}
}

// nextChange returns one step towards a voter for each replica that is wanted. A
// new life joins without a vote, the old one goes, and the new one votes once it
// has caught up.
func (n *Node) nextChange() (Member, raftpb.ConfChangeType, bool) {
	wanted := n.App.Replicas()
	for _, m := range n.store.members {
		p := n.live(m.Peer)
		replaced := m.ID != n.store.id && (m.Peer == n.env.Self || p != nil && p.ID != m.ID && n.isMemberAs(p.ID, m.Peer))
		if m.ID != n.store.id && !slices.Contains(wanted, m.Peer) || replaced {
			return m, raftpb.ConfChangeRemoveNode, true
		}
		if !m.Voter && p != nil && p.ID == m.ID && !p.Fitness.Lacking {
			if pr := n.progress(m.ID); pr.State == tracker.StateReplicate && pr.Match >= n.store.applied {
				return m, raftpb.ConfChangeAddNode, true
			}
		}
	}
	for _, peer := range wanted {
		if p := n.live(peer); p != nil && !n.isMember(p.ID) && p.Group <= n.store.group && len(n.store.members) < maxMembers {
			return Member{ID: p.ID, Peer: peer}, raftpb.ConfChangeAddLearnerNode, true
		}
	}
	return Member{}, 0, false
}

func parseChange(e *raftpb.Entry) (change *raftpb.ConfChange, valid bool) {
	change = new(raftpb.ConfChange)
	if e.GetType() != raftpb.EntryConfChange || proto.Unmarshal(e.GetData(), change) != nil {
		return nil, false
	}
	kinds := []raftpb.ConfChangeType{raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeAddNode, raftpb.ConfChangeRemoveNode}
	return change, change.GetNodeId() != raft.None && len(change.GetContext()) <= wire.MaxName && slices.Contains(kinds, change.GetType())
}

func (n *Node) applyMembers(e *raftpb.Entry) {
	change, valid := parseChange(e)
	if !valid {
		return
	}
	m := Member{change.GetNodeId(), core.Peer(change.GetContext()), change.GetType() == raftpb.ConfChangeAddNode}
	members := slices.DeleteFunc(slices.Clone(n.store.members), func(old Member) bool { return old.ID == m.ID })
	if change.GetType() != raftpb.ConfChangeRemoveNode {
		members = append(members, m)
	}
	if len(confState(members).Voters) == 0 {
		return
	}
	n.store.members, n.store.applied, n.offered = members, e.GetIndex(), nil
	n.noteMember(m)
	n.membersTerm = n.Term()
	n.raft.ApplyConfChange(change)
	if n.role == raft.StateLeader {
		n.heard[m.ID] = n.now
		n.env.Log.Info("the replicas have changed", "replica", m.Peer, "member", n.isMember(m.ID), "votes", m.Voter)
	}
}

// considerFounding starts a group. That takes word from every replica: an empty
// disk alone cannot tell a first start from a loss, but if all are empty there
// is no group to join. The replica with the best log founds, or else the first.
//
// A group that has lost most of its disks is founded anew without an operator's word if that can
// lose nothing that was secured, and no other group can be running. So the best log must have
// caught up since its replica started, which rules out an old disk, and be in no doubt. Enough voters must
// be as sound that one has each secured entry. And for 3 s none of the founders may know of a replica that is not among them.
// This replica may still have missed its own removal, and all that was secured without it. That is in escrow.
func (n *Node) considerFounding() {
	own := n.ownKeepalive()
	var best *wire.Keepalive
	var founders []Member
	since := n.strandedSince
	n.strandedSince = time.Time{}
	newest, elsewhere, wanted := own.Group, 0, n.wantedAsFounders()
	for _, peer := range wanted {
		p := own
		if live := n.live(peer); live != nil {
			p = &live.Keepalive
		} else if peer != n.env.Self {
			continue
		}
		if p.Blank && p.Group != own.Group && own.LastIndex > 0 && !own.Blank {
			continue // it is about to drop its log, and will have another ID
		}
		if p.Led {
			if p.Group != own.Group {
				elsewhere++
			}
			continue
		}
		if slices.ContainsFunc(founders, func(m Member) bool { return m.ID == p.ID }) {
			continue // one of the two is about to take another ID
		}
		founders, newest = append(founders, Member{p.ID, peer, true}), max(newest, p.Group)
		if best == nil || compareLogs(p, best) > 0 {
			best = p
		}
	}
	if own.Group != 0 && elsewhere > len(wanted)/2 {
		n.leaveGroup()
		return
	}
	if n.Refound && !n.started.IsZero() && !n.caughtUp && len(founders)+elsewhere < len(wanted) && n.now.Sub(n.started) > yieldFor {
		n.Complain("a rebuild waits for every replica: " + StartOrName(absentFrom(founders, wanted)))
	}
	if !n.Refound && elsewhere == 0 && len(founders) < len(wanted) {
		n.explainLostMajority(founders)
	}
	if len(founders) < len(wanted) || best != own || n.missedMembers() || own.LastIndex > 0 && !n.beyondRepair(founders) {
		return
	}
	if own.LastIndex > 0 && !n.Refound {
		if !n.caughtUp || n.doubt || !n.securedSurvives() || !n.noOtherIsKnown(wanted) || !n.App.MissedNothing() {
			n.Complain("a majority of the replicas have lost their disks: start this one with --rebuild to go on from its log")
			return
		}
		if n.strandedSince = cmp.Or(since, n.now); n.now.Sub(n.strandedSince) < refoundAfter {
			return
		}
		n.env.Log.Error("a majority of the replicas have lost their disks: going on from this one's log, as with --rebuild")
	}
	moved := own.LastIndex > 0 && n.moved()
	// What the old group may have committed is kept, in case it did.
	for _, e := range n.store.after(n.store.applied, math.MaxUint64) {
		if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
			n.App.Apply(e.GetData())
		}
	}
	n.store.reset(n.nextGroup(newest), own.ID)
	n.store.jump(1, 1, founders)
	if n.guard = (guard{doubt: true, newGroup: true, hasMoved: moved}); moved {
		n.App.Move(wanted)
	}
	n.rewrite()
	n.restart()
	n.campaignAt = n.now
}

// wantedAsFounders returns the replicas that the log wants. But a rebuild gives up those that the operator has
// named as gone, unless they speak. It then waits for those put in their place.
func (n *Node) wantedAsFounders() []core.Peer {
	wanted := n.App.Replicas()
	rebuilding := n.Refound && !n.caughtUp && !n.newGroup
	if !rebuilding || n.now.Sub(n.started) < yieldFor || !slices.ContainsFunc(wanted, n.forsaken) {
		return wanted
	}
	newcomers := n.Newcomers()
	if n.moved() {
		// The founders become the replicas, so none may be one that the operator has not named: it may have been removed since.
		if slices.ContainsFunc(wanted, func(p core.Peer) bool { return !n.forsaken(p) && !slices.Contains(n.Configured, p) }) {
			return wanted
		}
		newcomers = slices.Sorted(slices.Values(append(newcomers, n.env.Self))) // all must break a tie alike
	}
	founders := append(slices.DeleteFunc(slices.Clone(wanted), n.forsaken), newcomers...)
	if slices.ContainsFunc(n.Configured, func(p core.Peer) bool { return !slices.Contains(founders, p) && p != n.env.Self }) {
		return wanted
	}
	return founders
}

func (n *Node) forsaken(p core.Peer) bool {
	heard := n.peers[p] != nil && n.now.Sub(n.peers[p].at) < yieldFor
	return !heard && slices.Contains(n.Gone, p)
}

// securedSurvives reports whether more voters are sound than may lack a secured entry: one of three, or two of five.
// This replica is sound. Another says that it is able only once it has caught up.
func (n *Node) securedSurvives() bool {
	sound := 0
	for _, m := range n.store.members {
		p := n.live(m.Peer)
		if m.Voter && (m.ID == n.store.id || p != nil && p.ID == m.ID && p.Group == n.store.group && p.Fitness.Able) {
			sound++
		}
	}
	return sound > mayLack(len(n.electorate()))
}

// noOtherIsKnown reports whether each of these replicas, which are all in touch, knows of just these.
func (n *Node) noOtherIsKnown(all []core.Peer) bool {
	known := namesFingerprint(all)
	return n.known() == known && !slices.ContainsFunc(all, func(p core.Peer) bool { return p != n.env.Self && n.live(p).Known != known })
}

func (n *Node) known() uint64 { return namesFingerprint(append(n.audience(), n.env.Self)) }

func namesFingerprint(names []core.Peer) uint64 {
	return fingerprint(fmt.Appendf(nil, "%q", slices.Sorted(slices.Values(names))))
}

func compareLogs(a, b *wire.Keepalive) int {
	if a.LastIndex == 0 || b.LastIndex == 0 {
		return cmp.Compare(a.LastIndex, b.LastIndex)
	}
	return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

// beyondRepair reports whether too few of the voters are among the living for
// there ever to be another election. One that has entered a later group does not come back.
func (n *Node) beyondRepair(living []Member) bool {
	voters, left := 0, 0
	for _, m := range n.store.members {
		if m.Voter {
			voters++
			if p := n.live(m.Peer); slices.Contains(living, m) && (p == nil || p.Group <= n.store.group) {
				left++
			}
		}
	}
	return left <= voters/2
}
