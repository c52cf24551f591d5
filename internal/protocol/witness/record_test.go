package witness

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// The power is cut before each operation on the disk in turn. Whatever had been
// signed by then must come back whole: the vote, the batch, and the changes.
func TestAPowerCutAtAnyMomentForgetsNothingSigned(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	type moment struct {
		disk   *disk.Memory
		signed int
	}
	var moments []moment
	w.disk.OnWrite(func(disk.Op) disk.Fault {
		moments = append(moments, moment{w.disk.Clone(), len(w.released)})
		return disk.Works
	})
	certificates := []*wire.Published{nil}
	tip := n.genesis
	for w.record.Settled == 0 || tip.Number < w.record.Settled+2 {
		var batch []byte
		if tip.Number%4 == 1 {
			batch = manyChanges(300 + int(tip.Number))
			w.fetcher.Put(batch)
		}
		tip = must(tip.Next(batch, manyChanges(200+int(tip.Number)), nil))
		n.wantPiece(w, n.propose(tip, w))
		certificates = append(certificates, n.certificate(tip))
		n.send(certificates[tip.Number], w)
	}
	w.disk.OnWrite(nil)

	for i, m := range moments {
		if m.signed == 0 {
			continue
		}
		m.disk.Crash(rand.New(rand.NewPCG(uint64(i), 0)))
		w.disk = m.disk
		n.start(w)
		n.send(certificates[m.signed], w)
		for number := range uint64(m.signed) {
			if _, err := w.Ledger().Payload(number + 1); err != nil {
				t.Fatalf("cut %d of %d: it had signed %d, and lacks %d: %v", i, len(moments), m.signed, number+1, err)
			}
		}
		n.wantObstacle(w, "")
	}
}

func TestThePieceLeavesOnlyAfterTheSync(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	var atRelease *disk.Memory
	w.Witness.config.Audit = func(AuditEntry) error { atRelease = w.disk.Clone(); return nil }
	n.wantPiece(w, n.propose(after(n.genesis, "a"), w))
	n.restart(w, atRelease)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SignedAnother)
}

func TestAWitnessThatCannotWriteAbstainsAndRecovers(t *testing.T) {
	for _, fault := range []disk.Fault{disk.Lost, disk.Hidden} {
		for _, kind := range []string{"write", "sync"} {
			n := newNetwork(t, 4, 3)
			w := n.nodes[0]
			w.disk.OnWrite(func(op disk.Op) disk.Fault {
				if op.Kind == kind {
					return fault
				}
				return disk.Works
			})
			tip := after(n.genesis, "a")
			n.wantRefusal(w, n.proposal(tip, 0), DiskFailed)
			n.wantRefusal(w, n.proposal(tip, 0), DiskFailed) // a restamp does not take the failed write for done
			n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SignedAnother)
			head := n.advance(n.genesis, 12, n.nodes...)
			n.wantObstacle(w, DiskFailed)

			w.disk.OnWrite(nil)
			n.Run(2 * time.Second)
			n.wantObstacle(w, "")
			n.wantPiece(w, n.propose(after(head, "a"), w))
			n.restart(w, w.disk)
			n.wantRefusal(w, n.proposal(after(head, "b"), 0), SignedAnother)
		}
	}
}

// A full disk still takes writes to the room that the record has set aside.
func TestAFullDiskIsReportedOnce(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	var log strings.Builder
	w.env.Log = slog.New(slog.NewTextHandler(&log, nil))
	w.settleAt = 0
	w.disk.OnWrite(func(op disk.Op) disk.Fault {
		if strings.HasPrefix(op.Name, recordName) {
			return disk.Works
		}
		return disk.Lost
	})
	head := n.advance(n.genesis, 30, w)
	if w.record.Settled > 0 {
		t.Error("it dropped votes that its ledger could not take over")
	}
	w.disk.OnWrite(nil)
	n.Run(6 * time.Second)
	if w.record.Settled != head.Number || strings.Count(log.String(), "\n") != 2 {
		t.Errorf("settled up to %d; want one complaint and one relief:\n%s", w.record.Settled, &log)
	}
}

