package witness

import (
	"bytes"
	"crypto"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/acceptor"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// draft returns a lodging under a ballot of that count.
func (n *network) draft(tip *ledger.Tip, count uint64) *wire.Lodge {
	return n.lodging(tip, counted(count))
}

func (n *network) lodging(tip *ledger.Tip, b wire.Ballot) *wire.Lodge {
	d := wire.Draft{Statement: tip.Bytes, Ballot: b, Changes: tip.Changes}
	copy(d.Signature[:], testnet.Must(n.keys.Authority.Sign(nil, d.Signed(n.keys.Roster), crypto.Hash(0))))
	return &wire.Lodge{Draft: d}
}

// drafts returns what w tells the next leader.
func (n *network) drafts(w *node) []wire.Draft {
	n.send(n.claimOf(7), w)
	answers := received[*wire.Promise](n, w)
	return answers[len(answers)-1].Drafts
}

func TestLodgedMeansOnDiskWithItsChanges(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, tip := n.nodes[0], after(n.genesis, "a")
	bare, forged := n.draft(tip, 1), n.draft(tip, 1)
	bare.Changes, forged.Ballot.Count = nil, 2
	n.send(bare, w)
	n.send(forged, w)
	w.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	if n.send(n.draft(tip, 1), w); len(received[*wire.Lodged](n, w)) > 0 {
		t.Fatal("it says that it keeps what it does not")
	}
	w.disk.OnWrite(nil)
	if n.send(n.draft(tip, 1), w); len(received[*wire.Lodged](n, w)) != 1 {
		t.Fatal("no answer")
	}
	n.restart(w, w.disk)
	if got := n.drafts(w); len(got) != 1 || !got[0].SignedBy(n.keys.Roster) || !bytes.Equal(got[0].Changes, tip.Changes) {
		t.Errorf("after a power cut it has %+v", got)
	}
}

func TestADraftBindsNobodyAndProvesNothing(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, other := n.nodes[0], after(n.genesis, "b")
	n.send(n.draft(after(n.genesis, "a"), 1), w)
	n.wantPiece(w, n.propose(other, w))
	n.send(n.certificate(other), w)
	n.send(n.draft(after(n.genesis, "c"), 2), w)
	if len(w.Evidence()) > 0 || len(n.drafts(w)) > 0 || len(received[*wire.Lodged](n, w)) != 1 {
		t.Error("it has evidence, or keeps a draft at a number that is published")
	}
}

func TestTheDraftsThatMayHaveBeenStampedAreKept(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, tip := n.nodes[0], n.genesis
	for range 20 * cosign.Window {
		for ballot, label := range []string{"first", "highest", "stale", "staler"} {
			n.send(n.draft(after(tip, label), []uint64{3, 4, 2, 1}[ballot]), w)
		}
		tip = after(tip, "highest")
	}
	n.restart(w, w.disk)
	highest := 0
	for _, d := range n.drafts(w) {
		if d.Ballot.Count == 4 {
			highest++
		}
	}
	if highest != wire.MaxDrafts {
		t.Errorf("it has the highest ballot at %d numbers", highest)
	}
	// F1102: none gives way to a later one.
	if first := testnet.Must(cosign.ParseStatement(n.drafts(w)[0].Statement)).Number; first != n.genesis.Number+1 {
		t.Errorf("its first draft is of statement %d", first)
	}
}

func TestADraftsBatchIsNotSpare(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, batch := n.nodes[0], manyChanges(300)
	d := w.fetcher.Put(batch)
	n.send(n.draft(testnet.Must(n.genesis.Next(batch, nil, nil)), 1), w)
	w.batches.Sweep(nil, w.env.Clock.Now().Add(2*payload.SpareBatchLife))
	if len(received[*wire.Lodged](n, w)) != 1 || !bytes.Equal(w.batches.Read(d), batch) {
		t.Error("it does not keep the batch")
	}
}

func TestTheAlarmSoundsWhileADraftGoesUnstamped(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, tip := n.nodes[0], after(n.genesis, "a")
	n.send(n.draft(tip, 1), w)
	if n.Run(8 * time.Second); w.Status().Alarm {
		t.Fatal("an alarm after 8 s")
	}
	if n.Run(4 * time.Second); !w.Status().Alarm {
		t.Fatal("no alarm")
	}
	// It has said that it keeps the draft, and is not sent it again.
	n.restart(w, w.disk)
	if n.Run(12 * time.Second); !w.Status().Alarm {
		t.Fatal("no alarm after a restart")
	}
	n.send(n.certificate(after(n.genesis, "b")), w)
	if n.Run(2 * time.Second); w.Status().Alarm {
		t.Error("the alarm goes on")
	}
}

// A keeper that has not signed may be the only honest witness by which a leader can learn of a statement.
func TestADraftOutlastsACertificateThatIsNotSynced(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(disk.Op) disk.Fault{
		"a sound disk": nil,
		"a disk that takes only drafts and promises": func(op disk.Op) (f disk.Fault) {
			if op.Name != "" && !strings.HasPrefix(op.Name, acceptor.DraftsName) && !strings.HasPrefix(op.Name, acceptor.PromiseName) {
				return disk.Lost
			}
			return f
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			w, tip := n.nodes[3], after(n.genesis, "a")
			n.isolate(w)
			n.send(n.draft(tip, 1), w)
			n.send(n.certificate(tip), w)
			if p := n.propose(tip, w); n.signed(w, p) || w.head.Number != 1 {
				t.Fatal("it should have published the statement without a vote")
			}
			w.disk.OnWrite(fault)
			n.drafts(w)
			n.isolateButForItsSample(w)
			n.restart(w, w.disk)
			if len(n.drafts(w)) == 0 && w.head.Number == 0 {
				t.Error("after a power cut it shows neither the draft nor the certificate")
			}
		})
	}
}
