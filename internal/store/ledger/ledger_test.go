package ledger_test

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"sync"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

// sample has 60 statements: a batch at 11, and handovers at 22 and 41.
var sample = sync.OnceValue(func() *ledgertest.Log {
	g := ledgertest.New(testnet.New(4, 3))
	g.Grow(10)
	g.Batch(20)
	g.Grow(10)
	g.Handover()
	g.Grow(18)
	g.Handover()
	g.Grow(19)
	return g
})

var small = ledger.Config{SaveEvery: 16, Recent: 4}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fsys disk.FS) *ledger.Ledger {
	t.Helper()
	l, err := ledger.Open(fsys, sample().Tips[0].Roster, small)
	check(t, err)
	return l
}

func published(t testing.TB, to uint64) (*disk.Memory, *ledger.Ledger) {
	m := new(disk.Memory)
	l := open(t, m)
	check(t, errors.Join(sample().Publish(l, to), l.Sync()))
	return m, l
}

func expect(t *testing.T, l *ledger.Ledger, head uint64, incomplete int) {
	t.Helper()
	if got, err := sample().Check(l); err != nil || got != incomplete || l.Head().Number != head {
		t.Fatalf("head %d with %d incomplete and error %v; want head %d with %d", l.Head().Number, got, err, head, incomplete)
	}
}

// fillHoles does what package catchup would.
func fillHoles(t *testing.T, l *ledger.Ledger) {
	g := sample()
	for round := 0; l.Holes(ledger.Statements)+l.Holes(ledger.Certificates) > 0; round++ {
		if round > 100 {
			t.Fatal("the holes never close")
		}
		if first, count, _ := l.Hole(ledger.Statements, math.MaxUint64, 7); count > 0 {
			var entries []ledger.Entry
			for _, tip := range g.Tips[first:][:count] {
				entries = append(entries, ledger.Entry{Statement: tip.Bytes, Payload: tip.Payload()})
			}
			check(t, l.Fill(g.Tips[first-1].Frontier, entries))
		}
		first, count, _ := l.Hole(ledger.Certificates, math.MaxUint64, 7)
		for _, c := range g.Certificates[first:][:count] {
			check(t, l.AddCertificate(c))
		}
	}
}

func jump(l *ledger.Ledger, to uint64) error {
	g := sample()
	for _, tip := range g.Tips[1 : to+1] {
		if tip.Statement.Handover != nil {
			if err := l.AddRoster(tip.Roster, tip.Number); err != nil {
				return err
			}
		}
	}
	return l.Jump(g.Tips[to-1].Frontier, g.Tips[to].Bytes, g.Tips[to].Snapshot, g.Certificates[to])
}

