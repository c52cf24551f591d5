package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/internal/protocol/wire"
)

// The application's state has a form that version 5 must be able to read. What else the application knows from
// the entries is its [wire.Memo]. That goes wherever the state goes in their place, in room that version 5 ignores.
// So a release that drops or replaces the state drops the memo with it, and a memo is never of another state.

// memoRecords returns what follows a base on disk: two updates without entries, with the memo for their first index.
func (s *storage) memoRecords(memo wire.Memo) (records [][]byte) {
	if memo.Ballot == 0 || memo.Term == 0 {
		return nil
	}
	for _, number := range []uint64{memo.Ballot, memo.Term} {
		u := s.update(s.hard, nil)
		u.first = number
		records = append(records, wire.Marshal(u))
	}
	return records
}

// loadMemo takes the first index of an update without entries, which is 0 unless it is part of the memo.
func (s *storage) loadMemo(number uint64) {
	if s.memo.Ballot == 0 {
		s.memo.Ballot = number
	} else if s.memo.Term == 0 {
		s.memo.Term = number
	}
}

// memoIn returns the memo that came with the offer of an image, or zero.
func memoIn(offer *raftpb.Message) (memo wire.Memo) {
	if wire.Unmarshal(offer.GetContext(), &memo) != nil {
		return wire.Memo{}
	}
	return memo
}
