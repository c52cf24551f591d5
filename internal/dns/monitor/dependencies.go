package monitor

import (
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// dependencies are the records on which the resolution of some names rests, as far as
// they are in the zone. For a name, those are:
//
//   - its addresses and its CNAME;
//   - the NS, DS and DNAME records at it and above it, but of the apex only a DNAME;
//   - the wildcards above it, if it has no records and is not delegated;
//   - and the same again for every name that those NS, CNAME and DNAME records give.
//
// The last is because whoever can answer for a name's server can answer for the name.
// Records that are not there count too, since adding one is a change.
type dependencies struct {
	snapshot *snapshot.Snapshot
	seen     map[snapshot.Name]bool
	// on says, for each RRset that matters, one of the watched names that rests on it.
	on map[rrset]snapshot.Name
}

type rrset struct {
	name   snapshot.Name
	rrtype uint16 // dns.TypeANY for all
}

func newDependencies(s *snapshot.Snapshot) *dependencies {
	return &dependencies{s, map[snapshot.Name]bool{}, map[rrset]snapshot.Name{}}
}

// maxSteps ends a walk, since DNAME records can give names without end. No resolver
// looks up as many names for one question.
const maxSteps = 1000

// add adds what name rests on, the nearest first, for the sake of a watched name.
func (b *dependencies) add(name, watched snapshot.Name) {
	for todo, steps := []snapshot.Name{name}, 0; len(todo) > 0 && steps < maxSteps; todo = todo[1:] {
		if !b.seen[todo[0]] {
			b.seen[todo[0]] = true
			todo, steps = append(todo, b.visit(todo[0], watched)...), steps+1
		}
	}
}

// visit adds what name rests on directly, and returns the names that those records give.
func (b *dependencies) visit(name, watched snapshot.Name) (targets []snapshot.Name) {
	take := func(owner snapshot.Name, records []snapshot.Record, types ...uint16) {
		for _, rrtype := range types {
			if set := (rrset{owner, rrtype}); b.on[set] == "" {
				b.on[set] = watched
			}
		}
		for _, r := range records {
			if to, ok := target(r); ok && (types[0] == dns.TypeANY || slices.Contains(types, r.Type)) {
				if r.Type == dns.TypeDNAME {
					to = name[:len(name)-len(owner)] + to
				}
				if to.Valid() { // a DNAME may make it too long
					targets = append(targets, to)
				}
			}
		}
	}
	records := b.snapshot.Lookup(name)
	take(name, records, dns.TypeA, dns.TypeAAAA, dns.TypeCNAME)

	var wildcards []snapshot.Name
	for owner, absent := name, true; ; owner = owner.Parent() {
		records := b.snapshot.Lookup(owner)
		if absent && owner != name {
			wildcards = append(wildcards, "\x01*"+owner)
		}
		absent = absent && len(records) == 0
		if owner != name {
			take(owner, records, dns.TypeDNAME)
		}
		if has(records, dns.TypeSOA) || owner == owner.Parent() {
			break
		}
		if take(owner, records, dns.TypeNS, dns.TypeDS); has(records, dns.TypeNS) {
			wildcards, absent = nil, false
		}
	}
	for _, owner := range wildcards {
		take(owner, b.snapshot.Lookup(owner), dns.TypeANY)
	}
	return targets
}

// target returns the name that an NS, CNAME or DNAME record gives, in lower case.
func target(r snapshot.Record) (snapshot.Name, bool) {
	if r.Type != dns.TypeNS && r.Type != dns.TypeCNAME && r.Type != dns.TypeDNAME {
		return "", false
	}
	wire := slices.Clone(r.Data)
	for i, c := range wire {
		if 'A' <= c && c <= 'Z' { // no label's length is as high
			wire[i] += 'a' - 'A'
		}
	}
	return snapshot.Name(wire), snapshot.Name(wire).Valid()
}

func has(records []snapshot.Record, rrtype uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == rrtype })
}
