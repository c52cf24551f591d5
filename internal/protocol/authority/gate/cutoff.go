package gate

import (
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// This file is the delegations that a change cuts off without touching them.

// checkHidden refuses new cuts that hide as many delegations as may not be removed, alone or with those that are hidden already.
// The zone itself says how many those are, so a cut that is removed gives its share back.
func (p Policy) checkHidden(old, next *snapshot.Snapshot, lost *losses, quick bool) error {
	if lost.cuts == nil {
		return nil
	}
	apex, limit := zone.FindApex(old), p.allowance(float64(old.Delegations()))
	cuts := slices.Sorted(slices.Values(lost.cuts))
	isNew := func(n snapshot.Name) bool { _, found := slices.BinarySearch(cuts, n); return found }
	newly := 0
	isNewlyHidden := func(name snapshot.Name) bool {
		is := isBelow(name, apex, isNew) && isDelegated(old, apex, name) && has(next.Lookup(name), dns.TypeNS)
		if is {
			newly++
		}
		return is
	}
	count, err := countIfMany(old, limit, len(cuts), quick, isNewlyHidden)
	if count > 0 && count+min(lost.removed, limit) > limit {
		return fmt.Errorf("the change removes %d of the %d delegations, and new NS or DNAME records would hide %d below them, but the limit is %d: leave those records out"+orForce, lost.removed, old.Delegations(), count, limit)
	}
	if newly == 0 || err != nil {
		return err
	}
	newly, lost.tied = 0, true
	count, err = countIfMany(old, limit, len(cuts), quick, func(name snapshot.Name) bool {
		return isNewlyHidden(name) || name != apex && has(next.Lookup(name), dns.TypeNS) && !isDelegated(next, apex, name)
	})
	if count > limit && newly > freeRemovals {
		return fmt.Errorf("new NS or DNAME records would hide %d delegations below them, which makes %d hidden ones, and the limit is %d: leave those records out"+orForce, newly, count, limit)
	}
	return err
}

// checkServed refuses to take the last address from the servers of many delegations, wherever in the zone those servers are.
func (p Policy) checkServed(old, next *snapshot.Snapshot, lost losses, quick bool) error {
	if !lost.mayStrand(old, next, next) {
		return nil
	}
	apex, limit := zone.FindApex(old), p.allowance(float64(old.Delegations()))
	before, after := finder{old, apex, map[lookup]bool{}}, finder{next, apex, map[lookup]bool{}}
	onlyMoves := lost.bare == nil && lost.removed == 0
	harmed := func(name snapshot.Name) bool {
		records := next.Lookup(name)
		if onlyMoves && has(snapshot.Difference{Old: old.Lookup(name), New: records}.Removed(), dns.TypeNS) {
			return false // it has chosen those servers
		}
		return has(records, dns.TypeNS) && !after.findsOne(records, maxDetours) && isDelegated(old, apex, name) && before.findsOne(old.Lookup(name), maxDetours)
	}
	count, err := countIfMany(old, limit, len(lost.bare)+len(lost.moved)+lost.removed, quick, harmed)
	if count = max(count, countAbove(lost.bare, harmed)); count > limit && err == nil {
		return fmt.Errorf("%d delegations would lose all the glue that they need, and the limit is %d: check that the export has it, with its final dots"+orForce, count, limit)
	}
	return err
}

// countAbove counts the harmed among some names and their ancestors, such as the delegations that lose their own glue.
func countAbove(names []snapshot.Name, harmed func(snapshot.Name) bool) (count int) {
	seen := map[snapshot.Name]bool{}
	for _, name := range names {
		for ; len(name) > 1 && !seen[name]; name = name.Parent() {
			if seen[name] = true; harmed(name) {
				count++
			}
		}
	}
	return count
}

const (
	// quickNames is the most that may be read while the replica waits.
	quickNames = 4000
	// However low the limit, a sample without harm ends after sampleNames, and namesPerCause for each name that could do harm.
	sampleNames, namesPerCause = 1000, 16
)

// countIfMany counts the delegations of s that are harmed, or returns 0 if they are far fewer than limit. If it must be quick, it may end in errSlow.
//
// No index says which names rely on another, and no change can afford to read them all. But they come in the order of their hashes,
// so the first are a fair sample. It stops once those should have shown 16 more than four times as many as they have:
// after 160 delegations, if none is harmed and the limit is a tenth. A count at the limit is missed less than once in a million times,
// unless it is under a 64th of the names.
func countIfMany(s *snapshot.Snapshot, limit, causes int, quick bool, harmed func(snapshot.Name) bool) (count int, err error) {
	if s.Delegations() <= limit {
		return 0, nil
	}
	read := 0
	for name := range s.Names() {
		switch {
		case read*limit > (16+4*count)*s.Len(), count == 0 && read > sampleNames+namesPerCause*causes:
			return 0, nil
		case quick && read == quickNames:
			return 0, errSlow
		case harmed(name):
			count++
		}
		read++
	}
	return count, nil
}

// hides reports whether a name's records hide the names below it.
func hides(name snapshot.Name, records []snapshot.Record, apex snapshot.Name) bool {
	return name != apex && has(records, dns.TypeNS) || has(records, dns.TypeDNAME)
}

// isBelow reports whether one of a name's ancestors within the zone is a cut.
func isBelow(name, apex snapshot.Name, isCut func(snapshot.Name) bool) bool {
	for len(name) > max(len(apex), 1) {
		if name = name.Parent(); isCut(name) {
			return true
		}
	}
	return false
}

// isDelegated reports whether the zone refers resolvers to a name's own servers.
func isDelegated(s *snapshot.Snapshot, apex, name snapshot.Name) bool {
	return name != apex && has(s.Lookup(name), dns.TypeNS) && !isBelow(name, apex, func(n snapshot.Name) bool { return hides(n, s.Lookup(n), apex) })
}

// A finder looks for the addresses of name servers as a resolver would.
type finder struct {
	zone  *snapshot.Snapshot
	apex  snapshot.Name
	found map[lookup]bool
}

type lookup struct {
	server  string // the data of an NS record
	detours int
}

// maxDetours is through how many delegations without glue an address is sought.
const maxDetours = 3

// findsOne reports whether it finds one of the servers that a name's records give.
func (f finder) findsOne(records []snapshot.Record, detours int) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool {
		if r.Type != dns.TypeNS {
			return false
		}
		key := lookup{string(r.Data), detours}
		if _, known := f.found[key]; !known {
			f.found[key] = f.finds(serverOf(r), detours)
		}
		return f.found[key]
	})
}

// finds reports whether a server is outside the zone, has an address in it, or belongs to a delegation that can be asked for one.
func (f finder) finds(server snapshot.Name, detours int) bool {
	if !server.Within(f.apex) || hasAddress(f.zone.Lookup(server)) {
		return true
	}
	for ; detours > 0 && server != f.apex; server = server.Parent() {
		if f.findsOne(f.zone.Lookup(server), detours-1) {
			return true
		}
	}
	return false
}

// mayStrand reports whether a server may have lost its address, or the delegation that gave it one.
// A delegation that has moved is as good as lost if old led to its servers, and s leads to none of those that it has in next.
func (l losses) mayStrand(old, s, next *snapshot.Snapshot) bool {
	if l.bare != nil || l.removed > 0 || l.moved == nil {
		return l.bare != nil || l.removed > 0
	}
	apex := zone.FindApex(old)
	before, after := finder{old, apex, map[lookup]bool{}}, finder{s, apex, map[lookup]bool{}}
	return slices.ContainsFunc(l.moved, func(name snapshot.Name) bool {
		return !after.findsOne(next.Lookup(name), maxDetours-1) && before.findsOne(old.Lookup(name), maxDetours-1)
	})
}
