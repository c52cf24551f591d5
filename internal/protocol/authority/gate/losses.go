package gate

import (
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// losses counts the names that one change harms. Any registrant may do each of these to its own
// names, so the rules refuse only a large share.
type losses struct {
	removed   int // they are no longer delegated
	unsecured int // they stay delegated, and lose all their DS records
	secured   int // they gain their first DS records, which makes up for as many
	undotted  int // a record comes back with the zone's name appended to the name in its data
}

func (l *losses) count(d snapshot.Difference, apex snapshot.Name) {
	switch {
	case d.Name != apex && has(d.Old, dns.TypeNS) && !has(d.New, dns.TypeNS):
		l.removed++
	case has(d.New, dns.TypeNS) && has(d.Old, dns.TypeDS) && !has(d.New, dns.TypeDS):
		l.unsecured++
	case !has(d.Old, dns.TypeDS) && has(d.New, dns.TypeDS):
		l.secured++
	}
	if len(apex) > 1 && lostADot(d, apex) {
		l.undotted++
	}
}

// lostADot reports whether a name gains what a zone file makes of one of its records without the final dot.
func lostADot(d snapshot.Difference, apex snapshot.Name) bool {
	undotted := map[string]bool{}
	for _, r := range d.Removed() {
		if start, found := strings.CutSuffix(string(r.Data), "\x00"); found {
			undotted[start+string(apex)] = true
		}
	}
	return len(undotted) > 0 && slices.ContainsFunc(d.Added(), func(r snapshot.Record) bool { return undotted[string(r.Data)] })
}

// isLost reports whether a name server lies within the zone, and has neither an address nor a delegation above it.
func isLost(s *snapshot.Snapshot, apex, server snapshot.Name) bool {
	if records := s.Lookup(server); !server.Within(apex) || has(records, dns.TypeA) || has(records, dns.TypeAAAA) {
		return false
	}
	for server != apex && !has(s.Lookup(server), dns.TypeNS) {
		server = server.Parent()
	}
	return server == apex
}

// serverOf returns the name in a well-formed NS record.
func serverOf(r snapshot.Record) snapshot.Name {
	text, _, _ := dns.UnpackDomainName(r.Data, 0)
	name, _ := snapshot.ParseName(text)
	return name
}
