package consensus

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// yieldFor is how long a restarted replica leaves the election to one that it does not list as a voter.
const yieldFor = 10 * time.Second

// suspicion is a restarted replica's state for two things that an old disk cannot tell it:
// that a leader has been deposed, perhaps by its own vote, and that other replicas have joined.
type suspicion struct {
	started     time.Time // when it was restarted
	listenUntil time.Time // a sole voter does not stand before this
	wary        bool      // it has yet to find a leader that it can believe, and answers none

	// heardTerm is that of the last leader that it has heard, and heardLast is where that
	// one's log ended at some time since the restart. Only a keepalive's echo shows that: a heartbeat may be older.
	heardTerm, heardLast uint64
}

// believes reports whether to follow the leader of a term. To answer one that has been deposed
// would let it commit a second entry at some index. So a restarted replica first needs one of
// two proofs: enough voters are in no later term, or the leader has committed a new entry
// without its help. With neither, the leader steps down, and the next is in doubt.
func (n *Node) believes(leader core.Peer, term uint64, m *wire.Raft) bool {
	if !n.wary {
		return true
	}
	if p := n.live(leader); p != nil && p.Term == term && term != n.heardTerm {
		n.heardTerm, n.heardLast = term, max(p.LastIndex, m.Last)
	}
	n.wary = !(term == n.heardTerm && m.Applied > n.heardLast) && !n.noTermAfter(term)
	return !n.wary
}

// noTermAfter reports whether every majority of the voters has one, other than this replica,
// that has lately been in no later term: both others of three, or three of five.
func (n *Node) noTermAfter(term uint64) bool {
	electorate, heard := n.electorate(), 0
	for _, name := range electorate {
		p := n.live(name)
		if p == nil || len(n.store.members) > 0 && !n.isMember(p.ID) {
			continue // a new life knows nothing of the old one's votes
		}
		if p.Term > term {
			return false
		}
		heard++
	}
	return heard >= (len(electorate)+1)/2
}

// Alone reports whether the log has this replica as its only voter.
func (n *Node) Alone() bool {
	return len(n.store.members) > 0 && slices.Equal(n.electorate(), []core.Peer{n.env.Self})
}

// audience returns those who are sent keepalives: the others and, until this replica has caught up,
// all who may have joined.
func (n *Node) audience() []core.Peer {
	all := n.Others()
	if n.caughtUp {
		return all
	}
	var more []core.Peer
	if n.Newcomers != nil {
		more = n.Newcomers()
	}
	for name, p := range n.peers {
		if n.now.Sub(p.at) < maxTrip {
			more = append(more, name)
		}
	}
	slices.Sort(more)
	return append(all, slices.DeleteFunc(slices.Compact(more), func(p core.Peer) bool { return slices.Contains(all, p) })...)
}

// outsiders returns those of the audience to whom this log gives no vote.
func (n *Node) outsiders() []core.Peer {
	electorate := n.electorate()
	return slices.DeleteFunc(n.audience(), func(p core.Peer) bool { return slices.Contains(electorate, p) })
}

// mayBeLeftOut reports whether this replica and those in touch would be no majority of a group
// that has grown. Half is too few: all other disks that have a secured entry could be in the other half.
// A sole voter also listens for 1 s, in case one that it has never heard of has joined.
func (n *Node) mayBeLeftOut() bool {
	outsiders, all := n.outsiders(), slices.DeleteFunc(n.audience(), n.forsaken)
	silent := slices.DeleteFunc(slices.Clone(all), func(p core.Peer) bool { return n.live(p) != nil })
	if len(outsiders) == 0 || len(silent) <= len(all)/2 {
		return n.Alone() && n.now.Before(n.listenUntil)
	}
	if n.now.Sub(n.started) > maxTrip {
		n.Complain("half or more of the replicas that this one knows of do not answer, and may have gone on without it: take any that was removed out of authorities, and " + StartOrName(silent))
	}
	return true
}

// mayBeOutlived reports whether this replica is being removed, and out of touch with half of those that
// stay. They may have gone on without it, and with one old disk it would outvote them. While it still has
// its vote, a majority of the voters that stay will do: one of them needs that vote to take over. But one of
// such a majority has all that is committed, unless its disk has gone back.
func (n *Node) mayBeOutlived() bool {
	wanted, electorate := n.App.Replicas(), n.electorate()
	if slices.Contains(wanted, n.env.Self) || !n.caughtUp && !n.isMember(n.store.id) {
		return false
	}
	voters := slices.DeleteFunc(slices.Clone(wanted), func(p core.Peer) bool { return !slices.Contains(electorate, p) })
	return !n.hearsMostOf(wanted) && !(slices.Contains(electorate, n.env.Self) && n.hearsMostOf(voters) && slices.ContainsFunc(voters, n.holdsApplied))
}

