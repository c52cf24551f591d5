package monitor

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// dependencies are what the resolution of the watched names rests on, as far as it is
// in the zone. For a name, that is:
//
//   - its records, or only its addresses and its CNAME if it is a name server;
//   - the NS, DS and DNAME records at it and above it, but of the apex only a DNAME;
//   - which of those names have an SOA record, since the highest is the apex;
//   - the wildcards above it, if it has no records and is not delegated, and whether
//     each name on the way up to such a wildcard exists, since that would hide it;
//   - and the same again for every name that those NS, CNAME and DNAME records give.
//
// The last is because whoever can answer for a name's server can answer for the name.
// Records that are not there count too, since adding one is a change.
//
// Whatever can take a record off this list is itself on it, so nothing drops out of
// sight unreported.
type dependencies struct {
	snapshot source
	seen     map[question]bool
	todo     []question
	loose    bool // it has been extended, or a name is no longer watched. So it may also list what nothing rests on any more

	// Each of these gives one of the watched names that rests on its key. What lies within trees is in no other, or need not be.
	rrsets map[rrset]snapshot.Name         // the records of this RRset
	trees  map[snapshot.Name]snapshot.Name // all records at or below this name
	apexes map[snapshot.Name]snapshot.Name // whether this name has an SOA record
	hiders map[snapshot.Name]snapshot.Name // which names at or below this one have records
}

// A source is a snapshot, or the part of one that a light monitor has.
type source interface {
	Lookup(snapshot.Name) []snapshot.Record
	All() iter.Seq2[snapshot.Name, []snapshot.Record]
}

// A memo keeps a source's latest answers. Each visit reads its name several times, and all read the apex.
type memo struct {
	source
	latest map[snapshot.Name][]snapshot.Record
}

func newMemo(s source) memo { return memo{s, map[snapshot.Name][]snapshot.Record{}} }

func (m memo) Lookup(name snapshot.Name) []snapshot.Record {
	const most = 256
	records, kept := m.latest[name]
	if kept {
		return records
	}
	if len(m.latest) == most {
		clear(m.latest)
	}
	records = m.source.Lookup(name)
	m.latest[name] = records
	return records
}

type rrset struct {
	name   snapshot.Name
	rrtype uint16 // dns.TypeANY for all
}

// A question is a name that a resolver may have to look up for the sake of a watched one.
type question struct {
	name     snapshot.Name
	scope    scope
	rewrites int // by DNAME records, since the name was last given in full
}

// A scope says how much of a name matters.
type scope int

const (
	addresses scope = iota // of a name server
	records                // of any type
	tree                   // and those of all names below it
)

// maxRewrites ends a chain of DNAME records, which can give names almost without end.
// Resolvers give up after about a dozen.
const maxRewrites = 32

func newDependencies(s source, watched []snapshot.Name) *dependencies {
	b := &dependencies{
		rrsets: map[rrset]snapshot.Name{}, trees: make(map[snapshot.Name]snapshot.Name, len(watched)),
		apexes: map[snapshot.Name]snapshot.Name{}, hiders: map[snapshot.Name]snapshot.Name{},
	}
	b.watch(s, watched)
	return b
}

// watch adds what some names rest on in s.
func (b *dependencies) watch(s source, watched []snapshot.Name) {
	b.snapshot, b.seen = newMemo(s), make(map[question]bool, len(watched))
	unsearched := b.trees
	if len(b.trees) > 0 {
		unsearched = asSet(watched)
	}
	for _, name := range watched {
		b.trees[name] = name
	}
	known := len(b.trees)
	for _, name := range watched {
		b.add(question{name: name, scope: tree}, name)
	}
	// Each look adds the trees that are one DNAME record further on.
	for looks := 0; looks < maxRewrites && len(unsearched) > 0; looks++ {
		if known < len(b.trees) {
			unsearched, known = b.trees, len(b.trees)
		}
		b.addBelow(unsearched)
		if known == len(b.trees) {
			break
		}
	}
	b.seen, b.snapshot = nil, nil
}

// addBelow adds what the names within some trees rest on. The trie has no order by which to find those, so it takes a look at all.
func (b *dependencies) addBelow(trees map[snapshot.Name]snapshot.Name) {
	var below []snapshot.Name
	for name, records := range b.snapshot.All() {
		done := b.seen[question{name: name, scope: tree}] && !has(records, dns.TypeDNAME)
		if !done && above(trees, name) != "" {
			below = append(below, name)
		}
	}
	slices.Sort(below)
	for _, name := range below {
		if !b.seen[question{name: name, scope: tree}] {
			b.add(question{name: name, scope: records}, above(b.trees, name))
		}
		// All below a DNAME record stands for all below its target.
		if to, ok := targetOf(b.snapshot.Lookup(name), dns.TypeDNAME); ok {
			b.add(question{name: to, scope: tree}, above(b.trees, name))
		}
	}
}

