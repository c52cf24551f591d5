package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// Before every write of a random run, the power is cut in a copy of the disk. The
// copy must open, be right, and hold all that was there at the last Sync.
func TestCrashAtEveryWrite(t *testing.T) {
	prereq.Long(t)
	crashAtEveryWrite(t, disk.Lost)
}

func TestCrashAtEveryWriteWithDroppedPages(t *testing.T) {
	prereq.Long(t)
	crashAtEveryWrite(t, disk.Dropped)
}

func crashAtEveryWrite(t *testing.T, lost disk.Fault) {
	t.Parallel()
	g := sample()
	for seed := range uint64(24) {
		r, m := rand.New(rand.NewPCG(seed, 0)), new(disk.Memory)
		l := open(t, m)
		var synced uint64
		var held []uint64 // the numbers that were whole at the last Sync
		whole := func(l *ledger.Ledger, n uint64) bool {
			_, noPayload := l.Payload(n)
			_, noCertificate := l.CertificateAt(n)
			return noPayload == nil && noCertificate == nil
		}
		reopen := func(m *disk.Memory) *ledger.Ledger {
			m.Crash(r)
			l := open(t, m)
			if _, err := g.Check(l); err != nil || l.Head().Number < synced {
				t.Fatalf("seed %d: opened at %d after a sync at %d, error %v", seed, l.Head().Number, synced, err)
			}
			for _, n := range held {
				if !whole(l, n) {
					t.Fatalf("seed %d: statement %d was synced, and is lost", seed, n)
				}
			}
			return l
		}
		hook := func(disk.Op) disk.Fault {
			reopen(m.Clone())
			return []disk.Fault{disk.Works, lost, disk.Hidden}[max(0, r.IntN(14)-11)*int(seed%2)]
		}
		m.OnWrite(hook)
		for head := uint64(0); head < 60; head = l.Head().Number {
			to := min(head+1+r.Uint64N(4), 60)
			switch r.IntN(12) {
			case 0:
				m.OnWrite(nil)
				l = reopen(m)
				m.OnWrite(hook)
			case 1:
				check(t, jump(l, min(to+r.Uint64N(20), 60)))
			case 2:
				fillHoles(t, l)
			case 3, 4, 5:
				l.Presync()
				if l.Sync() == nil {
					synced, held = head, nil
					for n := range head {
						if whole(l, n+1) {
							held = append(held, n+1)
						}
					}
				}
			default:
				if l.Publish(withFiles(m, g.Tips[head:to+1]), g.Certificates[to]) != nil {
					check(t, g.Publish(l, to)) // there was a handover among them
				}
			}
		}
		m.OnWrite(nil)
		fillHoles(t, l)
		check(t, l.Sync())
		expect(t, reopen(m), 60, 0)
	}
}

// withFiles returns the tips after the first, made again with their batches in files.
func withFiles(m *disk.Memory, tips []*ledger.Tip) (again []*ledger.Tip) {
	for i, tip := range tips[1:] {
		batch := tips[0].Prepare(tip.Batch)
		if name := fmt.Sprint("batch-", tip.Number); len(tip.Batch) > 0 && disk.WriteFile(m, name, tip.Batch) == nil {
			batch.File = name
		}
		again = append(again, testnet.Must(tips[i].ExtendWith(tip.Bytes, batch, tip.Changes)))
	}
	return again
}

func TestABatchInAFileIsNotWrittenAgain(t *testing.T) {
	g, m := ledgertest.New(testnet.New(4, 3)), new(disk.Memory)
	g.Batch(500)
	g.Grow(1)
	reopen := func() *ledger.Ledger { return testnet.Must(ledger.Open(m, g.Network.Roster, ledger.Config{})) }
	l, tips := reopen(), withFiles(m, g.Tips[:2])
	before := m.Counts().BytesWritten
	check(t, errors.Join(l.Publish(tips, g.Certificates[1]), g.Publish(l, 2), l.Sync(), m.Remove("batch-1"), m.Sync()))
	if written := m.Counts().BytesWritten - before; written > len(tips[0].Batch)/10 {
		t.Errorf("publishing wrote %d bytes", written)
	}
	m.Crash(nil)
	l = reopen()
	if incomplete, err := g.Check(l); l.Head().Number != 2 || incomplete > 0 || err != nil {
		t.Fatalf("opened at %d, with %d incomplete, error %v", l.Head().Number, incomplete, err)
	}

	testnet.Must(testnet.Must(m.Open("archive/batch-1")).WriteAt([]byte("rot"), 50_000))
	if _, err := l.Payload(1); !errors.Is(err, ledger.ErrMissing) || l.Holes(ledger.Statements) != 1 {
		t.Fatalf("a damaged batch gives error %v", err)
	}
	check(t, l.Fill(cosign.Frontier{}, []ledger.Entry{{Statement: tips[0].Bytes, Payload: tips[0].Payload()}}))
	if incomplete, err := g.Check(l); incomplete > 0 || err != nil {
		t.Errorf("after it was fetched again, %d are incomplete, error %v", incomplete, err)
	}
}

