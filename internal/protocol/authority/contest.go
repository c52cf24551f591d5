package authority

import (
	"encoding/binary"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
)

// Witnesses may keep a draft that the replicated log lacks: it was forgotten, or never committed. A later leader then
// has another statement at that number, and an inquiry may have to choose. Of two drafts it takes the one with the
// higher ballot.
//
// So an entry of the log names a ballot for every later leader to outbid. One is committed at the end of each inquiry,
// and by each leader before it lodges anything that is not committed. Another follows each committed statement
// that has been lodged. That could have been stamped there and then, so a successor need not lodge it again.
type contest struct {
	lodged []tag // of the last [cosign.Window] statements that such entries have named
	ballot int64 // the highest that such an entry has named; 0 if that is not known
	// strays is the last number at which there may be a forgotten draft that one inquiry has missed, and
	// the next will take. It may hold any change, so no refusal is final until that number is published.
	strays uint64
}

// The reasons for such an entry.
const (
	beforeLodging = iota
	afterInquiry
	afterLodging
)

// A tag is as much of a statement's hash as fits in an entry.
type tag [16]byte

func tagOf(statement []byte) tag {
	hash := cosign.LeafHash(statement)
	return tag(hash[:])
}

// expectStrays does so for a window past the state's last statement. The state has all that was published when any draft
// was made, and no leader issues further than that, nor anything behind an unpublished first statement.
func (c *contest) expectStrays(last uint64) {
	if c.strays = last + cosign.Window; last == 0 {
		c.strays = 1
	}
}

// startOver is for a state that has come without its entries. It assumes the worst.
func (c *contest) startOver(last uint64) {
	c.ballot = 0
	c.expectStrays(last)
}

// ballot returns what goes in this leader's drafts. Only if nothing tells it of the last does it go by its own clock.
func (r *Replica) ballot() int64 {
	g := r.leading
	if g.ballot == 0 && r.contest.ballot != 0 {
		g.ballot = r.contest.ballot + 1
	} else if g.ballot == 0 {
		g.ballot = r.env.Clock.Wall().UnixMilli()
	}
	return g.ballot
}

// contestInquiry reports whether the entry that ends an inquiry has been applied, and otherwise sees to it.
//
// The log may have forgotten a ballot that no answer has shown. So the new one is the time in Unix milliseconds. That is
// the median of the witnesses' clocks, which a quarter cannot move: the replica's own may have gone back with its disk.
func (r *Replica) contestInquiry() bool {
	g, q := r.leading, r.leading.inquiry
	if !q.contested {
		slices.Sort(q.clocks)
		g.ballot = max(g.ballot, r.contest.ballot+1, q.clocks[len(q.clocks)/2])
		q.contested = r.proposeContest(afterInquiry)
	}
	return q.contested && !g.contesting
}

// contestEntry is a barrier, which leaves the state as it is.
func contestEntry(reason uint64, ballot int64, lodged tag) *fsm.Approve {
	e := fsm.Barrier(reason, uint64(ballot)).(*fsm.Approve)
	copy(e.Roster[16:], lodged[:])
	return e
}

// proposeContest reports whether it could. Until that entry is applied, the leader is contesting.
func (r *Replica) proposeContest(reason uint64) bool {
	taken := r.propose(contestEntry(reason, r.ballot(), tag{}))
	r.leading.contesting = r.leading.contesting || taken
	return taken
}

func (r *Replica) noteContest(e *fsm.Approve) {
	reason, ballot := binary.BigEndian.Uint64(e.Roster[:]), int64(binary.BigEndian.Uint64(e.Roster[8:]))
	c, lodged := &r.contest, tag(e.Roster[16:])
	switch {
	case reason > afterLodging || (reason == afterLodging) == (lodged == tag{}):
		return // it is another barrier, or a true approval
	case reason == afterLodging:
		c.lodged = append(slices.Delete(c.lodged, 0, max(0, len(c.lodged)+1-cosign.Window)), lodged)
	case reason == afterInquiry:
		c.expectStrays(r.state.Last())
	}
	if c.ballot = max(c.ballot, ballot); r.leading != nil && reason != afterLodging {
		r.leading.contesting = false
	}
}
