package snapshot_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// Names come, change and go, also back to what they were, and each snapshot is shown in one small proof.
func TestAGatheringShowsOnlyTheLastSnapshot(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 1)), snapshot.Empty()
	var names []snapshot.Name
	for i := range 100 {
		names = append(names, testnet.Must(snapshot.ParseName(fmt.Sprint("n", i))))
	}
	var g snapshot.Gathering
	beyondTheLast := 0
	for range 2000 {
		changed, asked := names[random.IntN(len(names))], names[random.IntN(len(names))]
		edit := []string{"remove %v", "replace %v TXT a", "replace %v TXT b"}[random.IntN(3)]
		s = testnet.Must(s.Apply(testlog.Changes(fmt.Sprintf(edit, changed))))
		proof := testnet.Must(snapshot.OpenPartial(s.Root(), s.ProveAll([]snapshot.Name{asked})))
		g.Add(proof)
		for _, name := range names {
			records, shown := g.Lookup(name)
			_, inTheLast := proof.Lookup(name)
			if inTheLast && !shown || shown && !slices.EqualFunc(records, s.Lookup(name), snapshot.Record.Equal) {
				t.Fatalf("%v: shown %v, with %v in place of %v", name, shown, records, s.Lookup(name))
			}
			if shown && !inTheLast {
				beyondTheLast++
			}
		}
	}
	if beyondTheLast < 2000*10 {
		t.Errorf("earlier proofs answered only %d lookups", beyondTheLast)
	}
}
