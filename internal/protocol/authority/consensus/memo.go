package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/internal/protocol/wire"
)

// The application's state has a form that version 5 must be able to read. What else the application knows from
// the entries is its [wire.Memo]. That goes wherever the state goes in their place, in room that version 5 ignores.
// So a release that drops or replaces the state drops the memo with it, and a memo is never of another state.

// memoRecords returns what follows a base on disk: for each number of the memo, an update
// without entries. Its first index is that number plus 1, where any other such update has 0.
func (s *storage) memoRecords(memo wire.Memo) (records [][]byte) {
	for _, number := range []uint64{memo.Ballot, memo.Term, memo.Gap} {
		u := s.update(s.hard, nil)
		u.first = number + 1
		records = append(records, wire.Marshal(u))
	}
	return records
}

// memoOf takes the first indexes of those updates, and returns zero unless it has them all.
func memoOf(firsts []uint64) wire.Memo {
	if len(firsts) < 3 {
		return wire.Memo{}
	}
	return wire.Memo{Ballot: firsts[0] - 1, Term: firsts[1] - 1, Gap: firsts[2] - 1}
}

// memoIn returns the memo that came with the offer of an image, or zero.
func memoIn(offer *raftpb.Message) (memo wire.Memo) {
	if wire.Unmarshal(offer.GetContext(), &memo) != nil {
		return wire.Memo{}
	}
	return memo
}
