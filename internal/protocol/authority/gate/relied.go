package gate

import (
	"iter"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// The rules of cutoff.go are applied again whenever other changes have passed a batch, the last time while all others wait.
// Few of its names bear on any delegation but their own. The rest are dropped from its losses, and recalled if a passing change comes to rely on one.

// dropEmptyCuts drops those that hide no delegation in the zone of the index.
func (l *losses) dropEmptyCuts(index *zone.Dependents) {
	l.cuts = slices.DeleteFunc(l.cuts, func(cut snapshot.Name) bool { return isEmpty(index.Below(cut)) })
}

// dropUnused drops the names at or below which no delegation in the zone of the index has a server.
func (l *losses) dropUnused(index *zone.Dependents, apex snapshot.Name) {
	isCut := func(name snapshot.Name) bool { return name != apex && has(index.Zone().Lookup(name), dns.TypeNS) }
	all := func([]snapshot.Record) bool { return true }
	isUnused := func(name snapshot.Name) bool {
		mayServeItsOwn := isCut(name) || isBelow(name, apex, isCut) // the index does not list those
		return !mayServeItsOwn && isEmpty(index.Customers(name, true, all))
	}
	l.bare = slices.DeleteFunc(l.bare, isUnused)
	l.gone = slices.DeleteFunc(l.gone, isUnused)
}

func isEmpty(names iter.Seq[snapshot.Name]) bool {
	for range names {
		return false
	}
	return true
}

// recall lists again those that a name relies on, after a passing change has edited it. old has that change, and next has the batch too.
func (l *losses) recall(name, apex snapshot.Name, old, next *snapshot.Snapshot) {
	servers := serversOf(next, name)
	if servers == nil {
		return
	}
	lossesAt := func(name snapshot.Name) (at losses) {
		at.count(snapshot.Difference{Name: name, Old: old.Lookup(name), New: next.Lookup(name)}, apex)
		return at
	}
	for above := name; len(above) > max(len(apex), 1); {
		above = above.Parent()
		l.cuts = append(l.cuts, lossesAt(above).cuts...)
	}
	for _, server := range servers {
		for ; server.Within(apex) && len(server) > max(len(apex), 1); server = server.Parent() {
			at := lossesAt(server)
			l.bare = append(l.bare, at.bare...)
			l.gone = append(l.gone, at.gone...)
		}
	}
}
