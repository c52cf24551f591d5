package hosts

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

const (
	exampleList = `{"hosts": [{"name": "a", "site": "eu", "role": "authority"}, {"name": "b", "site": "eu", "role": "witness"},
		{"name": "c", "address": "127.0.0.9", "site": "us", "role": "witness"}], "round_trips": [{"between": ["eu", "us"], "ms": 80}]}`
	exampleFaults = `{"faults": [{"do": "cut", "sites": ["eu"], "one_way": true, "from_unix": 1002.5, "until_unix": 1004},
		{"do": "kill", "hosts": ["c"], "witnesses": [0], "from_unix": 990}]}`
)

func example(t testing.TB) *Layout {
	s, err1 := scenario.Parse([]byte(`{"witnesses": 4, "duration_s": 600}`))
	list, err2 := parseList([]byte(exampleList))
	if err1 != nil || err2 != nil {
		t.Fatal(err1, err2)
	}
	dir := t.TempDir()
	if err := LayOut(dir, s, list, snapshot.Empty()); err != nil {
		t.Fatal(err)
	}
	l, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// record writes ten minutes of host b's records, with a power cut in the middle of a line.
func record(t testing.TB, l *Layout) (Share, *history.History) {
	share, h := Share{Host: "b", Data: t.TempDir(), Records: t.TempDir()}, new(history.History)
	if err := l.Prepare(share, true); err != nil {
		t.Fatal(err)
	}
	for _, node := range []int{0, 2} {
		dir := filepath.Join(share.Records, l.name(node))
		audit, _ := openLines(filepath.Join(dir, auditFile))
		costs, _ := openLines(filepath.Join(dir, costsFile))
		for n := range 600 {
			statement := fmt.Append(nil, "statement ", n)
			h.Entries = append(h.Entries, history.Entry{Statement: statement})
			fmt.Fprintln(audit, n+1, 1_800_000_000_000+n*1003, cosign.LeafHash(statement), cosign.Hash(sha256.Sum256(statement)))
			if n == 300 {
				audit.WriteString("302 18000\x00\x00\x00")
				audit.Close()
				audit, _ = openLines(audit.Name())
			}
			if n%5 == 0 {
				appendSample(costs, sample{At: 1_800_000_000_000 + int64(n*1003), CPU: int64(9000 + n*n%997), Sent: int64(8000 + n*n%991), PSS: 9000})
			}
		}
		audit.Close()
		costs.Close()
	}
	return share, h
}

func TestPackAndMerge(t *testing.T) {
	l := example(t)
	share, h := record(t, l)
	file, err := l.Pack(share)
	if err != nil || len(file) > 50<<10 {
		t.Fatalf("ten minutes took %d bytes: %v", len(file), err)
	}
	t.Logf("ten minutes of two witnesses take %d bytes", len(file))
	p, err := parsePack(file)
	if err != nil || p.Damaged != 2 || len(p.Samples[2]) != 120 {
		t.Fatalf("%v; %+v", err, p)
	}
	h.Entries = h.Entries[:599] // the last statement was never published
	if err := l.addReleases(h, []*pack{p, p}); err != nil || len(h.Releases) != 600 {
		t.Fatalf("%d rounds: %v", len(h.Releases), err)
	}
	for i, r := range h.Releases {
		whole := r.Statement == cosign.LeafHash(fmt.Append(nil, "statement ", i))
		if whole != (i < 599) || r.Statement == (cosign.Hash{}) || r.Witnesses.Count() != 2 || !r.Witnesses.Has(2) {
			t.Fatalf("round %d came back as %+v", i+1, r)
		}
	}
}

func TestFirstRecordIsGivenOnce(t *testing.T) {
	l := example(t)
	share, _ := record(t, l)
	os.RemoveAll(share.Data)
	if err := l.Prepare(share, true); err == nil || !strings.Contains(err.Error(), "has run before") {
		t.Errorf("a witness that lost its disk got a first record again: %v", err)
	}
}

func TestFaultLog(t *testing.T) {
	l := example(t)
	strikes, err := l.parseFaults([]byte(exampleFaults), time.Unix(1000, 0))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, s := range strikes {
		got = append(got, fmt.Sprint(s.Fault.Do, " ", s.From, " ", min(s.Until, time.Hour), " ", s.Victims))
	}
	if want := []string{"kill -10s 1h0m0s [0 1 3]", "cut 2.5s 4s [0 2]", "cut 2.5s 4s [4 5 6]"}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	for old, c := range map[string][2]string{
		`"c"`: {`"d"`, "faults[1].hosts:"}, `"kill"`: {`"zap"`, "faults[1].do:"}, "990": {"990000000", "faults[1].from_unix:"},
	} {
		if _, err := l.parseFaults([]byte(strings.Replace(exampleFaults, old, c[0], 1)), time.Unix(1000, 0)); err == nil || !strings.HasPrefix(err.Error(), c[1]) {
			t.Errorf("got %v, want %s", err, c[1])
		}
	}
}

// FuzzFiles gives the same bytes to the parser of each file that a run is merged from.
func FuzzFiles(f *testing.F) {
	l := example(f)
	share, _ := record(f, l)
	file, _ := l.Pack(share)
	for _, seed := range []string{exampleList, exampleFaults, string(file), `{"version": 1, "duration_s": 5, "leaders": [{"node": 4}]}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if list, err := parseList(data); err == nil {
			list.world(list.deal(l.Scenario))
		}
		if strikes, err := l.parseFaults(data, time.Unix(1000, 0)); err == nil {
			scenario.Ticks(l.Scenario, l.list.world(l.places), strikes, func(time.Duration) int { return 4 })
		}
		if p, err := parsePack(data); err == nil {
			l.addReleases(new(history.History), []*pack{p})
		}
		l.parseMeasurement(data)
	})
}

// A client that starts late is served the first statements without their certificates.
func TestRootsNeedNoCertificate(t *testing.T) {
	l := example(t)
	log := testlog.New(testnet.New(4, 3))
	log.Grow(3)
	h := new(history.History)
	for n := range uint64(3) {
		h.Entries = append(h.Entries, history.Entry{Statement: testnet.Must(log.Ledger.Statement(n + 1))})
	}
	leaf, root := cosign.LeafHash(h.Entries[1].Statement), testnet.Must(log.Ledger.RootAt(2))
	p := &pack{Rounds: []round{{Number: 2, Statement: leaf[:hashPrefix], Root: root[:hashPrefix], Witnesses: []int{0}}}}
	if err := l.addReleases(h, []*pack{p}); err != nil || h.Releases[0].Root != root {
		t.Errorf("got %+v, %v; want the root %v", h.Releases, err, root)
	}
}
