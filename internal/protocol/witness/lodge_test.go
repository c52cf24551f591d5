package witness

import (
	"bytes"
	"crypto"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// draft returns a lodging by a leader of version 6.
func (n *network) draft(tip *ledger.Tip, ballot uint64) *wire.Lodge {
	return n.lodging(tip, wire.Ballot{Count: ballot})
}

func (n *network) lodging(tip *ledger.Tip, b wire.Ballot) *wire.Lodge {
	d := wire.Draft{Statement: tip.Bytes, Ballot: b, Changes: tip.Changes}
	copy(d.Signature[:], testnet.Must(n.keys.Authority.Sign(nil, d.Signed(n.keys.Roster), crypto.Hash(0))))
	return &wire.Lodge{Draft: d}
}

// drafts returns what w tells a leader of version 6.
func (n *network) drafts(w *node) []wire.Draft {
	n.send(&wire.AskPending{Nonce: 1, Term: 7}, w)
	answers := received[*wire.Pending](n, w)
	return answers[len(answers)-1].Drafts
}

// A lodger is a leader of one version.
type lodger struct {
	draft  func(n *network, tip *ledger.Tip, ballot uint64) *wire.Lodge
	drafts func(n *network, w *node) []wire.Draft
	shown  int // at how many numbers a witness shows it drafts, if two ballots have lodged at each
}

var lodgers = map[string]lodger{
	"version 6": {(*network).draft, (*network).drafts, cosign.Window},
	"version 7": {
		func(n *network, tip *ledger.Tip, count uint64) *wire.Lodge { return n.lodging(tip, counted(count)) },
		func(n *network, w *node) []wire.Draft {
			n.send(n.claimOf(7), w)
			answers := received[*wire.Promise](n, w)
			return answers[len(answers)-1].Drafts
		},
		wire.MaxDrafts,
	},
}

func underEachLeader(t *testing.T, test func(*testing.T, lodger)) {
	for version, l := range lodgers {
		t.Run(version, func(t *testing.T) { test(t, l) })
	}
}

func TestLodgedMeansOnDiskWithItsChanges(t *testing.T) {
	underEachLeader(t, func(t *testing.T, l lodger) {
		n := newNetwork(t, 1, 1)
		w, tip := n.nodes[0], after(n.genesis, "a")
		bare, forged := l.draft(n, tip, 1), l.draft(n, tip, 1)
		bare.Changes, forged.Ballot.Count = nil, 2
		n.send(bare, w)
		n.send(forged, w)
		w.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
		if n.send(l.draft(n, tip, 1), w); len(received[*wire.Lodged](n, w)) > 0 {
			t.Fatal("it says that it keeps what it does not")
		}
		w.disk.OnWrite(nil)
		if n.send(l.draft(n, tip, 1), w); len(received[*wire.Lodged](n, w)) != 1 {
			t.Fatal("no answer")
		}
		n.restart(w, w.disk)
		if got := l.drafts(n, w); len(got) != 1 || !got[0].SignedBy(n.keys.Roster) || !bytes.Equal(got[0].Changes, tip.Changes) {
			t.Errorf("after a power cut it has %+v", got)
		}
	})
}

func TestAnInquiryOfVersion6OutlastsAPowerCut(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, m := n.nodes[0], n.draft(after(n.genesis, "a"), 1)
	n.send(m, w)
	n.restart(w, w.disk)
	n.drafts(w)
	n.restart(w, w.disk)
	if a := answer[*wire.Lodged](n, w, m); a == nil || a.Nonce != 7 {
		t.Errorf("it has forgotten the inquiry: %+v", a)
	}
}

func TestADraftBindsNobodyAndProvesNothing(t *testing.T) {
	underEachLeader(t, func(t *testing.T, l lodger) {
		n := newNetwork(t, 1, 1)
		w, other := n.nodes[0], after(n.genesis, "b")
		n.send(l.draft(n, after(n.genesis, "a"), 1), w)
		n.wantPiece(w, n.propose(other, w))
		n.send(n.certificate(other), w)
		n.send(l.draft(n, after(n.genesis, "c"), 2), w)
		if len(w.Evidence()) > 0 || len(l.drafts(n, w)) > 0 || len(received[*wire.Lodged](n, w)) != 1 {
			t.Error("it has evidence, or keeps a draft at a number that is published")
		}
	})
}

func TestTheDraftsThatMayHaveBeenStampedAreKept(t *testing.T) {
	underEachLeader(t, func(t *testing.T, l lodger) {
		n := newNetwork(t, 1, 1)
		w, tip := n.nodes[0], n.genesis
		for range 20 * cosign.Window {
			for ballot, label := range []string{"first", "highest", "stale", "staler"} {
				n.send(l.draft(n, after(tip, label), []uint64{3, 4, 2, 1}[ballot]), w)
			}
			tip = after(tip, "highest")
		}
		n.restart(w, w.disk)
		highest := 0
		for _, d := range l.drafts(n, w) {
			if d.Ballot.Count == 4 {
				highest++
			}
		}
		if highest != l.shown {
			t.Errorf("it has the highest ballot at %d numbers", highest)
		}
	})
}

func TestADraftsBatchIsNotSpare(t *testing.T) {
	underEachLeader(t, func(t *testing.T, l lodger) {
		n := newNetwork(t, 1, 1)
		w, batch := n.nodes[0], manyChanges(300)
		d := w.fetcher.Put(batch)
		n.send(l.draft(n, testnet.Must(n.genesis.Next(batch, nil, nil)), 1), w)
		w.batches.sweep(nil, w.env.Clock.Now().Add(2*spareBatchLife))
		if len(received[*wire.Lodged](n, w)) != 1 || !bytes.Equal(w.batches.read(d), batch) {
			t.Error("it does not keep the batch")
		}
	})
}

func TestTheAlarmSoundsWhileADraftGoesUnstamped(t *testing.T) {
	underEachLeader(t, func(t *testing.T, l lodger) {
		n := newNetwork(t, 4, 3)
		w, tip := n.nodes[0], after(n.genesis, "a")
		n.send(l.draft(n, tip, 1), w)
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
	})
}

// A keeper that has not signed may be the only honest witness by which a leader can learn of a statement.
func TestADraftOutlastsACertificateThatIsNotSynced(t *testing.T) {
	t.Parallel()
	underEachLeader(t, func(t *testing.T, l lodger) {
		for name, fault := range map[string]func(disk.Op) disk.Fault{
			"a sound disk": nil,
			"a disk that takes only drafts and promises": func(op disk.Op) (f disk.Fault) {
				if op.Name != "" && !strings.HasPrefix(op.Name, draftsName) && !strings.HasPrefix(op.Name, promiseName) {
					return disk.Lost
				}
				return f
			},
		} {
			t.Run(name, func(t *testing.T) {
				n := newNetwork(t, 4, 3)
				w, tip := n.nodes[3], after(n.genesis, "a")
				n.isolate(w)
				n.send(l.draft(n, tip, 1), w)
				n.send(n.certificate(tip), w)
				if p := n.propose(tip, w); n.signed(w, p) || w.head.Number != 1 {
					t.Fatal("it should have published the statement without a vote")
				}
				w.disk.OnWrite(fault)
				l.drafts(n, w) // which in version 6 rewrites the store
				n.isolateButForItsSample(w)
				n.restart(w, w.disk)
				if len(l.drafts(n, w)) == 0 && w.head.Number == 0 {
					t.Error("after a power cut it shows neither the draft nor the certificate")
				}
			})
		}
	})
}
