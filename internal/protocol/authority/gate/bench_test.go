package gate

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// Each change moves one of 50,000 delegations, of which a few are far busier than the rest.
func BenchmarkSmallChanges(b *testing.B) {
	const names = 50_000
	text := fmt.Sprintf("$ORIGIN test.\n@ 60 SOA a.example. b.example. 1 1 1 1 1\n@ 60 NS a.example.\n$GENERATE 0-%d n$ 60 NS a.example.\n", names)
	g := newBench(testnet.Must(zone.Load(strings.NewReader(text), "test")))
	busy := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 50, names)
	changes := make([][]byte, b.N)
	for i := range changes {
		edits := fmt.Sprintf("replace n%d.test. 60 NS ns%d.example.\nadvance test.\n", busy.Uint64(), i)
		changes[i] = snapshot.AppendChange(nil, snapshot.Change{Edits: testnet.Must(zone.ParseEdits(strings.NewReader(edits)))})
	}
	b.ReportAllocs()
	b.ResetTimer()
	for i, data := range changes {
		g.offer(fmt.Sprint(i), data)
	}
	if g.backlog.Count != b.N {
		b.Fatalf("%d of %d changes were taken", g.backlog.Count, b.N)
	}
}

// F1484
func TestOneWakeJudgesOnlySoManyShortChanges(t *testing.T) {
	g := newBench(testnet.Must(zone.Load(strings.NewReader("test. 60 SOA a. b. 1 1 1 1 1\n"), "test")))
	for i := range 1000 {
		edits := testnet.Must(zone.ParseEdits(strings.NewReader(fmt.Sprintf("add n%d.test. A 192.0.2.1\n", i))))
		g.Offer(changeOf(snapshot.AppendChange(nil, snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(i)), Edits: edits})))
	}
	if again := g.Wake(); !again || g.backlog.Count > 300 {
		t.Errorf("it took %d changes in one wake, and wants another: %v", g.backlog.Count, again)
	}
}