func TestExtend(t *testing.T) {
	g := sample()
	for n, tip := range g.Tips[1:] {
		next, err := g.Tips[n].Extend(tip.Bytes, tip.Payload())
		if err != nil || next.Checkpoint != tip.Checkpoint || next.Roster.ID() != tip.Roster.ID() {
			t.Fatalf("statement %d: %v", tip.Number, err)
		}
	}
	for _, c := range []struct {
		number uint64
		change func(*cosign.Statement)
		want   string
	}{
		{11, func(s *cosign.Statement) { s.History[0]++ }, ledger.ErrFork.Error()},
		{11, func(s *cosign.Statement) { s.Number++ }, ledger.ErrFork.Error()},
		{11, func(s *cosign.Statement) { s.Origin += "x" }, ledger.ErrFork.Error()},
		{11, func(s *cosign.Statement) { s.Snapshot[0]++ }, ledger.ErrHiddenChange.Error()},
		{11, func(s *cosign.Statement) { s.Batch.Root[0]++ }, "payload"},
		{23, func(s *cosign.Statement) { s.Roster = g.Tips[0].Roster.ID() }, cosign.ErrOtherRoster.Error()},
		{22, func(s *cosign.Statement) { s.Handover.Approvals = g.Tips[41].Statement.Handover.Approvals }, "not approved"},
	} {
		s := testnet.Must(cosign.ParseStatement(g.Tips[c.number].Bytes))
		c.change(s)
		if _, err := g.Tips[c.number-1].Extend(s.Bytes(), g.Tips[c.number].Payload()); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestPublishAndRead(t *testing.T) {
	g := sample()
	m, l := published(t, 60)
	if l.SnapshotAt(57) != g.Tips[57].Snapshot || l.SnapshotAt(56) != nil {
		t.Error("it does not keep exactly the recent snapshots")
	}
	m.Crash(nil)
	l = open(t, m)
	expect(t, l, 60, 0)
	for generation, handover := range map[uint64]uint64{1: 0, 2: 22, 3: 41} {
		data, err := l.Roster(generation)
		if n, _ := l.Handover(generation); err != nil || n != handover || !bytes.Equal(data, g.Tips[handover].Roster.Bytes()) {
			t.Errorf("generation %d: installed by %d, error %v", generation, n, err)
		}
	}
	if s := g.Tips[11].Statement; cosign.DigestOf(l.Find(11, s.Batch)) != s.Batch || l.Find(12, s.Batch) != nil {
		t.Error("Find is wrong")
	}
	for _, n := range []uint64{0, 61, math.MaxUint64} {
		if _, err := l.CertificateAt(n); !errors.Is(err, ledger.ErrUnpublished) {
			t.Errorf("certificate %d: %v", n, err)
		}
	}
}

func TestPublishRefuses(t *testing.T) {
	g := sample()
	_, l := published(t, 20)
	for what, err := range map[string]error{
		"a gap":                     l.Publish(g.Tips[22:23], g.Certificates[22]),
		"another's certificate":     l.Publish(g.Tips[21:22], g.Certificates[22]),
		"an uncertified handover":   l.Publish(g.Tips[21:24], g.Certificates[23]),
		"no statement":              l.Publish(nil, g.Certificates[3]),
		"a jump to another's state": l.Jump(g.Tips[20].Frontier, g.Tips[21].Bytes, g.Tips[1].Snapshot, g.Certificates[21]),
	} {
		if err == nil {
			t.Errorf("it took %s", what)
		}
	}
	expect(t, l, 20, 0)
}

func TestPublishingIsOneWriteAndSyncingOneSync(t *testing.T) {
	m, l := published(t, 3)
	changed, before := l.Changed(), m.Counts()
	check(t, sample().Publish(l, 4))
	<-changed
	if c := m.Counts(); c.Writes != before.Writes+1 || c.Syncs != before.Syncs || c.Reads != before.Reads {
		t.Errorf("from %+v to %+v", before, c)
	}
	check(t, errors.Join(l.Sync(), l.Sync()))
	if c := m.Counts(); c.Syncs != before.Syncs+1 {
		t.Errorf("from %+v to %+v", before, c)
	}
}

func TestHolesOutlastARestartAndAreFilled(t *testing.T) {
	g := sample()
	m, l := published(t, 3)
	check(t, errors.Join(l.Publish(g.Tips[2:8], g.Certificates[7]), jump(l, 50), g.Publish(l, 55), l.Sync()))
	m.Crash(nil)
	l = open(t, m)
	for _, n := range []uint64{50, 54} {
		if _, err := l.ProveTree(55, n); err != nil {
			t.Errorf("no proof from %d, which is after the hole: %v", n, err)
		}
	}
	if _, err := l.Statement(30); !errors.Is(err, ledger.ErrMissing) {
		t.Error(err)
	}
	fillHoles(t, l)
	check(t, l.Sync())
	m.Crash(nil)
	expect(t, open(t, m), 55, 0)
}

func TestPinnedRoster(t *testing.T) {
	g := sample()
	for _, head := range []uint64{22, 30, 60} {
		m, _ := published(t, head)
		l, err := ledger.Open(m, g.Tips[22].Roster, small)
		check(t, err)
		check(t, g.Publish(l, 60))
		expect(t, l, 60, 0)
	}
	for _, head := range []uint64{0, 3, 20} {
		m, _ := published(t, head)
		for _, other := range []*cosign.Roster{testnet.New(5, 4).Roster, g.Tips[22].Roster} {
			if _, err := ledger.Open(m, other, small); err == nil || !strings.Contains(err.Error(), "another roster") {
				t.Errorf("at %d, generation %d: %v", head, other.Generation, err)
			}
		}
	}
}

func TestReadersOnARealDisk(t *testing.T) {
	folder := testnet.Must(disk.OpenFolder(t.TempDir()))
	defer folder.Close()
	l := open(t, folder)
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for n := uint64(0); n < 60; {
				changed := l.Changed()
				if l.Head().Number == n {
					<-changed
				}
				n = l.Head().Number
				if incomplete, err := sample().Check(l); incomplete > 0 || err != nil {
					t.Errorf("%d incomplete, error %v", incomplete, err)
				}
			}
		})
	}
	for n := range uint64(61) {
		check(t, errors.Join(sample().Publish(l, n), l.Sync()))
	}
	readers.Wait()
	check(t, l.Close())
	l = open(t, folder)
	expect(t, l, 60, 0)
	check(t, l.Close())
}
