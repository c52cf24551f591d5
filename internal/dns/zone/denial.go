package zone

import (
	"fmt"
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
	next  snapshot.Name
	types []uint16
}

func newRingRecord(next string, types []uint16) ringRecord {
	name, _ := snapshot.ParseName(next) // if that fails, the ring does not close
	return ringRecord{name, slices.DeleteFunc(types, func(t uint16) bool { return t == dns.TypeRRSIG || t == dns.TypeNSEC })}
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
	r, optOut := ring{}, false
	for _, a := range names {
		for _, rr := range decode[*dns.NSEC3](a.name, a.records, dns.TypeNSEC3) {
			if rr.Iterations == p.Iterations && rr.Salt == p.Salt {
				r[a.name], optOut = newRingRecord(rr.NextDomain+suffix, rr.TypeBitMap), optOut || rr.Flags&1 != 0
			}
		}
	}
	for _, a := range names {
		if has(a.records, dns.TypeNSEC3) {
			continue
		}
		owner := hashed(a.name)
		if _, found := r[owner]; !found && optOut && a.cut && !has(a.records, dns.TypeDS) {
			continue
		}
		if err := r.describes("NSEC3", owner, a); err != nil {
			return err
		}
	}
	return r.closes("NSEC3", hashed(apex))
}
