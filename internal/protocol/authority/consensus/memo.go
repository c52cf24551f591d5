package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/internal/protocol/wire"
)

// What the application knows from the entries beyond its state is its [wire.Memo]. That goes wherever the state goes in their place.

// memoRecords returns what follows a base on disk: for each of three numbers, of which the memo uses the last, an update
// without entries. Its first index is that number plus 1, where any other such update has 0.
func (s *storage) memoRecords(memo wire.Memo) (records [][]byte) {
	for _, number := range []uint64{0, 0, memo.Gap} {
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
	return wire.Memo{Gap: firsts[2] - 1}
}

// memoIn returns the memo that came with the offer of an image, or zero.
func memoIn(offer *raftpb.Message) (memo wire.Memo) {
	if wire.Unmarshal(offer.GetContext(), &memo) != nil {
		return wire.Memo{}
	}
	return memo
}
