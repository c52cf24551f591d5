package client

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

const (
	// coverTries is how often [Client.Cover] begins.
	coverTries = 5
	// Over more statements than this, it begins again instead of reading their changes.
	maxCoverSpan = 60
)

// Cover returns the records of the name that speaks for an answer's name in DNS, or
// nil if there is none. That is the highest delegation or DNAME above it: "nl." for
// "www.example.nl." in the root zone. Failing that, for a name without records, it
// is the nearest wildcard. (DNS ignores the wildcard if a name in between has
// descendants, which no proof can show.)
//
// It makes up to two lookups for each label. If the zone changes meanwhile, it replaces *a
// with a later answer, so that both are true of the statement a.Head. Read a afterwards.
func (c *Client) Cover(ctx context.Context, a *Answer) (*Answer, error) {
	for range coverTries {
		cover, above, err := c.findCover(ctx, a)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(above, func(b *Answer) bool { return b.Head.Statement.Snapshot != a.Head.Statement.Snapshot }) {
			return cover, nil
		}
		// Asking until all the heads agree could take for ever: a cache keeps each lookup for its own second.
		later, err := c.lookup(ctx, a.Name)
		if err != nil {
			return nil, err
		}
		holds := later.role() == a.role() && later.Head.Number-above[0].Head.Number <= maxCoverSpan
		if *a = *later; holds {
			holds, err = c.coverHolds(ctx, cover, above, a.Head.Number)
		}
		if err != nil {
			return nil, err
		}
		if holds {
			return cover, nil
		}
	}
	return nil, fmt.Errorf("the names above %v changed during each of %d tries to look them up: try again, or ask a replica and not a cache", a.Name, coverTries)
}

// findCover also returns all the answers that it went by, the oldest first. Each has a head of its own.
func (c *Client) findCover(ctx context.Context, a *Answer) (cover *Answer, above []*Answer, err error) {
	var cut, wildcard *Answer
	for absent := a.role().absent; !a.role().apex && a.Name != a.Name.Parent(); {
		if a, err = c.lookup(ctx, a.Name.Parent()); err != nil {
			return nil, nil, err
		}
		if above = append(above, a); a.role().cut {
			cut = a
		}
		if absent && cut == nil && wildcard == nil {
			if wildcard, err = c.lookup(ctx, "\x01*"+a.Name); err != nil {
				return nil, nil, err
			}
			if above = append(above, wildcard); wildcard.role().absent {
				wildcard = nil
			}
		}
		absent = absent && a.role().absent
	}
	if cut != nil {
		return cut, above, nil
	}
	return wildcard, above, nil
}

// A role is all that the search for a cover asks of a name.
type role struct{ absent, apex, cut bool }

func (a *Answer) role() role {
	apex := a.Has(dns.TypeSOA)
	return role{absent: len(a.Records) == 0, apex: apex, cut: a.Has(dns.TypeDNAME) || a.Has(dns.TypeNS) && !apex}
}

// coverHolds reports whether, in statement last, each name above still has its role, and the cover its records.
func (c *Client) coverHolds(ctx context.Context, cover *Answer, above []*Answer, last uint64) (bool, error) {
	edits, err := c.editsSince(ctx, above, last)
	if err != nil {
		return false, err
	}
	for _, was := range above {
		is, err := was.After(edits[was])
		if err != nil || is.role() != was.role() || was == cover && !reflect.DeepEqual(is.Records, was.Records) {
			return false, err
		}
	}
	return true, nil
}

// editsSince returns, for each answer, the edits of its name after its head and up to statement last.
func (c *Client) editsSince(ctx context.Context, answers []*Answer, last uint64) (map[*Answer][]snapshot.Edit, error) {
	edits := map[*Answer][]snapshot.Edit{}
	statements := c.Follow(answers[0].Head.Checkpoint)
	statements.Patience = 10 * time.Second
	for n := answers[0].Head.Number + 1; n <= last; n++ {
		e, err := statements.Next(ctx)
		if err != nil {
			return nil, err
		}
		changes, err := snapshot.ParseChanges(e.Changes())
		if err != nil {
			return nil, fmt.Errorf("statement %d: %w", n, err)
		}
		for _, change := range changes {
			for _, edit := range change.Edits {
				for _, a := range answers {
					if a.Name == edit.Name && a.Head.Number < n {
						edits[a] = append(edits[a], edit)
					}
				}
			}
		}
	}
	return edits, nil
}

// After returns the name's records after some edits of it, without a proof or a head.
func (a *Answer) After(edits []snapshot.Edit) (*Answer, error) {
	if len(edits) == 0 {
		return a, nil
	}
	if len(a.Records) > 0 {
		edits = slices.Insert(edits, 0, snapshot.Edit{Op: snapshot.Add, Name: a.Name, Records: a.Records})
	}
	s, err := snapshot.Empty().Apply(snapshot.AppendChange(nil, snapshot.Change{Edits: edits}))
	if err != nil {
		return nil, err
	}
	return &Answer{Name: a.Name, Records: s.Lookup(a.Name)}, nil
}