func TestFullDisk(t *testing.T) {
	m, l := published(t, 5)
	m.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	check(t, sample().Publish(l, 60))
	expect(t, l, 60, 0)
	if l.Sync() == nil {
		t.Fatal("Sync hid the failure")
	}
	m.OnWrite(nil)
	check(t, l.Sync())
	m.Crash(nil)
	expect(t, open(t, m), 60, 0)
}

func TestDamageIsNeverServedAndIsMended(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	m, _ := published(t, 60)
	for _, name := range testnet.Must(m.List()) {
		data := testnet.Must(disk.ReadFile(m, name))
		for at := 0; at < len(data); at += 1 + len(data)/61 {
			harmed := m.Clone()
			testnet.Must(testnet.Must(harmed.Open(name)).WriteAt([]byte{data[at] ^ 1<<(at%8)}, int64(at)))
			l := open(t, harmed)
			if _, err := sample().Check(l); err != nil {
				t.Fatalf("%s at %d: %v", name, at, err)
			}
			check(t, sample().Publish(l, 60))
			fillHoles(t, l)
			if incomplete, err := sample().Check(l); incomplete > 0 || err != nil {
				t.Errorf("%s at %d: %d still incomplete, error %v", name, at, incomplete, err)
			}
		}
	}
}

// counting counts the bytes that are read from a real folder, which unlike a
// [disk.Memory] keeps history out of the heap.
type counting struct {
	disk.FS
	read *int
}

type countingFile struct {
	disk.File
	read *int
}

func (c counting) Open(name string) (disk.File, error) {
	f, err := c.FS.Open(name)
	return countingFile{f, c.read}, err
}

func (c counting) Create(name string) (disk.File, error) {
	f, err := c.FS.Create(name)
	return countingFile{f, c.read}, err
}

func (f countingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	*f.read += n
	return n, err
}

// Background makes the saves fall on the same numbers in every run.
func (counting) Background(work func()) *disk.Job { return new(disk.Memory).Background(work) }

