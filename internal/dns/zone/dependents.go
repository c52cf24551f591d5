package zone

import (
	"cmp"
	"crypto/sha256"
	"iter"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// Dependents says which of a zone's delegations rely on which other names. It is immutable, and nil is that of an empty zone.
// A delegation right below the apex, whose servers are its own or include one outside the zone, takes no room.
type Dependents struct {
	zone *snapshot.Snapshot
	apex snapshot.Name // the root, if there is none
	keys *tally
}

// Each key begins with its kind.
const (
	servedKey = "s" // then a server within the zone, a zero, a hash of all the servers of a delegation that names it and is not above it, and that delegation
	deepKey   = "d" // then a delegation two or more labels below the apex
	parentKey = "p" // then the parent of such delegations, which are counted
)

const setBytes = 12 // of that hash

// Zone returns that of d.
func (d *Dependents) Zone() *snapshot.Snapshot {
	if d == nil {
		return snapshot.Empty()
	}
	return d.zone
}

// Of returns those of another zone, at a cost that follows the difference.
func (d *Dependents) Of(s *snapshot.Snapshot) *Dependents {
	next, _ := d.Begin(snapshot.NewPass(d.Zone(), s))() // only another reader could fail
	return next
}

// Begin is [Dependents.Of] for the new snapshot of a pass.
func (d *Dependents) Begin(pass *snapshot.Pass) func() (*Dependents, error) {
	d, next := d.toward(pass.New)
	sum := beginSum(pass.From(d.zone), d.keys, next.appendTerms)
	return func() (_ *Dependents, err error) {
		if next.keys, err = sum(); err != nil {
			return nil, err
		}
		return next, nil
	}
}

// IfNear is [Dependents.Of] if at most so many names differ, and otherwise returns nil.
func (d *Dependents) IfNear(s *snapshot.Snapshot, names int) *Dependents {
	if d != nil && d.zone == s {
		return d
	}
	d, next := d.toward(s)
	if s.Len() > d.zone.Len()+names {
		return nil
	}
	var terms []counted
	for diff := range snapshot.Differences(d.zone, s) {
		if names--; names < 0 {
			return nil
		}
		terms = next.appendTerms(terms, diff)
	}
	next.keys = d.keys.plus(terms)
	return next
}

// toward returns where to begin, and those of s without their keys.
func (d *Dependents) toward(s *snapshot.Snapshot) (from, next *Dependents) {
	next = &Dependents{zone: s, apex: cmp.Or(FindApex(s), "\x00")}
	if d == nil || d.apex != next.apex {
		d = &Dependents{zone: snapshot.Empty()}
	}
	return d, next
}

func (d *Dependents) appendTerms(terms []counted, diff snapshot.Difference) []counted {
	add := func(records []snapshot.Record, sign int) {
		if parent := diff.Name.Parent(); len(parent) > len(d.apex) && has(records, dns.TypeNS) {
			terms = append(terms, counted{deepKey + nameKey(diff.Name), sign}, counted{parentKey + nameKey(parent), sign})
		}
		var servers []snapshot.Name
		var all []byte
		for _, r := range records {
			if server := ServerOf(r); server != "" && !server.Within(d.apex) {
				return // it can always be found
			} else if server != "" {
				servers, all = append(servers, server), append(all, server...)
			}
		}
		for _, server := range servers {
			if !server.Within(diff.Name) {
				sum := sha256.Sum256(all)
				terms = append(terms, counted{servedKey + nameKey(server) + "\x00" + string(sum[:setBytes]) + nameKey(diff.Name), sign})
			}
		}
	}
	add(diff.Old, -1)
	add(diff.New, 1)
	return terms
}

// ServerOf returns the name in an NS record, or "" for any other.
func ServerOf(r snapshot.Record) snapshot.Name {
	if r.Type != dns.TypeNS {
		return ""
	}
	lower := make([]byte, len(r.Data))
	for i, c := range r.Data {
		if lower[i] = c; 'A' <= c && c <= 'Z' { // no label is so long
			lower[i] += 'a' - 'A'
		}
	}
	if name := snapshot.Name(lower); name.Valid() {
		return name
	}
	return ""
}

// under yields the keys that have a prefix, without their kind.
func (d *Dependents) under(prefix string) iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		for key, count := range d.keys.from(prefix) {
			if !strings.HasPrefix(key, prefix) || !yield(key[1:], count) {
				return
			}
		}
	}
}

// Customers yields the delegations that have a server at a name, or also below it, unless that server is their own. One may come twice.
// Of those with the same servers it shows matter the records of one, and passes over them all if that says no.
func (d *Dependents) Customers(name snapshot.Name, below bool, matter func([]snapshot.Record) bool) iter.Seq[snapshot.Name] {
	prefix := servedKey + nameKey(name)
	if !below {
		prefix += "\x00"
	}
	return func(yield func(snapshot.Name) bool) {
		for start := prefix; ; {
			key := ""
			for key = range d.keys.from(start) {
				break
			}
			if !strings.HasPrefix(key, prefix) {
				return
			}
			end := len(servedKey)
			for key[end] != 0 {
				end += 1 + int(key[end])
			}
			group := key[:end+1+setBytes]
			if start = group + "\xff"; !matter(d.zone.Lookup(nameAt(key[len(group):]))) { // no label is so long
				continue
			}
			for key := range d.under(group) {
				if !yield(nameAt(key[len(group)-len(servedKey):])) {
					return
				}
			}
		}
	}
}

// Below yields the delegations below a name, which may be the apex.
func (d *Dependents) Below(name snapshot.Name) iter.Seq[snapshot.Name] {
	return func(yield func(snapshot.Name) bool) {
		if name == d.apex {
			for n, records := range d.zone.All() {
				if n != name && has(records, dns.TypeNS) && !yield(n) {
					return
				}
			}
			return
		}
		for key := range d.under(deepKey + nameKey(name)) {
			if n := nameAt(key); n != name && !yield(n) {
				return
			}
		}
	}
}

// Parents yields each name below the apex that has delegations right below it, and their number.
func (d *Dependents) Parents() iter.Seq2[snapshot.Name, int] {
	return func(yield func(snapshot.Name, int) bool) {
		for key, count := range d.under(parentKey) {
			if !yield(nameAt(key), count) {
				return
			}
		}
	}
}