func TestNoPieceWithoutItsLineInTheAuditLog(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	w.Witness.config.Audit = func(AuditEntry) error { return errors.New("no space") }
	n.wantRefusal(w, n.proposal(after(n.genesis, "a"), 0), DiskFailed)
}

// F2624.
func TestAWitnessIsUnableForAsLongAsItsAuditLogFails(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, failure := n.nodes[0], errors.New("no space")
	w.Witness.config.Audit = func(AuditEntry) error { return failure }
	n.propose(after(n.genesis, "a"), w)
	if n.RunUntil(time.Minute, func() bool { return w.obstacle() != DiskFailed }) {
		t.Error("it passes for able")
	}
	failure = nil
	n.Run(3 * time.Second)
	n.wantObstacle(w, "")
}

func TestHeldMeansOnDisk(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, tip := n.nodes[0], after(n.genesis, "a")
	hold := n.certificate(tip)
	hold.Hold = true
	n.send(hold, w)
	w.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	n.propose(tip, w)
	if len(received[*wire.Held](n, w)) > 0 {
		t.Fatal("it says that it holds what it could not write")
	}
	w.disk.OnWrite(nil)
	n.send(hold, w)
	if len(received[*wire.Held](n, w)) != 1 {
		t.Fatal("no answer")
	}
	n.restart(w, w.disk)
	if _, err := w.Ledger().CertificateAt(1); err != nil {
		t.Error(err)
	}
}

func TestBatchesDoNotPileUp(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	for i := range 3 * payload.MaxSpareBatches {
		batch := manyChanges(i + 1)
		n.check(w.keepBatch(cosign.DigestOf(batch), batch))
	}
	files := slices.DeleteFunc(testnet.Must(w.disk.List()), func(f string) bool { return !strings.HasPrefix(f, "batch") })
	if len(files) != payload.MaxSpareBatches {
		t.Errorf("files: %v", files)
	}
}

func TestMovingTheRecord(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, a := n.nodes[0], after(n.genesis, "a")
	n.propose(a, w)
	n.Kill(w.name)
	old, moved := w.disk, new(disk.Memory)
	file := testnet.Must(Export(old))
	if Import(moved, file[:len(file)-1]) == nil {
		t.Error("imported half a file")
	}
	n.check(Import(moved, file))
	if Import(moved, file) == nil || Create(moved, "w0") == nil {
		t.Error("overwrote a record in use")
	}
	n.restart(w, moved)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SignedAnother)
	n.wantPiece(w, n.propose(a, w))

	for want, start := range map[string]struct {
		name core.Peer
		disk disk.FS
	}{"exported": {"w0", old}, `"w0", not of "w9"`: {"w9", moved}} {
		env := n.env
		env.Self = start.name
		if _, err := New(env, Config{Roster: n.keys.Roster, FS: start.disk}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, have %v", want, err)
		}
	}
}

func FuzzRecord(f *testing.F) {
	r := newRecord(recordHeader{Name: "w0", Settled: 3, Barred: 20})
	f.Add(wire.Marshal(&r.recordHeader), []byte(nil), []byte(nil))
	encoded := func(number uint64) []byte {
		p := vote{Statement: []byte("statement"), Changes: changes("a")}
		p.Stamp.Number = number
		return wire.Marshal(&p)
	}
	f.Add(wire.Marshal(&r.recordHeader), encoded(4), encoded(5))
	f.Fuzz(func(t *testing.T, header, first, second []byte) {
		parseExport(disk.Seal(exportFormat, header))

		entries := [][]byte{disk.Seal(recordFormat, header), first, second}
		entries = slices.DeleteFunc(entries, func(e []byte) bool { return len(e) == 0 })
		if r, err := parseRecord(entries); err == nil && !slices.EqualFunc(r.entries(), entries, bytes.Equal) {
			t.Errorf("the record changes on its way through memory")
		}
	})
}
