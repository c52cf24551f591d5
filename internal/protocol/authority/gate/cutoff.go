package gate

import (
	"fmt"
	"iter"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// This file is the delegations that a change cuts off without touching them.

// checkHidden refuses new cuts that hide as many delegations as may not be removed, alone or with those that are hidden already.
// The zone itself says how many those are, so a cut that is removed gives its share back.
func (p Policy) checkHidden(old, next *snapshot.Snapshot, lost *losses, q *inquiry) error {
	if len(lost.cuts) == 0 || old.Delegations() == 0 {
		return nil
	}
	index, err := q.of(next)
	if err != nil {
		return err
	}
	lost.dropEmptyCuts(index)
	apex, limit := zone.FindApex(old), p.allowance(float64(old.Delegations()))
	cuts, newly := slices.Compact(slices.Sorted(slices.Values(lost.cuts))), 0
	isCut := func(n snapshot.Name) bool { return hides(n, next.Lookup(n), apex) }
	isNew := func(n snapshot.Name) bool { _, found := slices.BinarySearch(cuts, n); return found && isCut(n) }
	for _, cut := range cuts {
		if isBelow(cut, apex, isNew) {
			continue
		}
		for name := range index.Below(cut) {
			if err := q.reads(); err != nil {
				return err
			} else if isDelegated(old, apex, name) && isCut(cut) {
				newly++
			}
		}
	}
	if newly > 0 && newly+min(lost.removed, limit) > limit {
		return fmt.Errorf("the change removes %d of the %d delegations, and new NS or DNAME records would hide %d below them, but the limit is %d: leave those records out"+orForce, lost.removed, old.Delegations(), newly, limit)
	}
	lost.tied = lost.tied || newly > 0
	if newly <= freeRemovals {
		return nil
	}
	hidden := 0
	for parent, count := range index.Parents() {
		if err := q.reads(); err != nil {
			return err
		} else if isCut(parent) || isBelow(parent, apex, isCut) {
			hidden += count
		}
	}
	if hidden > limit {
		return fmt.Errorf("new NS or DNAME records would hide %d delegations below them, which makes %d hidden ones, and the limit is %d: leave those records out"+orForce, newly, hidden, limit)
	}
	return nil
}

// checkServed refuses to take the last address from the servers of many delegations, wherever in the zone those servers are.
// It goes from each name that leads to fewer addresses than it did, to the delegations that rely on that name.
func (p Policy) checkServed(old, next *snapshot.Snapshot, lost losses, q *inquiry) error {
	if !lost.mayStrand(old, next, next) {
		return nil
	}
	apex, limit := zone.FindApex(old), p.allowance(float64(old.Delegations()))
	if q.mostStranded != nil && *q.mostStranded <= limit {
		return nil
	}
	index, err := q.of(next)
	if err != nil {
		return err
	}
	before, after := finder{old, apex, map[lookup]bool{}}, finder{next, apex, map[lookup]bool{}}
	onlyMoves := lost.bared == 0 && lost.removed == 0
	loses := func(was, is []snapshot.Record, fewest, most int) bool { // with some such number of detours
		for detours := fewest; detours <= most; detours++ {
			if !after.findsOne(is, detours) && before.findsOne(was, detours) {
				return true
			}
		}
		return false
	}
	count, seen := 0, map[snapshot.Name]bool{}
	for names := slices.Concat(lost.bare, lost.moved.withoutGlue(next), lost.gone); len(names) > 0; names = names[1:] {
		name := names[0]
		if seen[name] {
			continue
		}
		seen[name] = true
		was, is := old.Lookup(name), next.Lookup(name)
		chose := onlyMoves && has(snapshot.Difference{Old: was, New: is}.Removed(), dns.TypeNS)
		if has(is, dns.TypeNS) && !chose && loses(was, is, maxDetours, maxDetours) && isDelegated(old, apex, name) {
			count++
			if count > max(limit, quickNames) {
				return fmt.Errorf("over %d delegations would lose all the glue that they need, and the limit is %d: check that the export has it, with its final dots"+orForce, count-1, limit)
			}
		}
		if below := name != apex && loses(was, is, 0, maxDetours-1); below || hasAddress(was) && !hasAddress(is) {
			for above := name.Parent(); len(above) > len(apex); above = above.Parent() {
				names = append(names, above) // its servers may be its own
			}
			matter := func(servers []snapshot.Record) bool {
				return q.reads() != nil || loses(servers, servers, 0, maxDetours)
			}
			for customer := range index.Customers(name, below, matter) {
				if err := q.reads(); err != nil {
					return err
				}
				names = append(names, customer)
			}
		}
	}
	if count > limit {
		return fmt.Errorf("%d delegations would lose all the glue that they need, and the limit is %d: check that the export has it, with its final dots"+orForce, count, limit)
	}
	if q.read > quickNames {
		q.mostStranded = &count
	}
	return nil
}

// passedBy raises [inquiry.mostStranded] by the delegations on which the changes that made next of old may bear,
// or forgets it if those are many. The index must be that of the zone after them and the change, which loses so much.
func (q *inquiry) passedBy(old, next *snapshot.Snapshot, lost losses) {
	if q.mostStranded == nil {
		return
	}
	var names []snapshot.Name
	for d := range snapshot.Differences(old, next) {
		if slices.ContainsFunc(slices.Concat(d.Removed(), d.Added()), bearsOnGlue) {
			names = append(names, d.Name)
		}
	}
	if names == nil {
		return
	}
	names = slices.Concat(names, lost.moved.withoutGlue(q.index.Zone()), lost.gone) // the index does not know the old servers of those
	if count, areFew := countReliant(q.index, names, old, next, q.index.Zone()); areFew {
		q.mostStranded = new(*q.mostStranded + count)
	} else {
		q.mostStranded = nil
	}
}

// countReliant counts some names and all that may rely on them, in any of some zones that differ in little else.
func countReliant(index *zone.Dependents, names []snapshot.Name, zones ...*snapshot.Snapshot) (count int, areFew bool) {
	apex, seen := zone.FindApex(zones[0]), map[snapshot.Name]bool{}
	all := func([]snapshot.Record) bool { return true }
	for i := 0; i < len(names); i++ {
		name := names[i]
		if name == apex || len(names) > quickNames {
			return 0, false
		}
		if seen[name] {
			continue
		}
		seen[name] = true
		for above := name.Parent(); len(above) > len(apex); above = above.Parent() {
			if slices.ContainsFunc(zones, func(s *snapshot.Snapshot) bool { return has(s.Lookup(above), dns.TypeNS) }) {
				names = append(names, above) // its servers may be its own
			}
		}
		for _, others := range []iter.Seq[snapshot.Name]{index.Below(name), index.Customers(name, true, all)} {
			for other := range others {
				if len(names) > quickNames {
					return 0, false
				}
				names = append(names, other)
			}
		}
	}
	return len(seen), true
}

// bearsOnGlue reports whether [Policy.checkServed] reads records of that type.
func bearsOnGlue(r snapshot.Record) bool {
	return r.Type == dns.TypeNS || r.Type == dns.TypeDNAME || r.Type == dns.TypeA || r.Type == dns.TypeAAAA
}

// hides reports whether a name's records hide the names below it.
func hides(name snapshot.Name, records []snapshot.Record, apex snapshot.Name) bool {
	return name != apex && has(records, dns.TypeNS) || has(records, dns.TypeDNAME)
}

// isBelow reports whether one of a name's ancestors within the zone is a cut.
func isBelow(name, apex snapshot.Name, isCut func(snapshot.Name) bool) bool {
	for len(name) > max(len(apex), 1) {
		name = name.Parent()
		if isCut(name) {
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
			f.found[key] = f.finds(zone.ServerOf(r), detours)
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
	if l.bared > 0 || l.removed > 0 || l.moved.count == 0 {
		return l.bared > 0 || l.removed > 0
	}
	apex := zone.FindApex(old)
	before, after := finder{old, apex, map[lookup]bool{}}, finder{s, apex, map[lookup]bool{}}
	return slices.ContainsFunc(l.moved.withoutGlue(s), func(name snapshot.Name) bool {
		return !after.findsOne(next.Lookup(name), maxDetours-1) && before.findsOne(old.Lookup(name), maxDetours-1)
	})
}
