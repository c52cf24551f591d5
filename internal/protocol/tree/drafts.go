package tree

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A draftJob is a relay's part in one [Delivery]. It can check no tag, and only bundles them.
type draftJob struct {
	nonce   uint64
	leader  core.Peer
	waiting map[core.Peer]int // the members that it has yet to hear from, with their indices
	tags    []wire.MemberTag
	schedule
}

// carryDraft sends a draft on to the members whose addresses the rounds have brought.
func (m *Member) carryDraft(leader core.Peer, d *wire.RelayDraft) {
	if m.findDraftJob(d.Nonce) != nil {
		return
	}
	roster := m.directory.Roster()
	j := &draftJob{nonce: d.Nonce, leader: leader, waiting: make(map[core.Peer]int, len(d.Group)), schedule: schedule{reportAt: core.Never}}
	var to []core.Peer
	for _, i := range d.Group {
		if i >= len(roster.Witnesses) {
			return
		}
		if member := core.Witness(roster, i); member != m.env.Self && m.directory.Known(member) {
			j.waiting[member] = i
			to = append(to, member)
		}
	}
	m.env.Net.Send(&d.Lodge, to...)
	m.draftJobs = append(m.draftJobs[max(0, len(m.draftJobs)+1-cosign.Window):], j)
}

func (m *Member) findDraftJob(nonce uint64) *draftJob {
	if i := slices.IndexFunc(m.draftJobs, func(j *draftJob) bool { return j.nonce == nonce }); i >= 0 {
		return m.draftJobs[i]
	}
	return nil
}

// gatherTag takes a member's first answer to a draft.
func (m *Member) gatherTag(from core.Peer, t *wire.KeeperTag) {
	j := m.findDraftJob(t.Nonce)
	if j == nil {
		return
	}
	if i, awaited := j.waiting[from]; awaited {
		delete(j.waiting, from)
		j.tags = append(j.tags, wire.MemberTag{Member: i, Tag: t.Tag})
		j.noteNews(m.env.Clock.Now(), len(j.waiting) == 0)
	}
}

// turnTagsTo has a job report to a leader's successor, beginning with all that it has.
func (m *Member) turnTagsTo(leader core.Peer, nonce uint64) {
	if j := m.findDraftJob(nonce); j != nil {
		j.leader = leader
		j.reportAt = m.env.Clock.Now()
	}
}

// reportTags sends the bundles that are due, and returns when the next is.
func (m *Member) reportTags(now time.Time) time.Time {
	next := core.Never
	for _, j := range m.draftJobs {
		if !now.Before(j.reportAt) {
			j.noteReport()
			m.env.Net.Send(&wire.KeeperTags{Nonce: j.nonce, Tags: slices.Clip(j.tags)}, j.leader)
		}
		next = core.Earliest(next, j.reportAt)
	}
	return next
}
