package fetch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
)

// A witness serves chunks first come, first served, and charges each as 8 KiB. 500 liars each ask
// once a second, a fifth of what they are sure of, for 16 copies of a chunk of one byte. An honest
// peer's one chunk then waits behind 8,000 of theirs, though the link is all but idle.
func TestBugTinyChunksHoldUpEveryFetch(t *testing.T) {
	if knownbug.Open(t, "F86") {
		return
	}
	for name, liars := range map[string]int{"control": 0, "500 liars": 500} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(2, Config{})
			holder, asker := n.nodes["w1"], n.nodes["w0"]
			holder.Put(n.data)
			changes := holder.Put(n.data[:2000])
			tiny := &wire.Want{Digest: n.digest, Chunks: slices.Repeat([]int{len(n.data) / cosign.ChunkSize}, peerWindow)}
			var took time.Duration
			for ; asker.Get(changes) == nil && took < time.Minute; took += 10 * time.Millisecond {
				for i := 0; i < liars && took%time.Second == 0; i++ {
					holder.Receive(core.Peer(fmt.Sprint("liar", i)), tiny)
				}
				asker.Fetch(changes, 0, []core.Peer{"w1"})
				n.Wake("w0")
				n.Wake("w1")
				n.Run(10 * time.Millisecond)
			}
			if t.Logf("%v", took); took > time.Second {
				t.Errorf("fetching 2,000 bytes from an honest witness took %v", took)
			}
		})
	}
}
