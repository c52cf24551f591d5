package zone

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// This file is what makes a DNS server refuse a whole zone whose records are well-formed. But for the SOA record's times, NSD and
// Unbound refuse nothing more than BIND does. Only what a change brings is judged, so a fault that a zone has holds up nothing else.

// CheckForBIND returns an error if BIND or Unbound would refuse the zone for the records that a name gains.
func CheckForBIND(d snapshot.Difference) error {
	for _, r := range addedIn(d) {
		switch {
		case !serversRead(r):
			return fmt.Errorf("BIND loads no zone with the malformed record %.120s", Text(d.Name, r))
		case r.Type == dns.TypeNS && strings.HasPrefix(string(d.Name), "\x01*"):
			return fmt.Errorf("BIND loads no zone with NS records at a wildcard, such as %v", d.Name)
		case r.Type == dns.TypeNSEC3 && !beginsWithHash(d.Name):
			return fmt.Errorf("BIND loads no zone with an NSEC3 record at %v, whose first label is no hash", d.Name)
		case r.Type == dns.TypeNSEC3PARAM && r.Data[0] != dns.SHA1 && has(d.New, dns.TypeSOA):
			return fmt.Errorf("DNS servers load no zone whose NSEC3PARAM record names the unknown hash %d", r.Data[0])
		case r.Type == dns.TypeDS && has(d.New, dns.TypeSOA):
			return fmt.Errorf("BIND loads no zone with its own DS record: give that to the parent of %v", d.Name)
		case (r.Type == dns.TypeCDS || r.Type == dns.TypeCDNSKEY) && has(d.New, dns.TypeSOA) && !fitsKeys(d.New, r.Type):
			return fmt.Errorf("BIND loads no zone whose %v records name an algorithm that none of its keys has, or both name a key and ask for none", dns.Type(r.Type))
		case r.Type == dns.TypeRESINFO && len(node{records: d.New}.rrset(r.Type)) > 1:
			return fmt.Errorf("BIND loads no zone with two RESINFO records at one name, such as %v", d.Name)
		case r.Type == dns.TypeSOA && !keepsFresh(SOA(d.Name, d.New)) && keepsFresh(SOA(d.Name, d.Old)):
			return errors.New("servers such as Unbound would drop the zone, or fetch it without pause: give the SOA record a refresh and a retry time above 0, and an expire time no shorter than its refresh time")
		}
	}
	return nil
}

// fitsKeys reports whether an apex's CDS or CDNSKEY records are one of algorithm 0, or each have that of a DNSKEY record.
func fitsKeys(records []snapshot.Record, rrtype uint16) bool {
	algorithms := func(of uint16) (all []byte) {
		at := 3
		if of == dns.TypeCDS {
			at = 2
		}
		for _, r := range records {
			if r.Type == of && len(r.Data) > at {
				all = append(all, r.Data[at])
			}
		}
		return all
	}
	named, keys := algorithms(rrtype), algorithms(dns.TypeDNSKEY)
	return string(named) == "\x00" || !slices.ContainsFunc(named, func(a byte) bool { return !slices.Contains(keys, a) })
}

// keepsFresh reports whether a server that takes an SOA record's times as they are, if there is one, keeps the zone and rests between transfers.
func keepsFresh(soa *dns.SOA) bool {
	return soa == nil || soa.Refresh > 0 && soa.Retry > 0 && soa.Expire >= soa.Refresh
}

func beginsWithHash(name snapshot.Name) bool {
	if _, isUsual := hashIn(name, name.Parent()); isUsual {
		return true
	}
	label := string(name[1:][:name[0]])
	hash, err := hashText.DecodeString(label)
	return err == nil && label != "" && hashText.EncodeToString(hash) == label
}

// CheckForKnot returns an error if next has a new fault for which Knot refuses a zone, though other servers load it, or BIND only its file.
// Its work follows the difference, unless a name gains a DNAME record: only a look at all names shows those below it.
func CheckForKnot(old, next *snapshot.Snapshot) error {
	return BeginForKnot(snapshot.NewPass(old, next))()
}

// BeginForKnot is [CheckForKnot] in a pass.
func BeginForKnot(pass *snapshot.Pass) func() error {
	next := pass.New
	var mu sync.Mutex
	redirected, apex := map[snapshot.Name]bool{}, FindApex(next)
	isRedirected := func(n snapshot.Name) bool { return has(next.Lookup(n), dns.TypeDNAME) }
	apexFault := sync.OnceValue(func() bool { return isRedirected(apex) || checkAncestors(apex, isRedirected) != nil })
	wait := pass.Check(func(d snapshot.Difference) error {
		if fault := mixture(d.New); fault != "" && fault != mixture(d.Old) {
			return fmt.Errorf("%v would have %s, and Knot loads no such zone", d.Name, fault)
		}
		if (has(d.New, dns.TypeMD) || has(d.New, dns.TypeMF)) && (has(d.Added(), dns.TypeMD) || has(d.Added(), dns.TypeMF)) {
			return fmt.Errorf("%v would have an MD or MF record, and BIND loads no such zone from a file: use MX", d.Name)
		}
		for _, rrtype := range []uint16{dns.TypeCDS, dns.TypeCDNSKEY} {
			if d.Name == apex && !fitsKeys(d.New, rrtype) && fitsKeys(d.Old, rrtype) {
				return fmt.Errorf("the zone's %v records would name an algorithm that none of its keys has, and BIND loads no such zone from a file: remove them too", dns.Type(rrtype))
			}
		}
		if has(d.New, dns.TypeDNAME) && !has(d.Old, dns.TypeDNAME) {
			mu.Lock()
			redirected[d.Name] = true
			mu.Unlock()
		}
		if len(d.Old) > 0 {
			return nil
		}
		// A whole zone would look its apex up millions of times.
		return checkAncestors(d.Name, func(n snapshot.Name) bool { return (apex == "" || !apex.Within(n) || apexFault()) && isRedirected(n) })
	})
	return func() error {
		if err := wait(); err != nil || len(redirected) == 0 {
			return err
		}
		return snapshot.CheckDifferences(snapshot.Empty(), next, func(d snapshot.Difference) error {
			return checkAncestors(d.Name, func(n snapshot.Name) bool { return redirected[n] })
		})
	}
}

// mixture describes records that Knot does not take together at one name, or returns "".
func mixture(records []snapshot.Record) string {
	parameters := slices.IndexFunc(records, func(r snapshot.Record) bool { return r.Type == dns.TypeNSEC3PARAM })
	switch apex := has(records, dns.TypeSOA); {
	case has(records, dns.TypeCNAME) && has(records, dns.TypeKEY):
		return "a KEY record beside a CNAME record"
	case !apex && has(records, dns.TypeDNAME) && has(records, dns.TypeNS):
		return "a DNAME record beside NS records"
	case apex && has(records[parameters+1:], dns.TypeNSEC3PARAM):
		return "two NSEC3PARAM records"
	case slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == dns.TypeNULL && len(r.Data) == 0 }):
		return "a NULL record without data"
	}
	return ""
}

func checkAncestors(name snapshot.Name, hasDNAME func(snapshot.Name) bool) error {
	for above := name; len(above) > 1; {
		if above = above.Parent(); hasDNAME(above) {
			return fmt.Errorf("%v would be below the DNAME record of %v, and Knot loads no such zone", name, above)
		}
	}
	return nil
}
