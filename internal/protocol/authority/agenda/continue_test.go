package agenda

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// Between a preview and its tick, changes arrive, and a batch may be chosen or named.
func TestPreviewsKeepTheOrderOfAcknowledgement(t *testing.T) {
	continued := 0
	for seed := range uint64(40) {
		random, a := rand.New(rand.NewPCG(seed, 0)), New()
		want, got := snapshot.Empty(), snapshot.Empty()
		arrive := func(most int) {
			for range random.IntN(most + 1) {
				size := []int{10, 10, 10, 10, 200, 200, 1000, 7000}[random.IntN(8)]
				c := change(fmt.Sprint(a.Taken), size, fmt.Sprint(random.IntN(60)), fmt.Sprint(random.IntN(600)))
				want = testnet.Must(want.Apply(c.Data))
				a.Apply(c)
			}
		}
		var batch []*Change
		for number := uint64(1); number < 30 || len(a.Backlog) > 0; number++ {
			busy := max(0, min(1, 30-int(number)))
			arrive(40 * busy)
			first, seen := Seqs(Queue{Changes: a.Backlog}.Inline(batch)), a.Taken
			arrive(8 * busy)
			q := Queue{Changes: a.Backlog}
			if batch == nil {
				batch = q.Batch(seen)
			}
			inline, ok := q.Continue(batch, first, seen)
			if ok {
				continued++
			} else {
				inline = q.Inline(batch)
			}
			var issued []*Change
			if random.IntN(3) == 0 {
				issued, batch = batch, nil
			}
			got = issue(t, seed, a, q, number, issued, inline, got)
		}
		if got.Root() != want.Root() {
			t.Fatalf("seed %d: another snapshot", seed)
		}
	}
	if continued == 0 {
		t.Error("no preview was continued")
	}
}