// asSet maps each name to itself, for [above].
func asSet(names []snapshot.Name) map[snapshot.Name]snapshot.Name {
	set := make(map[snapshot.Name]snapshot.Name, len(names))
	for _, name := range names {
		set[name] = name
	}
	return set
}

// canExtend reports whether [dependencies.extend] covers a difference. It does if all that is new
// is what the name itself rests on: a wildcard, a DNAME record and an apex bear on other names too.
func (b *dependencies) canExtend(d snapshot.Difference) bool {
	return above(b.trees, d.Name) != "" && !strings.HasPrefix(string(d.Name), "\x01*") &&
		!has(d.Old, dns.TypeDNAME) && !has(d.New, dns.TypeDNAME) && has(d.Old, dns.TypeSOA) == has(d.New, dns.TypeSOA)
}

// extend adds what the names of some differences rest on in s, and takes nothing away. So
// a change to one of a million watched names costs no look at the others.
func (b *dependencies) extend(s source, differences []snapshot.Difference) {
	b.snapshot, b.seen, b.loose = s, map[question]bool{}, true
	for _, d := range differences {
		b.add(question{name: d.Name, scope: records}, above(b.trees, d.Name))
	}
	b.seen, b.snapshot = nil, nil
}

// add adds what a question rests on, the nearest first, for the sake of a watched name.
func (b *dependencies) add(q question, watched snapshot.Name) {
	for b.todo = []question{q}; len(b.todo) > 0; b.todo = b.todo[1:] {
		if q := b.todo[0]; !b.seen[q] {
			b.seen[q] = true
			b.visit(q, watched)
		}
	}
}

// visit adds what a question rests on directly, and queues those that it leads to.
func (b *dependencies) visit(q question, watched snapshot.Name) {
	take := func(owner snapshot.Name, types ...uint16) {
		if above(b.trees, owner) != "" {
			return
		}
		for _, rrtype := range types {
			note(b.rrsets, rrset{owner, rrtype}, watched)
		}
	}
	// answer takes the records of a name that may answer the question.
	answer := func(owner snapshot.Name) {
		if to, ok := targetOf(b.snapshot.Lookup(owner), dns.TypeCNAME); ok {
			b.todo = append(b.todo, question{name: to, scope: min(q.scope, records)})
		}
		if take(owner, dns.TypeA, dns.TypeAAAA, dns.TypeCNAME); q.scope > addresses || owner != q.name {
			take(owner, dns.TypeANY)
		}
	}
	if answer(q.name); q.scope == tree {
		note(b.trees, q.name, watched)
	}

	var path []snapshot.Name // from the name up to the apex
	apex := -1
	for owner := q.name; len(path) == 0 || path[len(path)-1] != owner; owner = owner.Parent() {
		if b.trees[owner] == "" {
			note(b.apexes, owner, watched)
		}
		if has(b.snapshot.Lookup(owner), dns.TypeSOA) {
			apex = len(path)
		}
		path = append(path, owner)
	}
	if apex >= 0 {
		path = path[:apex+1]
	}

	delegated, rewritten := false, false
	for i, owner := range slices.Backward(path) {
		if i < len(path)-1 {
			take(owner, dns.TypeNS, dns.TypeDS)
			delegated = b.askServers(owner) || delegated
		}
		if i == 0 {
			break
		}
		take(owner, dns.TypeDNAME)
		// The highest DNAME record hides the others.
		if to, ok := targetOf(b.snapshot.Lookup(owner), dns.TypeDNAME); ok && !rewritten {
			rewritten, to = true, q.name[:len(q.name)-len(owner)]+to
			if to.Valid() && q.rewrites < maxRewrites { // it may have become too long
				b.todo = append(b.todo, question{to, q.scope, q.rewrites + 1})
			}
		}
	}
	if delegated {
		return
	}

	// Wildcards count up to the first name that has records. If that name goes and lays
	// one bare, it is among the hiders of the next snapshot.
	for i := 1; i < len(path) && len(b.snapshot.Lookup(path[i-1])) == 0; i++ {
		wildcard := "\x01*" + path[i]
		answer(wildcard)
		b.askServers(wildcard)
		if len(b.snapshot.Lookup(wildcard)) > 0 {
			note(b.hiders, path[i-1], watched)
		}
	}
}

