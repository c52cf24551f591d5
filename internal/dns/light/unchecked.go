package light

import (
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// No record of the zone may make a resolver take a signed domain for unsigned, or deny it, while the log has its DS record.
// A whole copy has checked its chain of denials, but bears spare records beside that. A proof shows too little of the chain
// for that check, so each link is held against the name that it describes.

// checkLink fails unless the chain's record for a name agrees with that name on whether it is a delegation, and a signed one.
// The record is among those of its owner, which for NSEC3 is another name.
func (r *reply) checkLink(name, owner snapshot.Name) {
	if r.shape != nil {
		return
	}
	records, types := r.lookup(name), r.denier.Types(r.lookup(owner))
	listsCut := slices.Contains(types, dns.TypeNS) && (name != r.apex || !slices.Contains(types, dns.TypeSOA))
	switch {
	case listsCut && (!r.isCut(name, records) || isWildcard(name)):
		r.fail(fmt.Errorf("the zone is broken: its chain makes a delegation of %v", name))
	case slices.Contains(types, dns.TypeDNAME) && !has(records, dns.TypeDNAME):
		r.fail(fmt.Errorf("the zone is broken: its chain gives %v a DNAME record", name))
	case r.isCut(name, records) && has(records, dns.TypeDS) && !slices.Contains(types, dns.TypeDS):
		r.fail(fmt.Errorf("the zone is broken: its chain denies the DS record of %v", name))
	}
}

// checkProof fails if a resolver could read more in the chain's records at an owner than the one link that was checked.
// Unbound takes a record that is signed as a wildcard's for the wildcard's.
func (r *reply) checkProof(owner snapshot.Name, records []snapshot.Record) {
	const labelsAt = 3 // in the data of an RRSIG record
	isExpanded := func(record snapshot.Record) bool {
		return record.Covers() == r.denier.Type() && int(record.Data[labelsAt]) < signedLabels(owner)
	}
	if len(ofType(records, r.denier.Type())) > 1 || slices.ContainsFunc(records, isExpanded) {
		r.fail(fmt.Errorf("the zone is broken: %v has several records of its chain, or a wildcard's", owner))
	}
}

// checkAnswer fails for a set that a resolver would apply to other names.
func (r *reply) checkAnswer(name snapshot.Name, rrtype uint16, records []snapshot.Record) {
	switch {
	case !has(records, dns.TypeRRSIG): // the apex has no say, since the resolver may have its keys from before
	case rrtype == dns.TypeDS && (!r.isCut(name, records) || isWildcard(name)):
		r.fail(fmt.Errorf("the zone is broken: %v has a DS record, and is no delegation", name))
	case rrtype == dns.TypeNSEC && (r.denier == nil || r.denier.Type() != dns.TypeNSEC):
		r.fail(fmt.Errorf("the NSEC record of %v is no part of the zone's chain", name))
	case rrtype == dns.TypeNSEC:
		r.checkProof(name, records)
		r.checkLink(name, name)
	}
}

func isWildcard(name snapshot.Name) bool { return strings.HasPrefix(string(name), "\x01*") }

// signedLabels is the count of labels in a signature of the name's own records.
func signedLabels(name snapshot.Name) (labels int) {
	if isWildcard(name) {
		name = name.Parent()
	}
	for ; len(name) > 1; name = name.Parent() {
		labels++
	}
	return labels
}
