package zone

import "halden.example/halden/snapshot"

// A Shape knows what a snapshot's trie cannot tell: which names have others below them. It is immutable, and nil is that of no zone.
type Shape struct {
	view
	parents *tally // the names below the apex: the names with records below each
}

// Next returns the shape of s, whose records must be well-formed and lie under one SOA record. The cost follows the difference.
func (old *Shape) Next(s *snapshot.Snapshot) *Shape {
	next, _ := old.Begin(snapshot.NewPass(snapshot.Empty(), s))() // only another reader could fail
	return next
}

// Begin is [Shape.Next] for the new snapshot of a pass. That need not be sound until the result is asked for.
func (old *Shape) Begin(pass *snapshot.Pass) func() (*Shape, error) {
	apex := FindApex(pass.New)
	if old == nil || old.apex != apex {
		old = &Shape{view: view{snapshot: snapshot.Empty()}}
	}
	sum := beginSum(pass.From(old.snapshot), old.parents, func(terms []counted, d snapshot.Difference) []counted {
		sign := oneIf(Exists(d.New)) - oneIf(Exists(d.Old))
		for name := d.Name.Parent(); sign != 0 && len(name) > max(len(apex), 1); name = name.Parent() {
			terms = append(terms, counted{nameKey(name), sign})
		}
		return terms
	})
	return func() (*Shape, error) {
		parents, err := sum()
		if err != nil {
			return nil, err
		}
		return &Shape{viewOf(pass.New), parents}, nil
	}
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
