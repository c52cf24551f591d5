package gate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"pgregory.net/rapid"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

func indexed(s *snapshot.Snapshot) state {
	return state{snapshot: s, index: (*zone.Dependents)(nil).Of(s)}
}

// F2106
func TestAFewDelegationsAmongManyHostsKeepTheirServer(t *testing.T) {
	on := testzone.Edit(testzone.New(0), append(append(each(40, "add c%d.test. NS ns.test."), each(100_000, "add h%d.test. A 192.0.2.2")...), "add ns.test. A 192.0.2.1")...)
	wantForcible(t, Policy{}, on, parse("remove ns.test."), "40 delegations would lose")
}

// F2106: each cut hides a 200th of the delegations.
func TestSmallCutsAddUp(t *testing.T) {
	on := testzone.New(0)
	for i := range 200 {
		on = testzone.Edit(on, each(10, fmt.Sprintf("add d%%d.c%d.test. NS x.", i))...)
	}
	s := state{snapshot: on}
	for i := range 200 {
		refusal := ""
		if i >= 20 {
			refusal = "210 hidden ones"
		}
		wantError(t, s.take(Policy{}, parse(fmt.Sprintf("add c%d.test. NS parked.", i)), start), refusal)
	}
}

// The model reads every name. The index is moved on by each change, and never made anew.
func TestTheIndexFindsWhatReadingEveryNameFinds(t *testing.T) {
	const apex = snapshot.Name("\x04test\x00")
	strict := Policy{RemovalPercent: 0.01}
	rapid.Check(t, func(r *rapid.T) {
		name := rapid.SampledFrom(strings.Fields("a.test. b.test. c.test. d.test. n.a.test. n.b.test. n.c.test. m.n.a.test."))
		edit := rapid.Custom(func(r *rapid.T) string {
			at, server := name.Draw(r, "name"), strings.ToUpper(name.Draw(r, "server"))
			return rapid.SampledFrom([]string{
				"add " + at + " NS " + server, "replace " + at + " NS " + server, "replace " + at + " NS elsewhere.", "add " + at + " A 192.0.2.1", "remove " + at, "remove " + at + " A",
				strings.Join(each(6, "replace x%d."+at+" NS "+server), "\n"), strings.Join(each(6, "replace "+at[:1]+"%d.test. NS "+server), "\n"),
			}).Draw(r, "edit")
		})
		old, q := testzone.New(0), new(inquiry)
		for range 40 {
			next := testzone.Edit(old, rapid.SliceOfN(edit, 1, 3).Draw(r, "change")...)
			lost, _ := strict.checkNames(snapshot.NewPass(old, next))
			before, after := finder{old, apex, map[lookup]bool{}}, finder{next, apex, map[lookup]bool{}}
			stranded, newly, hidden := 0, 0, 0
			for name, is := range next.All() {
				was := old.Lookup(name)
				if name == apex || !has(is, dns.TypeNS) {
					continue
				}
				chose := lost.bare == nil && lost.removed == 0 && has(snapshot.Difference{Old: was, New: is}.Removed(), dns.TypeNS)
				if lost.mayStrand(old, next, next) && !chose && isDelegated(old, apex, name) && before.findsOne(was, maxDetours) && !after.findsOne(is, maxDetours) {
					stranded++
				}
				if !isDelegated(next, apex, name) {
					if hidden++; isDelegated(old, apex, name) {
						newly++
					}
				}
			}
			if err := strict.checkServed(old, next, lost, q); (err != nil) != (stranded > freeRemovals) || err != nil && !strings.HasPrefix(err.Error(), fmt.Sprint(stranded, " ")) {
				r.Fatalf("%d are stranded: %v", stranded, err)
			}
			if err := strict.checkHidden(old, next, &lost, q); (err != nil) != (newly > 0 && newly+lost.removed > freeRemovals) || err != nil && !strings.Contains(err.Error(), fmt.Sprint("hide ", newly, " ")) {
				r.Fatalf("%d are newly hidden, of %d: %v", newly, hidden, err)
			}
			old = next
		}
	})
}

// BenchmarkANewDelegation is one whose servers are a hoster's within the zone. The first line of each size makes the index.
func BenchmarkANewDelegation(b *testing.B) {
	for _, delegations := range []int{1000, 1_000_000} {
		var edits []string
		for i := range delegations {
			edits = append(edits, fmt.Sprintf("add d%d.test. NS a.h%d.test.\nadd d%[1]d.test. NS b.h%[2]d.test.", i, i%100))
		}
		on := testzone.Edit(testzone.New(0), append(edits, each(100, "add a.h%d.test. A 192.0.2.1\nadd b.h%[1]d.test. A 192.0.2.2")...)...)
		b.Run(fmt.Sprint(delegations, "/index"), func(b *testing.B) {
			for b.Loop() {
				indexed(on)
			}
		})
		b.Run(fmt.Sprint(delegations, "/change"), func(b *testing.B) {
			s := indexed(on)
			for i := 0; b.Loop(); i++ {
				var err error
				change := parse(fmt.Sprintf("add n%d.test. 60 NS a.h%d.test.\nadd n%[1]d.test. 60 NS b.h%[2]d.test.", i, i%100))
				if s, err = s.examine(core.Work{}, Policy{}, change, true).decide(core.Work{}, s, start); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