func TestNothingGrowsWithHistory(t *testing.T) {
	prereq.Long(t)
	folder := testnet.Must(disk.OpenFolder(t.TempDir()))
	defer folder.Close()
	fsys, network := counting{folder, new(int)}, testnet.New(4, 3)
	config, r := ledger.Config{SaveEvery: 2000}, rand.New(rand.NewPCG(1, 1))
	l := testnet.Must(ledger.Open(fsys, network.Roster, config))
	defer l.Close()
	// The ledger verifies no certificate, so one signature will do for all.
	certificate := *network.Certify(l.Head().Checkpoint, 1)

	measure := func(statements uint64) (heap uint64, read int) {
		for l.Head().Number < statements {
			tip := testnet.Must(l.Head().Next(nil, ledgertest.Changes(r, 1, 50), nil))
			certificate.Checkpoint = tip.Checkpoint
			check(t, l.Publish([]*ledger.Tip{tip}, &certificate))
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		*fsys.read = 0
		again := testnet.Must(ledger.Open(fsys, network.Roster, config))
		if check(t, again.Close()); again.Head().Checkpoint != l.Head().Checkpoint {
			t.Fatalf("it opens at %d", again.Head().Number)
		}
		t.Logf("at %d statements: %d KiB of heap, %d KiB read to open", statements, stats.HeapAlloc>>10, *fsys.read>>10)
		return stats.HeapAlloc, *fsys.read
	}
	earlyHeap, earlyRead := measure(2100)
	lateHeap, lateRead := measure(100_100)
	if lateHeap > earlyHeap+100<<10 || lateRead > earlyRead*11/10 {
		t.Error("something grows")
	}
	if _, err := l.ProveTree(100_100, 1); err != nil {
		t.Error(err)
	}
}

func FuzzOpen(f *testing.F) {
	names := []string{"ledger.history.0", "ledger.index.0", "ledger.state"}
	for _, head := range []uint64{2, 17, 24} {
		m, _ := published(f, head)
		var files [3][]byte
		for i, name := range names {
			files[i], _ = disk.ReadFile(m, name)
		}
		f.Add(files[0], files[1], files[2])
	}
	f.Fuzz(func(t *testing.T, history, index, state []byte) {
		m := new(disk.Memory)
		for i, data := range [][]byte{history, index, state} {
			check(t, disk.WriteFile(m, names[i], data))
		}
		if l, err := ledger.Open(m, sample().Tips[0].Roster, small); err == nil {
			_, err = sample().Check(l)
			check(t, errors.Join(err, l.Sync()))
		}
	})
}

func FuzzExtend(f *testing.F) {
	for _, n := range []int{1, 11, 22} {
		f.Add(uint8(n-1), sample().Tips[n].Bytes, sample().Tips[n].Payload())
	}
	f.Fuzz(func(t *testing.T, n uint8, statement, payload []byte) {
		tip := sample().Tips[n%60]
		next, err := tip.Extend(statement, payload)
		if err != nil {
			return
		}
		s := next.Statement
		made := testnet.Must(tip.Next(payload[:s.Batch.Size], payload[s.Batch.Size:], s.Handover))
		if cosign.LeafHash(made.Bytes) != cosign.LeafHash(statement) {
			t.Errorf("it took a statement that no honest authority would make:\n%s", statement)
		}
	})
}

// Linux reports a failed sync once, and to the process that is about to be killed.
func TestASyncMakesUpForOneThatFailedBeforeARestart(t *testing.T) {
	m := new(disk.Memory)
	l := open(t, m)
	check(t, l.Sync())
	check(t, sample().Publish(l, 3))
	m.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	if l.Sync() == nil {
		t.Fatal("the sync did not fail")
	}
	m.OnWrite(nil)
	check(t, open(t, m).Sync())
	m.Crash(nil)
	if head := open(t, m).Head().Number; head != 3 {
		t.Errorf("opened at %d after a sync at 3", head)
	}
}

// Any witness can ask for a part of a payload, and pays for the bytes that it gets. Every
// statement without changes has the empty digest for them, so that is a part too.
func TestFindReadsLittleMoreThanItReturns(t *testing.T) {
	r, keys := rand.New(rand.NewPCG(1, 1)), testnet.New(4, 3)
	large, small := ledgertest.Changes(r, 5000, 5000), ledgertest.Changes(r, 1, 1)
	tips := []*ledger.Tip{ledger.Genesis(keys.Roster)}
	for _, parts := range [][2][]byte{{large, nil}, {large, small}, {small, large}, {nil, large}, {}} {
		tips = append(tips, testnet.Must(tips[len(tips)-1].Next(parts[0], parts[1], nil)))
	}
	for _, archived := range []bool{false, true} {
		m, published := new(disk.Memory), tips[1:]
		l := testnet.Must(ledger.Open(m, keys.Roster, ledger.Config{}))
		if archived {
			published = withFiles(m, tips)
		}
		check(t, l.Publish(published, keys.Certify(published[len(published)-1].Checkpoint, 1)))
		for _, tip := range published {
			for d, want := range map[cosign.Digest][]byte{tip.Statement.Batch: tip.Batch, tip.Statement.Changes: tip.Changes} {
				before := m.Counts().BytesRead
				got := l.Find(tip.Number, d)
				if read := m.Counts().BytesRead - before; !bytes.Equal(got, want) || read > d.Size+cosign.ChunkSize {
					t.Errorf("archived %v: it read %d bytes for %d of the %d in a part of statement %d", archived, read, len(got), d.Size, tip.Number)
				}
			}
		}
	}
}
