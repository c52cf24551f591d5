package sample

import (
	"testing"

	"halden.example/halden/internal/protocol/wire"
)

func FuzzPeerCache(f *testing.F) {
	f.Add(wire.Marshal(&peerCache{list: []cachedPeer{{"w1", "w1:1"}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var pc peerCache
		if wire.Unmarshal(data, &pc) == nil && len(pc.list) > maxCached {
			t.Errorf("it has read %d peers", len(pc.list))
		}
	})
}
