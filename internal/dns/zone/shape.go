package zone

import (
	"fmt"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A Shape knows what a snapshot's trie cannot tell: which names have others below them. It is immutable, and nil is that of no zone.
type Shape struct {
	view
	parents   *tally // the names below the apex: the names with records below each
	empties   *tally // those of them that have no records themselves
	wildcards *tally // the names P: the names with records at or below *.P
	targets   *tally // the names at or below the apex: the CNAME records that lead to each
	redirects *tally // the same, for DNAME records
	overCuts  *tally // the names below the apex: the names below each that have NS or DNAME records
}

// Next returns the shape of s, whose records must be well-formed and lie under one SOA record. The cost follows the difference.
func (old *Shape) Next(s *snapshot.Snapshot) *Shape {
	z := &Shape{view: viewOf(s)}
	if old == nil || old.apex != z.apex {
		old = &Shape{view: view{snapshot: snapshot.Empty()}}
	}
	parents, wildcards, targets, redirects := adder{sum: old.parents}, adder{sum: old.wildcards}, adder{sum: old.targets}, adder{sum: old.redirects}
	overCuts := adder{sum: old.overCuts}
	var touched adder // the names that may have become empty non-terminals, or ceased to be
	for d := range snapshot.Differences(old.snapshot, s) {
		targets.add(z.targetsIn(d, dns.TypeCNAME))
		redirects.add(z.targetsIn(d, dns.TypeDNAME))
		if change := oneIf(hidesBelow(d.New)) - oneIf(hidesBelow(d.Old)); change != 0 {
			for above := range z.above(d.Name) {
				overCuts.add([]counted{{nameKey(above), change}})
			}
		}
		sign := oneIf(Exists(d.New)) - oneIf(Exists(d.Old))
		for name := d.Name; sign != 0 && len(name) > len(z.apex); name = name.Parent() {
			if name != d.Name {
				parents.add([]counted{{nameKey(name), sign}})
			}
			if name != d.Name || old.HasBelow(name) {
				touched.add([]counted{{nameKey(name), 1}})
			}
			if name == WildcardAt(name.Parent()) {
				wildcards.add([]counted{{nameKey(name.Parent()), sign}})
			}
		}
	}
	z.parents, z.wildcards, z.targets, z.redirects = parents.result(), wildcards.result(), targets.result(), redirects.result()
	empties := adder{sum: old.empties}
	for key := range touched.result().from("") {
		empty := z.parents.count(key) > 0 && !Exists(s.Lookup(nameAt(key)))
		if change := oneIf(empty) - old.empties.count(key); change != 0 {
			empties.add([]counted{{key, change}})
		}
	}
	z.empties, z.overCuts = empties.result(), overCuts.result()
	return z
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// targetsIn returns the terms of a name's aliases of one type. A DNAME record that leads above the zone leads into it.
func (z *Shape) targetsIn(d snapshot.Difference, rrtype uint16) (terms []counted) {
	for i, records := range [2][]snapshot.Record{d.Old, d.New} {
		for _, r := range records {
			if r.Type != rrtype {
				continue
			}
			target := snapshot.Name(canonical(r))
			if rrtype == dns.TypeDNAME && z.apex.Within(target) {
				target = z.apex
			}
			if target.Within(z.apex) {
				terms = append(terms, counted{nameKey(target), 2*i - 1})
			}
		}
	}
	return terms
}

// WildcardAt returns the wildcard that stands for the absent names below a name.
func WildcardAt(name snapshot.Name) snapshot.Name { return "\x01*" + name }

// HasBelow reports whether a name below the apex has one with records below it.
func (z *Shape) HasBelow(name snapshot.Name) bool { return z.parents.count(nameKey(name)) > 0 }

// Unbound's copy of a zone has no node for an empty non-terminal, and it follows an alias without looking
// for a cut. The rest of this file finds where that matters. See journal/what-unbound-may-cache.md.

// MisleadsUnbound returns an error if Unbound could give a wrong answer from a copy of the zone.
func (z *Shape) MisleadsUnbound() error {
	for key := range z.targets.from("") {
		name := nameAt(key)
		if n := z.lookup(name); len(n.records) > 0 && (n.hidden || name != z.apex && has(n.records, dns.TypeNS)) {
			return fmt.Errorf("an alias leads to %v, for which the zone does not answer", name)
		}
	}
	for key := range z.redirects.from("") {
		if name := nameAt(key); name == z.apex || z.HasBelow(name) {
			return fmt.Errorf("a DNAME record leads to the names below %v, which may be glue", name)
		}
	}
	for key := range z.overCuts.from("") {
		if name := nameAt(key); hidesBelow(z.snapshot.Lookup(name)) { // Unbound goes by the lowest
			return fmt.Errorf("%v hides another delegation or DNAME record", name)
		}
	}
	if z.wildcards == nil {
		return nil
	}
	for name := range z.emptyNonTerminals {
		if z.wildcards.count(nameKey(name.Parent())) > 0 {
			return fmt.Errorf("%v has no records of its own, and is a wildcard or stands beside one", name)
		}
	}
	return nil
}

// FailsUnbound returns an error if Unbound could not prove some denials from a copy of the zone. v is of the same snapshot.
func (z *Shape) FailsUnbound(v *Verified) error {
	if !SealsOf(z.snapshot).DNSSEC {
		return nil
	}
	for name := range z.emptyNonTerminals {
		return fmt.Errorf("%v has names below it, and no records of its own", name)
	}
	for key := range v.tables[spareOwners].from("") {
		return fmt.Errorf("%v has a spare NSEC or NSEC3 record", nameAt(key))
	}
	return nil
}

// emptyNonTerminals yields those that no cut hides.
func (z *Shape) emptyNonTerminals(yield func(snapshot.Name) bool) {
	for key := range z.empties.from("") {
		if name := nameAt(key); !z.lookup(name).hidden && !yield(name) {
			return
		}
	}
}
