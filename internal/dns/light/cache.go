package light

import (
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A Cache answers from all the proofs that it has been given, as the snapshot of the last one would. A proof that one name is
// absent also shows that of its neighbours, so a cache soon denies names that nobody has asked for. The zero value is empty.
type Cache struct {
	shown snapshot.Gathering
	apex  snapshot.Name   // as last found; only a hint
	spans []snapshot.Name // owners that have been seen in the chain, in canonical order; only hints
	Hints Hints           // outlast the proofs
}

// spanSize is about what a name takes in [Cache.spans].
const spanSize = 64

// Size returns about how many bytes c takes.
func (c *Cache) Size() int { return c.shown.Size() + len(c.spans)*spanSize }

// Empty drops the proofs.
func (c *Cache) Empty() {
	c.shown = snapshot.Gathering{}
	c.apex = ""
	c.spans = nil
}

// Add takes in a proof. One that shows a malformed record empties c instead.
func (c *Cache) Add(proof *snapshot.Partial) {
	for name := range proof.Names() {
		if _, err := (proven{proof}).lookup(name); err != nil {
			c.Empty()
			return
		}
	}
	c.shown.Add(proof)
	if c.apex == "" || viewFor(c, c.apex).apex != c.apex {
		c.apex, _ = Apex(proof)
	}
	if c.apex == "" {
		return
	}
	z := viewFor(c, c.apex)
	if z.denier == nil {
		return
	}
	for name := range proof.Names() {
		z.err = nil
		span, ok := z.denier.Span(name, z.lookup(name))
		if ok && z.mayOwnSpan(name) && z.err == nil {
			c.noteSpan(span)
		}
	}
}

// noteSpan adds the owner of a span, and drops the next owners while the span covers them.
func (c *Cache) noteSpan(span zone.Span) {
	i, found := slices.BinarySearchFunc(c.spans, span.From, zone.Compare)
	if !found {
		c.spans = slices.Insert(c.spans, i, span.From)
	}
	for len(c.spans) > 1 {
		next := (i + 1) % len(c.spans)
		if !span.Covers(c.spans[next]) {
			return
		}
		c.spans = slices.Delete(c.spans, next, next+1)
		i = min(i, len(c.spans)-1)
	}
}

// Reply fails with [ErrIncomplete] unless the proofs decide the answer. Calls may run together, but not with [Cache.Add].
func (c *Cache) Reply(name snapshot.Name, rrtype uint16) (*Reply, error) {
	return viewFor(c, name).reply(name, rrtype)
}

func (c *Cache) lookup(name snapshot.Name) ([]snapshot.Record, error) {
	records, shown := c.shown.Lookup(name)
	if !shown {
		return nil, ErrIncomplete
	}
	return records, nil
}

func (c *Cache) showsBelow(name snapshot.Name) (bool, error) {
	hint := c.Hints.Below(name)
	if hint == "" {
		return false, nil
	}
	records, err := c.lookup(hint)
	return zone.Exists(records), err
}

func (c *Cache) covering(z *view, owner snapshot.Name) (snapshot.Name, error) {
	if len(c.spans) == 0 {
		return "", ErrIncomplete
	}
	from := before(c.spans, owner)
	if !z.showsSpanOver(from, owner) {
		return "", ErrIncomplete
	}
	return from, nil
}
