package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

func TestALogThatVersion5HasWrittenLastIsImported(t *testing.T) {
	hard := &raftpb.HardState{Term: new(uint64(2)), Vote: new(uint64(7))}
	first := disk.Seal(logFormat, wire.Marshal(&base{group: 1, id: 1}))
	byThis, byVersion5 := new(storage).record(hard, nil), wire.Marshal(newUpdate(hard, nil))
	for imported, records := range map[bool][][]byte{true: {first, byThis, byVersion5}, false: {first, byVersion5, byThis}} {
		s := new(storage)
		if _, err := s.load(records); err != nil || s.imported != imported || s.hard.GetVote() != 7 {
			t.Errorf("imported is %v and the vote %d, %v", s.imported, s.hard.GetVote(), err)
		}
	}
}
