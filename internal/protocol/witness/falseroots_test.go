package witness

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/candidates"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// paddedPoolProposal returns a fresh proposal of tip's own statement, whose stamp names
// the i-th of many roots that the statement does not make.
func paddedPoolProposal(n *network, tip *ledger.Tip, i int) *wire.Proposal {
	wrong := *tip
	binary.BigEndian.PutUint64(wrong.Root[:], uint64(i))
	return n.proposal(&wrong, 0)
}

// L1 lets a witness with an old disk sign twice only if no peer that answered its sample had
// seen the first statement. Here every peer has signed it, and every peer answers. But the
// authority has stamped the statement after it with 256 false roots. If those passed for
// votes, the answers, which hold 256, would leave out the vote that matters.
func TestBugFalseRootsPushAVoteOutOfTheSample(t *testing.T) {
	for name, padding := range map[string]int{"control": 0, "padded": wire.MaxPending} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 10, 7)
			w, peers := n.nodes[0], n.nodes[1:]
			backup := w.disk.Clone()
			a := after(n.genesis, "a")
			next := after(a, "a")
			first := n.propose(a, n.nodes...)
			n.propose(next, peers...)
			for _, signer := range n.nodes {
				n.wantPiece(signer, first)
			}
			for i := range padding {
				for _, peer := range peers {
					n.env.Net.Send(paddedPoolProposal(n, next, i), peer.name)
				}
			}
			n.send(&wire.Welcome{}, peers...)

			path := n.Path
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if _, answer := m.(*wire.Pending); !answer {
					return path(from, to, m)
				}
				data := wire.Encode(m) // it must fit a real message
				if len(data) > wire.MaxSize {
					t.Fatalf("a message of %d bytes", len(data))
				}
				return path(from, to, testnet.Must(wire.Decode(data)))
			}
			n.restart(w, backup)
			if s := w.Status(); s.SampleAnswers != len(peers) {
				t.Fatalf("the test needs all peers to answer: %+v", s)
			}
			if second := n.propose(after(n.genesis, "b"), w); n.signed(w, second) {
				t.Errorf("it signed two statements as number 1, though all %d peers that answered its sample had signed the first", len(peers))
			}
		})
	}
}

// The pool holds at most candidates.Max besides the votes, and at most candidates.MaxAtNumber at one
// number. Stamps of a statement that has a vote, each with another false root, are no
// exception, for each keeps a copy of the statement's changes.
func TestBugFalseRootsGrowThePoolWithoutBound(t *testing.T) {
	prereq.Long(t)
	for name, voted := range map[string]bool{"control": false, "voted": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, 1)
			w := n.nodes[0]
			tip := must(n.genesis.Next(nil, manyChanges(1400), nil))
			if len(tip.Changes) > wire.MaxInline {
				t.Fatalf("%d bytes of changes do not fit a proposal", len(tip.Changes))
			}
			if voted {
				n.wantPiece(w, n.propose(tip, w))
			}
			heap := func() int64 {
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				return int64(stats.HeapAlloc)
			}
			before := heap()
			const stamps = 2000
			for i := range stamps {
				w.Receive(replica, paddedPoolProposal(n, tip, i))
			}
			n.Run(time.Minute)
			if grown, most := heap()-before, candidates.Max+len(w.record.votes); len(w.candidates.All()) > most {
				t.Errorf("a minute after %d stamps, the pool has %d candidates, where the bound is %d, and the heap has grown by %d MB",
					stamps, len(w.candidates.All()), most, grown/1e6)
			}
			runtime.KeepAlive(n)
		})
	}
}
