package snapshot

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestSpreadYieldsTheDifferencesInTheirOrder(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	versions := []*Snapshot{Empty()}
	for _, count := range []int{1, 3, 20_000, 2, 300, 20_000} {
		edits := make([]Edit, count)
		for i := range edits {
			edits[i] = Edit{Op: Remove, Name: Name(fmt.Sprintf("\x05%05d\x00", r.IntN(30_000)))}
			if i%4 != 3 {
				edits[i].Op, edits[i].Records = Replace, []Record{{999, r.Uint32(), nil}}
			}
		}
		next, err := versions[len(versions)-1].Apply(encode(edits...))
		if err != nil {
			t.Fatal(err)
		}
		versions = append(versions, next)
	}
	for i, old := range versions {
		for j, next := range versions {
			want := slices.Collect(Differences(old, next))
			if got := slices.Concat(slices.Collect(Spread(old, next, slices.Collect))...); !reflect.DeepEqual(got, want) {
				t.Fatalf("from version %d to %d: %d differences, want %d", i, j, len(got), len(want))
			}
			if len(want) < 2 {
				continue
			}
			first, last := want[len(want)/2].Name, want[len(want)-1].Name
			err := CheckDifferences(old, next, func(d Difference) error {
				if d.Name == first || d.Name == last {
					return fmt.Errorf("%v", d.Name)
				}
				return nil
			})
			if err == nil || err.Error() != first.String() {
				t.Fatalf("from version %d to %d: got %v, want the error at %v", i, j, err, first)
			}
		}
	}
}