// holdsApplied reports whether a replica is in touch, and its log ends no earlier than what this one has applied.
func (n *Node) holdsApplied(name core.Peer) bool {
	p := n.live(name)
	return p != nil && compareLogs(&p.Keepalive, &wire.Keepalive{Group: n.store.group, LastTerm: n.store.termAt(n.store.applied), LastIndex: n.store.applied}) >= 0
}

func (n *Node) hearsMostOf(peers []core.Peer) bool {
	heard := slices.DeleteFunc(slices.Clone(peers), func(p core.Peer) bool { return n.live(p) == nil })
	return len(heard) > len(peers)/2
}

// ListenLonger has a sole voter listen for 3 s from its start: a replica has spoken that cannot be believed yet.
func (n *Node) ListenLonger() { n.listenUntil = n.started.Add(maxTrip) }

// missedMembers reports whether a replica without a vote in this log has shown a better one.
// The majority of this log may then be none of the group, so this replica does not stand. It
// does after 10 s without a leader: the other may be a learner, and unable to.
func (n *Node) missedMembers() bool {
	if n.caughtUp || n.doneYielding() {
		return false
	}
	own, electorate := n.ownKeepalive(), n.electorate()
	for name, p := range n.peers {
		if !slices.Contains(electorate, name) && compareLogs(&p.Keepalive, own) > 0 {
			return true
		}
	}
	return false
}

func (n *Node) doneYielding() bool {
	return !n.leaderless.IsZero() && n.now.Sub(n.leaderless) > yieldFor
}

// ledByAnother reports whether a keepalive shows that this group has a leader other than this replica. One
// that was removed may still name an earlier leader, but not in a later term than its removal.
func (n *Node) ledByAnother(m *wire.Keepalive) bool {
	return m.Group == n.store.group && m.Term > n.membersTerm && m.Leader != cosign.Hash{} && m.Leader != hashOf(n.env.Self) && !n.isMember(m.ID)
}

// outgrownBy reports whether a keepalive shows committed entries past the end of this log, which no replica that
// was removed from it can have. Only a leader in doubt gives way to that: it has confirmed nothing of its own.
func (n *Node) outgrownBy(m *wire.Keepalive) bool {
	return n.doubt && m.Group == n.store.group && m.Applied > n.store.last() && m.Members != n.store.membersFingerprint()
}

// AheadWithOthers reports whether a replica claims a log that can have come after this one, whose last work was at
// that time: of a group that was founded since, or with more applied, no earlier term, and other members. It goes by m
// if that is a keepalive, or else by the last one. A replica that has been removed from this log, and not added back,
// is behind it, or knows of its removal, or has a log that a restore has left behind.
func (n *Node) AheadWithOthers(name core.Peer, m wire.Message, worked time.Time) bool {
	k, ok := m.(*wire.Keepalive)
	if p := n.peers[name]; !ok && p != nil {
		k = &p.Keepalive
	}
	if k == nil || k.Blank {
		return false
	}
	if k.Group != n.store.group {
		return k.Group > max(n.store.group, uint64(max(0, worked.UnixMicro())))
	}
	return k.Applied > n.store.applied && k.LastTerm >= n.store.termAt(n.store.applied) && k.Members != n.store.membersFingerprint()
}

// Followed reports whether one of the others is in touch, and has that replica as its leader.
func (n *Node) Followed(leader core.Peer) bool {
	return slices.ContainsFunc(n.Others(), func(name core.Peer) bool {
		p := n.live(name)
		return name != leader && p != nil && p.Leader == hashOf(leader)
	})
}

// HasJoinedTerm reports whether a replica has a vote in this leader's log, and has taken an entry of its term.
func (n *Node) HasJoinedTerm(name core.Peer) bool {
	return slices.ContainsFunc(n.store.members, func(m Member) bool {
		return m.Peer == name && m.Voter && (m.ID == n.store.id || n.progress(m.ID).Match > n.inherited)
	})
}

// hashOf returns what stands for a name in a keepalive, which has no room for the longest.
func hashOf(name core.Peer) cosign.Hash {
	if name == "" {
		return cosign.Hash{}
	}
	return cosign.LeafHash([]byte(name))
}