// askServers queues the name servers of owner, and reports whether it has any.
func (b *dependencies) askServers(owner snapshot.Name) (found bool) {
	for _, r := range b.snapshot.Lookup(owner) {
		if r.Type == dns.TypeNS {
			found, b.todo = true, append(b.todo, question{name: lower(r.Data), scope: addresses})
		}
	}
	return found
}

// on returns a watched name that rests on a record of owner, or "".
func (b *dependencies) on(owner snapshot.Name, r snapshot.Record) snapshot.Name {
	return cmp.Or(b.rrsets[rrset{owner, r.Type}], b.rrsets[rrset{owner, dns.TypeANY}], above(b.trees, owner))
}

// onChange is [dependencies.on] for a record that a difference adds or removes.
func (b *dependencies) onChange(d snapshot.Difference, r snapshot.Record) snapshot.Name {
	watched := b.on(d.Name, r)
	if r.Type == dns.TypeSOA && has(d.Old, dns.TypeSOA) != has(d.New, dns.TypeSOA) {
		watched = cmp.Or(watched, b.apexes[d.Name])
	}
	if len(d.Old) == 0 || len(d.New) == 0 {
		watched = cmp.Or(watched, above(b.hiders, d.Name))
	}
	return watched
}

// onEdit is [dependencies.onChange] for an edit of a name whose records are not known. It assumes the most that the edit can do.
func (b *dependencies) onEdit(e snapshot.Edit) snapshot.Name {
	types := []uint16{e.Type}
	if e.Op == snapshot.Advance {
		types[0] = dns.TypeSOA
	} else if e.Type == 0 {
		types = []uint16{dns.TypeA, dns.TypeNS, dns.TypeDNAME, dns.TypeSOA} // one of each group that visit takes
	}
	watched := above(b.hiders, e.Name)
	for _, rrtype := range types {
		if watched = cmp.Or(b.on(e.Name, snapshot.Record{Type: rrtype}), watched); rrtype == dns.TypeSOA {
			watched = cmp.Or(watched, b.apexes[e.Name])
		}
	}
	return watched
}

// touchedBy reports whether a watched name rests on any record that a difference adds or removes.
func (b *dependencies) touchedBy(d snapshot.Difference) bool {
	matters := func(r snapshot.Record) bool { return b.onChange(d, r) != "" }
	return slices.ContainsFunc(d.Removed(), matters) || slices.ContainsFunc(d.Added(), matters)
}

// outdatedBy reports whether a difference may give other dependencies.
func (b *dependencies) outdatedBy(d snapshot.Difference) bool {
	if len(d.Old) == 0 || len(d.New) == 0 {
		return b.apexes[d.Name] != "" || b.touchedBy(d)
	}
	leads := func(r snapshot.Record) bool {
		return r.Type == dns.TypeNS || r.Type == dns.TypeCNAME || r.Type == dns.TypeDNAME
	}
	return b.touchedBy(d) &&
		(has(d.Old, dns.TypeSOA) != has(d.New, dns.TypeSOA) || slices.ContainsFunc(d.Removed(), leads) || slices.ContainsFunc(d.Added(), leads))
}

// note keeps the first watched name for each key.
func note[K comparable](m map[K]snapshot.Name, key K, watched snapshot.Name) {
	m[key] = cmp.Or(m[key], watched)
}

// above returns what m has for the nearest name at or above name, or "".
func above(m map[snapshot.Name]snapshot.Name, name snapshot.Name) snapshot.Name {
	for m[name] == "" && name != name.Parent() {
		name = name.Parent()
	}
	return m[name]
}

// targetOf returns the name that the one CNAME or DNAME record among records gives.
func targetOf(records []snapshot.Record, rrtype uint16) (snapshot.Name, bool) {
	for _, r := range records {
		if r.Type == rrtype {
			return lower(r.Data), true
		}
	}
	return "", false
}

// lower returns the name in a record's data in lower case, or the root if it is malformed.
func lower(data []byte) snapshot.Name {
	wire := slices.Clone(data)
	for i, c := range wire {
		if 'A' <= c && c <= 'Z' { // no label's length is as high
			wire[i] += 'a' - 'A'
		}
	}
	if !snapshot.Name(wire).Valid() {
		return "\x00"
	}
	return snapshot.Name(wire)
}

func has(records []snapshot.Record, rrtype uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == rrtype })
}
