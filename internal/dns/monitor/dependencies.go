package monitor

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// dependencies are what the resolution of the watched names rests on, as far as it is
// in the zone. For a name, that is:
//
//   - its records, or only its addresses and its CNAME if it is a name server;
//   - the NS, DS and DNAME records at it and above it, with DS records that are set aside, but of the apex only a DNAME;
//   - which of those names have an SOA record, since the highest is the apex;
//   - the wildcards above it, if it has no records and is not delegated, and whether
//     each name on the way up to such a wildcard exists, since that would hide it;
//   - and the same again for every name that those NS, CNAME and DNAME records give.
//
// The last is because whoever can answer for a name's server can answer for the name.
// Records that are not there count too, since adding one is a change.
//
// Whatever can take a record off this list is itself on it, so nothing drops out of
// sight unreported. An optional record may come and go without a report, so all that it
// leads to is on the list, whether the zone has it or not.
type dependencies struct {
	expected Expected
	loose    bool // it has been extended, or a name is no longer watched. So it may also list what nothing rests on any more

	// A light monitor must look up each name that it reads, so each watched name has a budget. See [dependencies.afford].
	spent    map[snapshot.Name]int // nil in a whole monitor
	cutShort map[snapshot.Name]bool

	calendar calendar // of the signed names among them

	// These are set only while some are added.
	snapshot source
	seen     map[snapshot.Name]map[question]bool // see [dependencies.seenFor]
	todo     []question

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

// What one watched name of a light monitor may lead to: a chain of so many names, and so many labels in all.
const maxDepth, maxLabels = 48, 4000

// dependenciesOf returns what some of the watched names rest on in s.
func (m *Monitor) dependenciesOf(s source, watched []snapshot.Name) *dependencies {
	b := &dependencies{
		expected: m.Expected, calendar: newCalendar(),
		rrsets: map[rrset]snapshot.Name{}, trees: make(map[snapshot.Name]snapshot.Name, len(watched)),
		apexes: map[snapshot.Name]snapshot.Name{}, hiders: map[snapshot.Name]snapshot.Name{},
	}
	if m.Light {
		b.spent, b.cutShort = map[snapshot.Name]int{}, map[snapshot.Name]bool{}
	}
	b.watch(s, watched)
	return b
}

// watch adds what some names rest on in s. It takes one look at all of s, and a second if DNAME records lead to other trees.
func (b *dependencies) watch(s source, watched []snapshot.Name) {
	if len(watched) == 0 {
		return
	}
	b.snapshot, b.seen = newMemo(s), map[snapshot.Name]map[question]bool{"": make(map[question]bool, len(watched))}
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
	below, rewriters := b.search(unsearched)
	b.followDNAMEs(rewriters)
	if known < len(b.trees) {
		below, _ = b.search(b.trees)
	}
	for _, name := range below {
		b.add(question{name: name, scope: records}, above(b.trees, name))
	}
	b.seen, b.snapshot = nil, nil
}

// search returns the names within some trees that are yet to be visited, and all names that may have a DNAME record.
// The trie has no order by which to find those, so it takes a look at all.
func (b *dependencies) search(trees map[snapshot.Name]snapshot.Name) (below, rewriters []snapshot.Name) {
	for name, records := range b.snapshot.All() {
		if has(records, dns.TypeDNAME) {
			rewriters = append(rewriters, name)
		}
		watched := above(trees, name)
		if watched != "" && !b.seenFor(watched)[question{name: name, scope: tree}] {
			below = append(below, name)
		}
	}
	for name, x := range b.expected {
		if has(x.allowed, dns.TypeDNAME) {
			rewriters = append(rewriters, name)
		}
	}
	slices.Sort(below)
	slices.Sort(rewriters)
	return below, rewriters
}

// followDNAMEs adds the trees that stand for those below the DNAME records within b's own, and so on.
func (b *dependencies) followDNAMEs(rewriters []snapshot.Name) {
	for range maxRewrites {
		var within, others []snapshot.Name
		for _, name := range rewriters {
			if above(b.trees, name) != "" {
				within = append(within, name)
			} else {
				others = append(others, name)
			}
		}
		if len(within) == 0 {
			return
		}
		for _, name := range within {
			for _, to := range b.targets(name, dns.TypeDNAME) {
				b.add(question{name: to, scope: tree}, above(b.trees, name))
			}
		}
		rewriters = others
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
	b.snapshot, b.seen, b.loose = s, map[snapshot.Name]map[question]bool{}, true
	for _, d := range differences {
		b.add(question{name: d.Name, scope: records}, above(b.trees, d.Name))
	}
	b.seen, b.snapshot = nil, nil
}

// add adds what a question rests on, the nearest first, for the sake of a watched name.
func (b *dependencies) add(q question, watched snapshot.Name) {
	seen := b.seenFor(watched)
	b.todo = []question{q}
	for depth := 0; len(b.todo) > 0; depth++ {
		level := b.todo
		b.todo = nil
		for _, q := range level {
			if seen[q] || !b.afford(q, depth, watched) {
				continue
			}
			seen[q] = true
			b.visit(q, watched)
		}
	}
}

// seenFor returns the questions that need no visit for a watched name. With budgets each name has its
// own, or one that has spent its budget would leave the others short as well.
func (b *dependencies) seenFor(watched snapshot.Name) map[question]bool {
	if b.spent == nil {
		watched = ""
	}
	if b.seen[watched] == nil {
		b.seen[watched] = map[question]bool{}
	}
	return b.seen[watched]
}

// afford charges a watched name for a question that it has led to, or notes that it is cut short.
func (b *dependencies) afford(q question, depth int, watched snapshot.Name) bool {
	if b.spent == nil || depth == 0 {
		return true
	}
	for name := q.name; name != name.Parent(); name = name.Parent() {
		b.spent[watched]++
	}
	if depth > maxDepth || b.spent[watched] > maxLabels {
		b.cutShort[watched] = true
		return false
	}
	return true
}

// visit adds what a question rests on directly, and queues those that it leads to.
func (b *dependencies) visit(q question, watched snapshot.Name) {
	take := func(owner snapshot.Name, types ...uint16) {
		if !b.calendar.has(owner) {
			b.calendar.enter(owner, b.snapshot.Lookup(owner))
		}
		if above(b.trees, owner) != "" {
			return
		}
		for _, rrtype := range types {
			note(b.rrsets, rrset{owner, rrtype}, watched)
		}
	}
	// answer takes the records of a name that may answer the question.
	answer := func(owner snapshot.Name) {
		for _, to := range b.targets(owner, dns.TypeCNAME) {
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
			take(owner, dns.TypeNS, dns.TypeDS, zone.TypeAsideDS)
			delegated = b.askServers(owner) || delegated
		}
		if i == 0 {
			break
		}
		take(owner, dns.TypeDNAME)
		if rewritten { // the highest DNAME record hides the others
			continue
		}
		for _, to := range b.targets(owner, dns.TypeDNAME) {
			to = q.name[:len(q.name)-len(owner)] + to
			if to.Valid() && q.rewrites < maxRewrites { // it may have become too long
				b.todo = append(b.todo, question{to, q.scope, q.rewrites + 1})
			}
		}
		rewritten = has(b.lasting(owner), dns.TypeDNAME)
	}
	if delegated {
		return
	}

	// Wildcards count up to the first name that has records. If that name goes and lays
	// one bare, it is among the hiders of the next snapshot.
	for i := 1; i < len(path) && len(b.lasting(path[i-1])) == 0; i++ {
		wildcard := "\x01*" + path[i]
		answer(wildcard)
		b.askServers(wildcard)
		if len(b.snapshot.Lookup(wildcard)) > 0 || b.expected[wildcard] != nil {
			note(b.hiders, path[i-1], watched)
		}
	}
}

// askServers queues the name servers of owner, and reports whether it has any now. The loss of the last is always reported.
func (b *dependencies) askServers(owner snapshot.Name) (found bool) {
	for _, server := range b.targets(owner, dns.TypeNS) {
		b.todo = append(b.todo, question{name: server, scope: addresses})
	}
	return has(b.snapshot.Lookup(owner), dns.TypeNS)
}

// targets returns the names that an owner's NS, CNAME or DNAME records give, or may come to give without a report.
func (b *dependencies) targets(owner snapshot.Name, rrtype uint16) (names []snapshot.Name) {
	possible := b.snapshot.Lookup(owner)
	if x := b.expected[owner]; x != nil {
		possible = slices.Concat(possible, x.allowed)
	}
	for _, r := range possible {
		if r.Type == rrtype {
			names = append(names, lower(r.Data))
		}
	}
	return names
}

// lasting returns those of an owner's records that cannot go without a report.
func (b *dependencies) lasting(owner snapshot.Name) []snapshot.Record {
	present := b.snapshot.Lookup(owner)
	x := b.expected[owner]
	if x == nil {
		return present
	}
	return zone.Lacking(present, zone.Lacking(present, x.required))
}

// on returns a watched name that rests on a record of owner, or "".
func (b *dependencies) on(owner snapshot.Name, r snapshot.Record) snapshot.Name {
	return cmp.Or(b.rrsets[rrset{owner, r.Type}], b.rrsets[rrset{owner, dns.TypeANY}], above(b.trees, owner))
}

// onChange is [dependencies.on] for a record that a difference adds or removes.
func (b *dependencies) onChange(d snapshot.Difference, r snapshot.Record) snapshot.Name {
	watched := cmp.Or(b.on(d.Name, r), b.rrsets[rrset{d.Name, r.Covers()}])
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
