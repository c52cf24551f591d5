package gate

import (
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// losses counts the names that one change harms. Any registrant may do each of these to its own
// names, so the rules refuse only a large share.
type losses struct {
	removed   int // they are no longer delegated
	unsecured int // they stay delegated, and lose all their DS records
	secured   int // they gain their first DS records, which makes up for as many
	undotted  int // a record comes back with the zone's name appended to the name in its data
	bared     int // they lose all their addresses

	// A batch's lists keep only the names that others rely on: see relied.go.
	bare  []snapshot.Name // those that are bared
	moved moves           // they stay delegated, lose a name server, and have none outside the zone
	gone  []snapshot.Name // they are no longer delegated
	cuts  []snapshot.Name // they begin to hide the names below them

	tied bool  // see [restsOnOthers]
	own  share // see [Policy.shareOf]
}

// areMany reports whether the replica could not wait for a rule that looks up each of the names that l lists.
func (l *losses) areMany() bool {
	return len(l.bare)+l.moved.count+len(l.gone)+len(l.cuts) > quickNames/4
}

// lookups returns how many names the rules look up at the least.
func (l *losses) lookups() int { return len(l.bare) + len(l.moved.all) + len(l.gone) + len(l.cuts) }

// levelsPerLookup prices one of those in the unit of [core.Rehashing].
const levelsPerLookup = 4

func (l *losses) count(d snapshot.Difference, apex snapshot.Name) {
	l.countDelegation(d, apex)
	if hides(d.Name, d.New, apex) && !hides(d.Name, d.Old, apex) {
		l.cuts = append(l.cuts, d.Name)
	}
	if d.Name != apex && has(d.New, dns.TypeNS) && has(d.Removed(), dns.TypeNS) {
		l.moved.note(d, apex)
	}
	if d.Name != apex && has(d.Old, dns.TypeNS) && !has(d.New, dns.TypeNS) {
		l.gone = append(l.gone, d.Name)
	}
	if len(apex) > 1 && lostADot(d, apex) {
		l.undotted++
	}
	if hasAddress(d.Old) && !hasAddress(d.New) {
		l.bare = append(l.bare, d.Name)
		l.bared++
	}
}

func (l *losses) countDelegation(d snapshot.Difference, apex snapshot.Name) {
	switch {
	case d.Name != apex && has(d.Old, dns.TypeNS) && !has(d.New, dns.TypeNS):
		l.removed++
	case has(d.New, dns.TypeNS) && has(d.Old, dns.TypeDS) && !has(d.New, dns.TypeDS):
		l.unsecured++
	case !has(d.Old, dns.TypeDS) && has(d.New, dns.TypeDS):
		l.secured++
	}
}

// recount counts one difference in place of another.
func (l *losses) recount(was, is snapshot.Difference, apex snapshot.Name) {
	var old losses
	old.count(was, apex)
	l.add(losses{removed: -old.removed, unsecured: -old.unsecured, secured: -old.secured, undotted: -old.undotted})
	l.count(is, apex)
}

func (l *losses) add(more losses) {
	l.removed += more.removed
	l.unsecured += more.unsecured
	l.secured += more.secured
	l.undotted += more.undotted
	l.bared += more.bared
	l.bare = append(l.bare, more.bare...)
	l.gone = append(l.gone, more.gone...)
	l.cuts = append(l.cuts, more.cuts...)
	for _, m := range more.moved.all {
		l.moved.add(m)
	}
	l.tied = l.tied || more.tied
	l.own = l.own.plus(more.own, 1)
}

// lostADot reports whether a name gains what a zone file makes of one of its records without the final dot.
func lostADot(d snapshot.Difference, apex snapshot.Name) bool {
	undotted := map[string]bool{}
	for _, r := range d.Removed() {
		if start, found := strings.CutSuffix(string(r.Data), "\x00"); found {
			undotted[start] = true
		}
	}
	return len(undotted) > 0 && slices.ContainsFunc(d.Added(), func(r snapshot.Record) bool {
		end := len(r.Data) - len(apex) // an origin keeps its capitals
		return end >= 0 && undotted[string(r.Data[:end])] && strings.EqualFold(string(r.Data[end:]), string(apex))
	})
}

func hasAddress(records []snapshot.Record) bool {
	return has(records, dns.TypeA) || has(records, dns.TypeAAAA)
}

// isReachable reports whether one of the zone's own name servers is not lost.
func isReachable(s *snapshot.Snapshot, apex snapshot.Name) bool {
	return slices.ContainsFunc(serversOf(s, apex), func(server snapshot.Name) bool { return !isLost(s, apex, server) })
}

// isLost reports whether a name server lies within the zone, and has neither an address nor a delegation above it.
func isLost(s *snapshot.Snapshot, apex, server snapshot.Name) bool {
	if !server.Within(apex) || hasAddress(s.Lookup(server)) {
		return false
	}
	for server != apex && !has(s.Lookup(server), dns.TypeNS) {
		server = server.Parent()
	}
	return server == apex
}

func serversOf(s *snapshot.Snapshot, name snapshot.Name) (servers []snapshot.Name) {
	for _, r := range s.Lookup(name) {
		if r.Type == dns.TypeNS {
			servers = append(servers, zone.ServerOf(r))
		}
	}
	return servers
}
