package zone

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// maxIterations of NSEC3's hash are the most that BIND and Unbound will compute.
const maxIterations = 150

// A ring is the NSEC or NSEC3 records of a zone, by their owners.
type ring map[snapshot.Name]ringRecord

type ringRecord struct {
	next   snapshot.Name
	types  []uint16
	optOut bool
}

func newRingRecord(next string, types []uint16) ringRecord {
	name, _ := snapshot.ParseName(next) // if that fails, the ring does not close
	return ringRecord{next: name, types: slices.DeleteFunc(types, func(t uint16) bool { return t == dns.TypeRRSIG || t == dns.TypeNSEC })}
}

// closes checks that the records lead from each owner to the next in canonical order,
// and from the last to the first. That holds if one walk takes in all, and turns back once.
func (r ring) closes(kind string, start snapshot.Name) error {
	at, turns := start, 0
	for steps := 1; ; steps++ {
		next := r[at].next
		if _, found := r[next]; !found {
			return fmt.Errorf("the %s record of %v leads to %v, which has none", kind, at, next)
		}
		if Compare(next, at) <= 0 {
			turns++
		}
		if turns > 1 || (next == start) != (steps == len(r)) {
			return fmt.Errorf("the chain of %s records skips names, or is out of order", kind)
		}
		if at = next; at == start {
			return nil
		}
	}
}

// describes checks that the record at owner lists the types of a.
func (r ring) describes(kind string, owner snapshot.Name, a authoritative) error {
	if record, found := r[owner]; !found {
		return fmt.Errorf("%v has no %s record", a.name, kind)
	} else if !slices.Equal(record.types, a.types()) {
		return fmt.Errorf("the %s record for %v lists other types than it has", kind, a.name)
	}
	return nil
}

// verifyDenials checks the chain that the zone names. Unbound denies by any NSEC record
// that it has, also below a delegation or beside NSEC3. So those must be a whole chain, or none.
func verifyDenials(s *snapshot.Snapshot, names []authoritative, apex snapshot.Name) error {
	chained := map[snapshot.Name]bool{}
	for _, a := range names {
		if has(a.records, dns.TypeNSEC) {
			chained[a.name] = true
		}
	}
	for name, records := range s.All() {
		if has(records, dns.TypeNSEC) && !chained[name] {
			return fmt.Errorf("%v has an NSEC record, though a delegation or a DNAME record hides it", name)
		}
	}
	if parameters := decode[*dns.NSEC3PARAM](apex, s.Lookup(apex), dns.TypeNSEC3PARAM); len(parameters) > 0 {
		if err := verifyNSEC3(names, apex, parameters[0]); err != nil || len(chained) == 0 {
			return err
		}
	}
	return verifyNSEC(names)
}

func verifyNSEC(names []authoritative) error {
	r := ring{}
	for _, a := range names {
		for _, rr := range decode[*dns.NSEC](a.name, a.records, dns.TypeNSEC) {
			r[a.name] = newRingRecord(rr.NextDomain, rr.TypeBitMap)
		}
		if has(a.records, dns.TypeNSEC3) {
			continue // of a chain that the signer is still building
		}
		if err := r.describes("NSEC", a.name, a); err != nil {
			return err
		}
	}
	return r.closes("NSEC", names[slices.IndexFunc(names, func(a authoritative) bool { return has(a.records, dns.TypeSOA) })].name)
}

func verifyNSEC3(names []authoritative, apex snapshot.Name, p *dns.NSEC3PARAM) error {
	if p.Iterations > maxIterations {
		return fmt.Errorf("NSEC3 has %d iterations, and resolvers take at most %d", p.Iterations, maxIterations)
	}
	suffix := "." + strings.TrimPrefix(apex.String(), ".")
	hashed := func(name snapshot.Name) snapshot.Name {
		owner, _ := snapshot.ParseName(dns.HashName(name.String(), p.Hash, p.Iterations, p.Salt) + suffix)
		return owner
	}
	r := ring{}
	for _, a := range names {
		for _, rr := range decode[*dns.NSEC3](a.name, a.records, dns.TypeNSEC3) {
			if rr.Iterations == p.Iterations && rr.Salt == p.Salt {
				record := newRingRecord(rr.NextDomain+suffix, rr.TypeBitMap)
				record.optOut = rr.Flags&1 != 0
				r[a.name] = record
			}
		}
	}
	all, hashes := existingNames(names, apex), map[snapshot.Name]snapshot.Name{}
	owners, stray := slices.SortedFunc(maps.Keys(r), Compare), maps.Clone(r)
	for _, e := range all {
		hashes[e.name] = hashed(e.name)
	}
	for _, e := range all {
		owner := hashes[e.name]
		delete(stray, owner)
		if _, found := r[owner]; !found && e.optional && len(owners) > 0 {
			// A validator looks for opt-out at the highest name that is left out.
			_, highest := r[hashes[e.name.Parent()]]
			if next, _ := slices.BinarySearchFunc(owners, owner, Compare); !highest || r[owners[(next+len(owners)-1)%len(owners)]].optOut {
				continue
			}
		}
		if err := r.describes("NSEC3", owner, e.authoritative); err != nil {
			return err
		}
	}
	// With a record left over, no proof can be made that its name is absent.
	for _, owner := range owners {
		if _, found := stray[owner]; found {
			return fmt.Errorf("the NSEC3 record of %v belongs to no name of the zone", owner)
		}
	}
	return r.closes("NSEC3", hashed(apex))
}

// An existing is a name that NSEC3 must not deny. It has no records if it is an empty non-terminal.
type existing struct {
	authoritative
	optional bool // opt-out may leave it out: it is a delegation without DS records, or leads only to such
}

func existingNames(names []authoritative, apex snapshot.Name) (all []existing) {
	index := map[snapshot.Name]int{}
	for _, a := range names {
		if !has(a.records, dns.TypeNSEC3) && a.name.Within(apex) {
			index[a.name] = len(all)
			all = append(all, existing{a, a.cut && !has(a.records, dns.TypeDS)})
		}
	}
	for _, e := range all { // not those that are added here
		for name := e.name; name != apex; {
			name = name.Parent()
			if i, found := index[name]; found {
				all[i].optional = all[i].optional && e.optional
			} else {
				index[name] = len(all)
				all = append(all, existing{authoritative{name: name}, e.optional})
			}
		}
	}
	return all
}
