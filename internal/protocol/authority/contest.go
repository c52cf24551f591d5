package authority

import (
	"encoding/binary"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
)

// Witnesses may keep a draft that the replicated log lacks: it was forgotten, or never committed. A later leader then
// has another statement at that number, and an inquiry may have to choose. Of two drafts it takes the one with the
// higher ballot, but a statement that is only secured has none. So such numbers are contested: a statement
// there is lodged even if it is secured.
//
// An entry of the log says so to every later leader, and names a ballot for it to outbid. One is committed at the
// end of each inquiry, and by each leader before it lodges anything that is not committed.
type contest struct {
	upTo   uint64 // the last number that is contested
	ballot int64  // the highest that such an entry has named; 0 if that is not known
	// strays is the last number at which there may be a forgotten draft that one inquiry has missed, and
	// the next will take. It may hold any change, so no refusal is final until that number is published.
	strays uint64
}

// The reasons for a contest.
const (
	beforeLodging = iota
	afterInquiry
)

// extend contests a window past the state's last statement. The state has all that was published when any draft
// was made, and no leader issues further than that, nor anything behind an unpublished first statement.
func (c *contest) extend(last, reason uint64) {
	if c.upTo = last + cosign.Window; last == 0 {
		c.upTo = 1
	}
	if reason == afterInquiry {
		c.strays = c.upTo
	}
}

// startOver is for a state that has come without its entries. It assumes the worst.
func (c *contest) startOver(last uint64) {
	c.ballot = 0
	c.extend(last, afterInquiry)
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

// contestEntry is a barrier, so version 5 reads it too, and does nothing.
func contestEntry(reason uint64, ballot int64) *fsm.Approve {
	return fsm.Barrier(reason, uint64(ballot)).(*fsm.Approve)
}

// proposeContest reports whether it could. Until that entry is applied, the leader is contesting.
func (r *Replica) proposeContest(reason uint64) bool {
	taken := r.propose(contestEntry(reason, r.ballot()))
	r.leading.contesting = r.leading.contesting || taken
	return taken
}

func (r *Replica) noteContest(e *fsm.Approve) {
	reason, ballot := binary.BigEndian.Uint64(e.Roster[:]), int64(binary.BigEndian.Uint64(e.Roster[8:]))
	if reason <= afterInquiry && *e == *contestEntry(reason, ballot) {
		r.contest.extend(r.state.Last(), reason)
		if r.contest.ballot = max(r.contest.ballot, ballot); r.leading != nil {
			r.leading.contesting = false
		}
	}
}
