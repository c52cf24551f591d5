package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/store/share"
	"halden.example/halden/internal/testkit/prereq"
)

// The disks are only counted here. When to thin and what to keep are the ledger's own rules, and share_test.go plays those on files.
const (
	yearsDisk      = 40e9
	yearsZone      = 32 << 20
	statementBytes = 453      // of a quiet log with 2,000 witnesses
	stripeOverhead = 2 << 20  // at most: the next file of the index
	segmentBytes   = 64 << 20 // what is pruned at a time
	statementsADay = 24 * 60 * 60
)

// A countedWitness has all statements from floor on, and some stripes before.
type countedWitness struct {
	name              string
	present, previous *share.Share
	floor             uint64
	stripes           []bool // by their index in the log
	shareBytes        int64
}

type countedLog struct {
	stripes  []share.Stripe
	head     uint64
	handover uint64 // the last
}

func (g *countedLog) keep(w *countedWitness, i int) {
	if s := g.stripes[i]; !w.stripes[i] {
		w.stripes[i] = true
		w.shareBytes += int64(s.Last-s.First+1)*statementBytes + stripeOverhead*int64(s.Last-s.First+1)>>16
	}
}

func (g *countedLog) history(w *countedWitness) int64 {
	return int64(g.head+1-w.floor) * statementBytes
}

func (g *countedLog) free(w *countedWitness) int64 {
	return yearsDisk - 2*yearsZone - w.shareBytes - g.history(w)
}

// thin prunes segments for as long as the rule asks for it, and reports whether it has.
func (g *countedLog) thin(w *countedWitness) (thinned bool) {
	for g.history(w) > segmentBytes && ledger.LimitsForRoom(g.history(w), yearsZone, g.free(w)) != (ledger.Limits{}) {
		i, _ := slices.BinarySearchFunc(g.stripes, w.floor, func(s share.Stripe, n uint64) int { return int(int64(s.Last) - int64(n)) })
		w.floor += segmentBytes / statementBytes
		for ; g.stripes[i].First < w.floor; i++ {
			if n := g.stripes[i].First; w.present.Holds(n) || n <= g.handover && w.previous.Holds(n) {
				g.keep(w, i)
			}
		}
		thinned = true
	}
	return thinned
}

// fetchShare is what a witness does about the holes below its floor.
func (g *countedLog) fetchShare(w *countedWitness) {
	for i, s := range g.stripes {
		if s.First < w.floor && w.present.Holds(s.First) {
			g.keep(w, i)
		}
	}
}

func (g *countedLog) fewestCopies(all []*countedWitness) int {
	copies := make([]int, slices.IndexFunc(g.stripes, func(s share.Stripe) bool { return s.First > g.head }))
	for _, w := range all {
		for i := range copies {
			if w.stripes[i] || g.stripes[i].First >= w.floor {
				copies[i]++
			}
		}
	}
	return slices.Min(copies)
}

// Each half year a handover replaces a tenth of the witnesses, and a fortnight later a fifth lose their disks.
func TestFiveYearsOnDisksOf40GB(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, c := range []struct{ witnesses, copies, atWorst int }{{2000, 100, 50}, {10, 3, 1}} {
		t.Run(fmt.Sprint(c.witnesses), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(1, uint64(c.witnesses)))
			g := &countedLog{stripes: slices.Collect(share.Stripes(1, 6*365*statementsADay))}
			all := make([]*countedWitness, c.witnesses)
			emptyDisk := func(i int, name string) {
				all[i] = &countedWitness{name: name, present: new(share.Share), floor: g.head + 1, stripes: make([]bool, len(g.stripes))}
			}
			deal := func() {
				roster := &cosign.Roster{Witnesses: make([]cosign.Witness, len(all))}
				for i, w := range all {
					roster.Witnesses[i].Name = w.name
				}
				table := share.NewTable(roster)
				for _, w := range all {
					w.previous, w.present = w.present, table.KeptBy(w.name)
				}
				g.handover = g.head
			}
			for i := range all {
				emptyDisk(i, fmt.Sprint("w", i))
			}
			deal()

			firstThinned, leastFree, fewest := 0, int64(yearsDisk), c.witnesses
			for day := 1; day <= 5*365+1; day++ {
				g.head += statementsADay
				for _, w := range all {
					leastFree = min(leastFree, g.free(w))
					if g.thin(w) && firstThinned == 0 {
						firstThinned = day
					}
				}
				switch day % 182 {
				case 100:
					for _, i := range r.Perm(len(all))[:len(all)/10] {
						emptyDisk(i, fmt.Sprint("w", i, "-", day))
					}
					deal()
				case 114:
					for _, i := range r.Perm(len(all))[:len(all)/5] {
						old := all[i]
						emptyDisk(i, old.name)
						all[i].present, all[i].previous = old.present, old.previous
					}
				default:
					continue
				}
				fewest = min(fewest, g.fewestCopies(all))
				for _, w := range all {
					g.fetchShare(w)
				}
				if copies := g.fewestCopies(all); copies < c.copies {
					t.Fatalf("on day %d a statement is on %d witnesses", day, copies)
				}
			}
			largest := slices.MaxFunc(all, func(a, b *countedWitness) int { return int(a.shareBytes>>20 - b.shareBytes>>20) }).shareBytes
			t.Logf("thinning began on day %d; the least free was %.1f GB, and the largest share %.1f GB; the fewest copies were %d, and %d before the shares were fetched",
				firstThinned, float64(leastFree)/1e9, float64(largest)/1e9, g.fewestCopies(all), fewest)
			if leastFree < 4*yearsZone || firstThinned < 2*365 || fewest < c.atWorst || g.fewestCopies(all) < c.copies {
				t.Fail()
			}
		})
	}
}
