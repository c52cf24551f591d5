package spread

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// A narrowLink has room for so many bytes.
type narrowLink int

func (l *narrowLink) HasRoom() bool  { return *l > 0 }
func (l *narrowLink) Sent(bytes int) { *l -= narrowLink(bytes) }

func TestChunksWaitForTheLink(t *testing.T) {
	link := narrowLink(10 * cosign.ChunkSize)
	n := newNetwork(1, Config{Link: &link})
	witness := n.nodes[n.witnesses[0]]
	witness.Fetch(n.digest, 0, []core.Peer{leader})
	n.Wake(n.witnesses[0])
	if n.Run(time.Second); n.chunks[leader] != 10 {
		t.Fatalf("%d chunks were sent, with room for 10", n.chunks[leader])
	}
	link = narrowLink(2 * len(n.data))
	if !n.RunUntil(3*time.Second, func() bool { return witness.Get(n.digest) != nil }) {
		t.Error("the rest did not follow")
	}
}
