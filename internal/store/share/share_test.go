package share_test

import (
	"fmt"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/share"
)

func roster(first, end int) *cosign.Roster {
	r := &cosign.Roster{Witnesses: make([]cosign.Witness, end-first)}
	for i := range r.Witnesses {
		r.Witnesses[i].Name = fmt.Sprint("w", first+i)
	}
	return r
}

func holders(r *cosign.Roster) (byClass [share.Classes][]string) {
	table := share.NewTable(r)
	for _, w := range r.Witnesses {
		for class, held := range table.Of(w.Name) {
			if held {
				byClass[class] = append(byClass[class], w.Name)
			}
		}
	}
	return byClass
}

func TestEachClassHasItsCopies(t *testing.T) {
	for witnesses, want := range map[int]int{1: 1, 3: 3, 4: 3, 7: 3, 60: 3, 61: 4, 2000: 100} {
		for class, names := range holders(roster(0, witnesses)) {
			if len(names) != want {
				t.Fatalf("%d of %d witnesses keep class %d", len(names), witnesses, class)
			}
		}
	}
}

func TestANewcomerDisplacesOneHolderAtMostAndKnowsItsShareBeforehand(t *testing.T) {
	before, after := holders(roster(0, 7)), holders(roster(0, 8))
	for class := range before {
		for _, name := range after[class] {
			if name != "w7" && !slices.Contains(before[class], name) {
				t.Errorf("%s must fetch class %d", name, class)
			}
		}
	}
	if *share.NewTable(roster(0, 7)).Of("w7") != *share.NewTable(roster(0, 8)).Of("w7") {
		t.Error("its share changes when it is listed")
	}
}

// F5502
func TestLiarsCannotChooseNamesThatLeaveAClassToThemAlone(t *testing.T) {
	const witnesses, class = 400, 0
	r := roster(0, witnesses)
	honest := witnesses - share.Copies(witnesses)
	best := bestOf(roster(0, honest), class)
	for i, tried := honest, 0; i < witnesses; tried++ {
		name := fmt.Sprint("liar", tried)
		if best.Of(name)[class] { // it outranks every honest name
			r.Witnesses[i].Name = name
			i++
		}
	}
	table, ranked, kept := share.NewTable(r), 0, 0
	for _, w := range r.Witnesses[:honest] {
		if table.Of(w.Name)[class] {
			ranked++
		}
		if table.KeptBy(w.Name)[class] {
			kept++
		}
	}
	if ranked != 0 || kept < share.Copies(witnesses)/2 {
		t.Errorf("%d honest witnesses rank among the holders, and %d keep the class", ranked, kept)
	}
}

// bestOf returns the table of the one witness that ranks first for a class.
func bestOf(r *cosign.Roster, class int) (best *share.Table) {
	for i := range r.Witnesses {
		own := share.NewTable(&cosign.Roster{Witnesses: r.Witnesses[i : i+1]})
		if best == nil || own[class] < best[class] {
			best = own
		}
	}
	return best
}

func TestStripesAreCompleteSubtreesWithoutGaps(t *testing.T) {
	var last uint64
	for s := range share.Stripes(1, 1<<28) {
		length := s.Last - s.First + 1
		if s.First != last+1 || length&(length-1) != 0 || s.Last%length != 0 || share.StripeOf(s.Last) != s {
			t.Fatalf("%v follows %d", s, last)
		}
		if prefix := s.Last & (s.Last - 1); prefix > 0 && share.StripeOf(prefix).Last != prefix {
			t.Fatalf("the frontier at %d needs the hash at %d, which ends no stripe", s.Last, prefix)
		}
		last = s.Last
	}
}

// A release that dealt the shares in another way would delete what the others count on it to keep.
func TestTheSharesNeverChange(t *testing.T) {
	own := share.NewTable(roster(0, 2000)).Of("w0")
	var count, sum uint64
	for s := range share.Stripes(1, 1<<28) {
		if own.Holds(s.First) {
			count, sum = count+1, sum+s.Last
		}
	}
	if got := fmt.Sprint(count, sum); got != "201 23500103168" {
		t.Errorf("the share is %s", got)
	}
}
