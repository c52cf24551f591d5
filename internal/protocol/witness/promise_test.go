package witness

import (
	"crypto"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/acceptor"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

func counted(count uint64) wire.Ballot { return wire.Ballot{Generation: 1, Count: count} }

func (n *network) vouch(w wire.Warrant) [64]byte {
	return [64]byte(testnet.Must(n.keys.Authority.Sign(nil, w.Signed(n.keys.Roster), crypto.Hash(0))))
}

// answer sends m to w, and returns its first answer of one type, or nil.
func answer[M wire.Message](n *network, w *node, m wire.Message) (first M) {
	n.inbox = nil
	if n.send(m, w); len(received[M](n, w)) > 0 {
		first = received[M](n, w)[0]
	}
	return first
}

func (n *network) claimOf(count uint64) *wire.Claim {
	m := &wire.Claim{Ballot: counted(count)}
	m.Signature = n.vouch(m.Warrant())
	return m
}

func (n *network) claim(w *node, count uint64) *wire.Promise {
	return answer[*wire.Promise](n, w, n.claimOf(count))
}

func (n *network) lodges(w *node, tip *ledger.Tip, count uint64) bool {
	return answer[*wire.Lodged](n, w, n.lodging(tip, counted(count))) != nil
}

// escrows reports whether w keeps orders.
func (n *network) escrows(w *node, count, serial, readmits uint64) bool {
	l := wire.Label{Edition: wire.Edition{Rank: wire.Rank{Ballot: counted(count), Serial: serial}}, Contents: w.fetcher.Put([]byte{0})}
	l.Signature = n.vouch(l.Warrant())
	return answer[*wire.Escrowed](n, w, &wire.Escrow{Label: l, Readmits: readmits}) != nil
}

// entrust has w keep a draft and orders of the ballot 2, and promise 4.
func (n *network) entrust(w *node) {
	n.t.Helper()
	if !n.lodges(w, after(n.genesis, "a"), 2) || !n.escrows(w, 2, 1, 0) || n.claim(w, 4) == nil {
		n.t.Fatal("it does not serve the leader")
	}
}

// wantKept checks that w stands by all that it was entrusted with.
func (n *network) wantKept(w *node) {
	n.t.Helper()
	if n.claim(w, 3) != nil || n.lodges(w, after(n.genesis, "b"), 3) || n.escrows(w, 3, 1, 0) {
		n.t.Error("it has forgotten its promise")
	}
	if p := n.claim(w, 5); p == nil || len(p.Drafts) != 1 || len(p.Orders) != 1 || w.Status().Forgetful {
		n.t.Errorf("it answers a claim with %+v", p)
	}
}

// wantForgetful returns the nonce with which w asks to be readmitted.
func (n *network) wantForgetful(w *node) uint64 {
	n.t.Helper()
	if n.claim(w, 5) != nil || n.lodges(w, after(w.head, "b"), 5) || n.escrows(w, 5, 1, 0) || !w.Status().Forgetful {
		n.t.Fatal("it does not know that it has forgotten")
	}
	n.Run(2 * acceptor.RemindEvery)
	return received[*wire.Forgot](n, w)[0].Nonce
}

func TestAPromiseOutlastsAPowerCut(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	n.entrust(w)
	n.restart(w, w.disk)
	if o := answer[*wire.Outbid](n, w, n.claimOf(3)); o == nil || o.Ballot != counted(4) || !o.SignedBy(n.keys.Roster) {
		t.Errorf("a lower claim gets %+v", o)
	}
	n.wantKept(w)
}

func TestWhatNoLeaderCouldSendIsNotKept(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, forged, ahead := n.nodes[0], n.claimOf(1), uint64(n.Wall().Add(time.Hour).UnixMilli())
	if forged.Ballot.Count = 9; answer[*wire.Promise](n, w, forged) != nil {
		t.Error("it answers a forged claim")
	}
	if answer[*wire.Escrowed](n, w, &wire.Escrow{Label: wire.Label{Edition: wire.Edition{Rank: wire.Rank{Ballot: counted(9), Serial: 1}}, Contents: w.fetcher.Put([]byte{0})}}) != nil {
		t.Error("it answers a label that the authority has not signed")
	}
	if answer[*wire.Lodged](n, w, n.lodging(after(n.genesis, "a"), wire.Ballot{Count: 1})) != nil {
		t.Error("it keeps a draft whose ballot is of no roster")
	}
	if n.claim(w, ahead) != nil || n.lodges(w, after(n.genesis, "a"), ahead) || n.escrows(w, ahead, 1, 0) {
		t.Error("it takes a count that is above its clock")
	}
	if !n.lodges(w, after(n.genesis, "a"), 1) || n.lodges(w, after(n.genesis, "b"), 1) {
		t.Error("it keeps no draft, or two under one ballot and number")
	}
}

func TestACertificateStandsOnlyForItsOwnStatement(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	tip := n.advance(n.genesis, 1, w)
	if n.lodges(w, after(n.genesis, "b"), 1) || !n.lodges(w, tip, 1) {
		t.Fatal("it says that it keeps another, or not that one")
	}
	if n.restart(w, w.disk); w.head.Number != 1 {
		t.Error("the certificate was not synced")
	}
}

// At each write in turn the disk begins to refuse, and then the power is cut.
func TestWhatIsAnsweredIsOnDisk(t *testing.T) {
	t.Parallel()
	for works, done := 0, false; !done; works++ {
		n := newNetwork(t, 1, 1)
		w, left := n.nodes[0], works
		w.disk.OnWrite(func(disk.Op) (f disk.Fault) {
			if left--; left < 0 {
				return disk.Lost
			}
			return f
		})
		lodged, escrowed, promised := n.lodges(w, after(n.genesis, "a"), 2), n.escrows(w, 2, 1, 0), n.claim(w, 4) != nil
		done = left >= 0
		w.disk.OnWrite(nil)
		n.restart(w, w.disk)
		if promised && n.claim(w, 3) != nil {
			t.Fatalf("after %d writes it forgets its promise", works)
		}
		if p := n.claim(w, 5); p == nil || lodged && len(p.Drafts) == 0 || escrowed && len(p.Orders) == 0 {
			t.Fatalf("after %d writes it shows %+v", works, p)
		}
	}
}

func spoil(n *network, fsys disk.FS, log, how string) {
	for i := range 2 {
		name := fmt.Sprint(log, ".", i)
		if how == "deleted" {
			n.check(errors.Join(fsys.Remove(name), fsys.Sync()))
			continue
		}
		f := testnet.Must(fsys.Open(name))
		testnet.Must(f.WriteAt([]byte("damage"), 100))
		n.check(errors.Join(f.Sync(), f.Close()))
	}
}

func TestTheLossOfAnyPartOfTheKeeperIsNoticed(t *testing.T) {
	t.Parallel()
	for _, l := range acceptor.Logs {
		for _, how := range []string{"damaged", "deleted"} {
			for _, remedy := range []string{"a recall", "the operator"} {
				t.Run(strings.Join([]string{l.Name, how, remedy}, ", "), func(t *testing.T) {
					n := newNetwork(t, 1, 1)
					w := n.nodes[0]
					n.entrust(w)
					spoil(n, w.disk, l.Name, how)
					n.restart(w, w.disk)
					earlier := n.wantForgetful(w)
					n.restart(w, w.disk)
					nonce := n.wantForgetful(w)
					if n.escrows(w, 6, 1, earlier) {
						t.Error("a recall for an earlier start readmits it")
					}
					if remedy == "a recall" {
						n.escrows(w, 6, 1, nonce)
						n.lodges(w, after(n.genesis, "b"), 6)
					} else {
						n.Kill(w.name)
						n.check(EndSitOut(w.disk))
					}
					if n.restart(w, w.disk); n.claim(w, 7) == nil {
						t.Error("it stays forgetful")
					}
				})
			}
		}
	}
}

func TestAKeeperOfALaterReleaseIsNotOverwritten(t *testing.T) {
	for _, l := range acceptor.Logs {
		n := newNetwork(t, 1, 1)
		w := n.nodes[0]
		log, _, _ := disk.OpenLog(w.disk, l.Name, l.Size)
		n.check(log.Rewrite(disk.Seal("halden-later/v9", nil)))
		env := w.env
		if _, err := New(env, w.Witness.config); !errors.Is(err, disk.ErrVersion) {
			t.Errorf("%s: %v", l.Name, err)
		}
	}
}

// The log stands still, so the signing record is the same in the backup.
func TestARestoreWithinABootForgetsNothingOfTheKeeper(t *testing.T) {
	for _, keptBefore := range []bool{false, true} {
		n, w := mirrored(t)
		if keptBefore {
			n.lodges(w, after(n.genesis, "a"), 1)
			n.escrows(w, 1, 1, 0)
		}
		backup := w.disk.Clone()
		n.entrust(w)
		n.restore(w, backup)
		n.restart(w, w.disk) // the disk has been told
		if p := n.claim(w, 4); p == nil || len(p.Orders) != 1 || p.Orders[0].Ballot != counted(2) || p.Drafts[len(p.Drafts)-1].Ballot != counted(2) || n.claim(w, 3) != nil {
			t.Errorf("it answers with %+v", p)
		}
	}
}

func TestARestoreThatTheMirrorCannotMendIsALoss(t *testing.T) {
	n, w := mirrored(t)
	n.escrows(w, 1, 1, 0)
	backup := w.disk.Clone()
	n.entrust(w)
	n.propose(after(n.genesis, "a"), w)
	spoil(n, w.mirror, escrow.LogName, "damaged")
	n.restore(w, backup)
	n.restart(w, w.disk)
	n.wantForgetful(w)
}

func TestAnOperatorsWordOutranksTheMirror(t *testing.T) {
	n, w := mirrored(t)
	n.Kill(w.name)
	n.check(DeclareRestore(w.disk))
	n.start(w)
	n.wantForgetful(w)
	n.Kill(w.name)
	n.check(EndSitOut(w.disk))
	n.start(w)
	n.Run(time.Second) // for its notices
	if n.claim(w, 5) == nil {
		t.Error("it stays forgetful")
	}
}

func (n *network) move(w *node) {
	n.Kill(w.name)
	file, moved := testnet.Must(Export(w.disk)), new(disk.Memory)
	n.check(Import(moved, file))
	n.check(amend(moved, func(r *record) error { r.owner.Unless = 0; return nil })) // as if its sample had answered
	n.restart(w, moved)
}

func TestAWitnessThatMovesTakesItsKeeperAlong(t *testing.T) {
	n := newNetwork(t, 1, 1)
	n.entrust(n.nodes[0])
	n.move(n.nodes[0])
	n.wantKept(n.nodes[0])
}

func TestAWitnessThatMovesWithoutItsKeeperIsForgetful(t *testing.T) {
	n := newNetwork(t, 2, 2)
	damaged := n.nodes[0]
	n.entrust(damaged)
	spoil(n, damaged.disk, acceptor.DraftsName, "damaged")
	n.move(damaged)
	n.wantForgetful(damaged)
}

// It has not signed the statement, so no vote shows it.
func TestAWitnessThatLacksTheCertificateForADraftAnswersNoClaim(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, tip := n.nodes[3], after(n.genesis, "a")
	n.isolate(w)
	n.send(n.certificate(tip), w)
	if n.propose(tip, w); !n.lodges(w, tip, 1) {
		t.Fatal("the certificate should stand for the draft")
	}
	n.isolateButForItsSample(w)
	n.move(w)
	if p := n.claim(w, 2); p != nil {
		t.Errorf("it shows neither the draft nor the certificate: %+v", p)
	}
	informed := n.claimOf(2)
	if informed.Published = 1; answer[*wire.Promise](n, w, informed) == nil {
		t.Error("it does not answer a claimant that has the certificate")
	}
}

// F2476. An export has the drafts that have not left the disk, and no ledger.
func TestAWitnessWithMoreDraftsThanAPromiseHoldsCatchesUpFirst(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, tip := n.nodes[0], n.genesis
	for count := uint64(1); len(w.acceptor.Drafts().After(0)) <= 2*wire.MaxDrafts; count++ {
		if count > 200 || !n.lodges(w, after(tip, "a"), 1) {
			t.Fatalf("it keeps %d drafts", len(w.acceptor.Drafts().After(0)))
		}
		tip = n.advance(tip, 1, n.nodes...)
	}
	n.isolate(w)
	n.move(w)
	w.acceptor.Vet(true) // as if peers that lack the log had answered its sample
	if n.claim(w, 2) != nil {
		t.Error("it answers, and hides a draft")
	}
	n.lose = nil
	if n.Run(5 * time.Second); n.claim(w, 2) == nil {
		t.Error("it does not answer once it has caught up")
	}
}

func FuzzExport(f *testing.F) {
	n := newNetwork(f, 1, 1)
	w := n.nodes[0]
	n.entrust(w)
	f.Add(testnet.Must(disk.Unseal(exportFormat, testnet.Must(Export(w.disk)))))
	f.Fuzz(func(t *testing.T, data []byte) { parseExport(disk.Seal(exportFormat, data)) })
}
