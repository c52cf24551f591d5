package zone

import "halden.example/halden/snapshot"

// A Shape knows what a snapshot's trie cannot tell: which names have others below them. It is immutable, and nil is that of no zone.
type Shape struct {
	view
	parents *tally // the names below the apex: the names with records below each
}

// Next returns the shape of s, whose records must be well-formed and lie under one SOA record. The cost follows the difference.
func (old *Shape) Next(s *snapshot.Snapshot) *Shape {
	z := &Shape{view: viewOf(s)}
	if old == nil || old.apex != z.apex {
		old = &Shape{view: view{snapshot: snapshot.Empty()}}
	}
	parents := adder{sum: old.parents}
	for d := range snapshot.Differences(old.snapshot, s) {
		sign := oneIf(Exists(d.New)) - oneIf(Exists(d.Old))
		for name := d.Name.Parent(); sign != 0 && len(name) > len(z.apex); name = name.Parent() {
			parents.add([]counted{{nameKey(name), sign}})
		}
	}
	z.parents = parents.result()
	return z
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// WildcardAt returns the wildcard that stands for the absent names below a name.
func WildcardAt(name snapshot.Name) snapshot.Name { return "\x01*" + name }

// HasBelow reports whether a name below the apex has one with records below it.
func (z *Shape) HasBelow(name snapshot.Name) bool { return z.parents.count(nameKey(name)) > 0 }
