package authority

import (
	"encoding/binary"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
)

// Witnesses may keep a draft that the replicated log lacks: it was forgotten, or never committed. A later leader then
// has another statement at that number, and an inquiry may have to choose. Of two drafts it takes the one with the
// higher ballot, but a statement that is only secured has none. So such numbers are contested: a statement
// there is lodged even if it is secured.
//
// An entry of the log says so to every later leader. One is committed at the end of each
// inquiry, and before a leader lodges anything that is not committed.
type contest struct {
	upTo   uint64 // the last number that is contested
	ballot int64  // the highest that such an entry has named
}

// extend contests a window past the state's last statement. The state has all that was published when any draft
// was made, and no leader issues further than that, nor anything behind an unpublished first statement.
func (c *contest) extend(last uint64) {
	if c.upTo = last + cosign.Window; last == 0 {
		c.upTo = 1
	}
}

// contestEntry is a barrier whose first number is 0, so version 5 reads it too, and does nothing.
func contestEntry(ballot int64) *fsm.Approve { return fsm.Barrier(0, uint64(ballot)).(*fsm.Approve) }

// proposeContest reports whether it could. Until that entry is applied, the leader is contesting.
func (r *Replica) proposeContest() bool {
	taken := r.propose(contestEntry(r.leading.ballot))
	r.leading.contesting = r.leading.contesting || taken
	return taken
}

func (r *Replica) noteContest(e *fsm.Approve) {
	if ballot := int64(binary.BigEndian.Uint64(e.Roster[8:])); *e == *contestEntry(ballot) {
		r.contest.extend(r.state.Last())
		if r.contest.ballot = max(r.contest.ballot, ballot); r.leading != nil {
			r.leading.contesting = false
		}
	}
}
