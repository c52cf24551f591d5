package blobs

import (
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/snapshot"
)

// A smallDisk says that it has so much room, and refuses nothing.
type smallDisk struct {
	*disk.Memory
	free int
}

func (d smallDisk) Free() (int64, error) { return int64(d.free), nil }

// F5084. A batch that only just fits would be published, and leave no room for the statements after it.
func TestABlobIsSavedOnlyIfItLeavesRoom(t *testing.T) {
	data := make([]byte, pages.Large+1)
	for free, want := range map[int]bool{len(data) + 1<<20: false, len(data) + pages.Large: true} {
		clock := testworld.New(1)
		s := testnet.Must(Open(Config{
			Env: core.Env{Clock: clock}, FS: smallDisk{new(disk.Memory), free}, Now: clock.Now,
			Top:        func() *ledger.Tip { return &ledger.Tip{Snapshot: snapshot.Empty()} },
			Neighbours: func() []core.Peer { return nil },
		}))
		it := s.Put(cosign.DigestOf(data), data)
		s.Tend()
		if s.IsPublishable(it) != want || s.FitsNowhere(it) == want {
			t.Errorf("with %d bytes free, it is saved: %v", free, it.Durable())
		}
	}
}
