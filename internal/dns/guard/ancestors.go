package guard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// This file is rule 4. A resolver keeps what an ancestor's key has signed, and may apply it to the zone without asking again.

const (
	// maxIterations is the most NSEC3 iterations that none of the resolvers takes for a sign of an unsigned zone.
	maxIterations = 50
	// maxDenials bounds the work on one reply. An honest one has three for each name that it denies.
	maxDenials               = 32
	root       snapshot.Name = "\x00"
	optOut                   = 1 // the flag of an NSEC3 record
)

// checkAncestors returns an error if a reply would make the resolver deny the zone, leave it, or take it for unsigned.
func (z *zone) checkAncestors(r *request, reply *message) error {
	if reply.Rcode == dns.RcodeNameError && z.apex.Within(r.name) {
		return fmt.Errorf("it denies %v, and so %v", r.name, z.apex)
	}
	if z.deniesTopLevel(r, reply) {
		return fmt.Errorf("the root denies a name in the top-level domain of %v", z.apex)
	}
	if r.name == z.apex {
		z.readKeys()
	}
	denials := 0
	for rr := range reply.records() {
		if isDenial(rr) {
			denials++
		}
	}
	if denials > maxDenials {
		return fmt.Errorf("it has %d NSEC or NSEC3 records", denials)
	}
	for rr := range reply.records() {
		var err error
		switch rr := rr.(type) {
		case *dns.DNAME:
			if z.apex.Within(ownerOf(rr)) {
				err = errors.New("it puts a DNAME record over the zone")
			}
		case *dns.NSEC:
			err = z.checkNSEC(rr, reply)
		case *dns.NSEC3:
			err = z.checkNSEC3(rr, reply)
		case *dns.RRSIG:
			err = z.checkNSEC3Signer(rr, reply)
		}
		if err != nil {
			return fmt.Errorf("%v: %w", z.apex, err)
		}
	}
	// Resolvers take each section's records as a set of their own.
	for _, section := range reply.sections() {
		if err := z.checkDS(*section); err != nil {
			return fmt.Errorf("%v: %w", z.apex, err)
		}
	}
	return nil
}

// deniesTopLevel reports whether the root denies any name in the zone's top-level domain. PowerDNS then denies all of that domain.
func (z *zone) deniesTopLevel(r *request, reply *message) bool {
	isRootsSOA := func(rr dns.RR) bool { return rr.Header().Rrtype == dns.TypeSOA && rr.Header().Name == "." }
	if reply.Rcode != dns.RcodeNameError || !slices.ContainsFunc(reply.Ns, isRootsSOA) {
		return false
	}
	top := z.apex
	for top.Parent() != root {
		top = top.Parent()
	}
	return r.name.Within(top) || slices.ContainsFunc(reply.Answer, func(rr dns.RR) bool {
		alias, ok := rr.(*dns.CNAME)
		return ok && nameOf(alias.Target).Within(top)
	})
}

// checkNSEC3Signer limits what an ancestor may sign with NSEC3, whose hash can stand for any name in the zone without showing it.
// The root has NSEC, and so needs none.
func (z *zone) checkNSEC3Signer(sig *dns.RRSIG, reply *message) error {
	signer, owner := nameOf(sig.SignerName), ownerOf(sig)
	switch {
	case sig.TypeCovered != dns.TypeNSEC3 || !isBelow(z.apex, signer) || reply.cosigned:
		return nil
	case signer == root:
		return errors.New("the root has signed an NSEC3 record")
	case owner == signer || owner.Parent() != signer || signedOwner(owner, sig.Labels) != owner || !isHash(owner[1:1+owner[0]]):
		return fmt.Errorf("%v has signed an NSEC3 record at %v", signer, owner)
	}
	return nil
}

// isHash reports whether a label is 32 digits of base32hex. PowerDNS would decode others too, to a hash that the guard did not compare.
func isHash(label snapshot.Name) bool {
	return len(label) == 32 && strings.Trim(string(label), "0123456789abcdefghijklmnopqrstuv") == ""
}

// isAncestorsHash reports whether a record is an NSEC3 record in an ancestor's chain, or its signature. It goes by the owner, as
// Unbound does: a domain whose name is a hash can sign such a record with a key of its own.
func (z *zone) isAncestorsHash(rr dns.RR) bool {
	return coveredType(rr) == dns.TypeNSEC3 && isBelow(z.apex, ownerOf(rr).Parent())
}

// keepHashesUncached keeps a resolver from reusing an ancestor's NSEC3 record, which may stand for any name in the zone.
func (z *zone) keepHashesUncached(reply *message) {
	if reply.cosigned {
		return
	}
	reply.drop(func(rr dns.RR) bool { return z.isAncestorsHash(rr) && ownerOf(rr).Parent() == root })
	if !reply.has(z.isAncestorsHash) {
		return
	}
	// Unbound denies DS records from the hashes in whatever it takes for a referral, even with a TTL of 0. So no reply has both.
	// After a referral without them, a resolver asks for the DS record.
	if reply.referral() != "" || slices.ContainsFunc(reply.Answer, isType(dns.TypeNS)) {
		reply.drop(z.isAncestorsHash)
	} else {
		reply.drop(func(rr dns.RR) bool { return coveredType(rr) == dns.TypeNS })
	}
	// From other replies, no resolver reuses a record with opt-out.
	reply.capTTLs(0, func(rr dns.RR) bool {
		nsec3, ok := rr.(*dns.NSEC3)
		return ok && nsec3.Flags != optOut && z.isAncestorsHash(rr)
	})
}

func isDenial(rr dns.RR) bool {
	return rr.Header().Rrtype == dns.TypeNSEC || rr.Header().Rrtype == dns.TypeNSEC3
}

var (
	// errDenied holds for an island too. A resolver would deny the zone's names from that record, whatever anchor it has.
	errDenied   = errors.New("an ancestor denies the zone")
	errInsecure = errors.New("an ancestor denies the zone's DS record: if that is right, set island = true")
)

// insecure returns the error for a proof that no chain of trust leads to the zone. A zone whose keys are unknown counts as signed.
func (z *zone) insecure() error {
	if z.island {
		return nil
	}
	if set := z.currentKeys(); set != nil && len(set.keys) == 0 {
		return nil
	}
	return errInsecure
}

// checkTypes judges the types that an ancestor lists for the apex, or for a name above it.
func (z *zone) checkTypes(name snapshot.Name, types []uint16) error {
	switch {
	case slices.Contains(types, dns.TypeDNAME), name == z.apex && !isCut(types):
		return errDenied
	case isCut(types) && !slices.Contains(types, dns.TypeDS):
		return z.insecure()
	}
	return nil
}

func isCut(types []uint16) bool {
	return slices.Contains(types, dns.TypeNS) && !slices.Contains(types, dns.TypeSOA)
}

func (z *zone) checkNSEC(nsec *dns.NSEC, reply *message) error {
	owner, next := ownerOf(nsec), nameOf(nsec.NextDomain)
	if z.apex.Within(owner) {
		if err := z.checkTypes(owner, nsec.TypeBitMap); err != nil {
			return err
		}
	}
	// Unbound places a record by its owner, whoever has signed it. The last record of another zone's chain wraps round within that zone.
	isCutAbove := isCut(nsec.TypeBitMap) && z.apex.Within(owner)
	endsOtherChain := !isBefore(owner, next) && !z.apex.Within(next)
	if spans(owner, next, z.apex) && !endsOtherChain && (!isCutAbove || owner == root) {
		return errDenied
	}
	for rr := range reply.records() {
		sig, ok := rr.(*dns.RRSIG)
		if !ok || sig.TypeCovered != dns.TypeNSEC || ownerOf(sig) != owner || !isBelow(z.apex, nameOf(sig.SignerName)) {
			continue
		}
		// A parent's record of a cut says nothing of the names below it.
		isParents := isCutAbove && isBelow(owner, nameOf(sig.SignerName))
		signed := signedOwner(owner, sig.Labels)
		if !isParents && spans(owner, next, z.apex) || signed != owner && spans(signed, next, z.apex) {
			return errDenied
		}
	}
	return nil
}

// signedOwner returns the name that a signature was made for, which is a wildcard if it counts fewer labels than its owner has.
func signedOwner(owner snapshot.Name, signedLabels uint8) snapshot.Name {
	extra := len(labelsOf(owner)) - int(signedLabels)
	if extra <= 0 {
		return owner
	}
	for range extra {
		owner = owner.Parent()
	}
	return "\x01*" + owner
}

// spans reports whether an NSEC record denies a name. The last record of a chain wraps round.
func spans(owner, next, name snapshot.Name) bool {
	if isBefore(owner, next) {
		return isBefore(owner, name) && isBefore(name, next)
	}
	return isBefore(owner, name) || isBefore(name, next)
}

// isBefore is the canonical order of RFC 4034.
func isBefore(a, b snapshot.Name) bool {
	return slices.CompareFunc(labelsOf(a), labelsOf(b), bytes.Compare) < 0
}

// labelsOf returns the labels of a name, the highest first.
func labelsOf(name snapshot.Name) (labels [][]byte) {
	for ; len(name) > 1; name = name.Parent() {
		labels = append(labels, []byte(name[1:1+name[0]]))
	}
	slices.Reverse(labels)
	return labels
}

func (z *zone) checkNSEC3(nsec3 *dns.NSEC3, reply *message) error {
	signer := ownerOf(nsec3).Parent()
	if !isBelow(z.apex, signer) {
		return nil
	}
	if nsec3.Hash != dns.SHA1 || nsec3.Iterations > maxIterations || nsec3.Flags > optOut {
		return z.insecure()
	}
	for name := z.apex; ; name = name.Parent() {
		matches, covers := locate(nsec3, name)
		// Below a cut, a span covers a name's hash by chance.
		isDenied := covers && name != signer && (name.Parent() == signer || showsInZone(reply, name.Parent(), signer))
		var err error
		switch {
		case matches:
			err = z.checkTypes(name, nsec3.TypeBitMap)
		case isDenied && nsec3.Flags == optOut:
			err = z.insecure()
		case isDenied:
			err = errDenied
		}
		if err != nil || name == signer {
			return err
		}
	}
}

// showsInZone reports whether an NSEC3 record in the reply shows a name to be in the signer's zone, and no cut.
func showsInZone(reply *message, name, signer snapshot.Name) bool {
	for rr := range reply.records() {
		nsec3, ok := rr.(*dns.NSEC3)
		if !ok || ownerOf(rr).Parent() != signer || nsec3.Iterations > maxIterations || slices.Contains(nsec3.TypeBitMap, dns.TypeNS) {
			continue
		}
		if matches, _ := locate(nsec3, name); matches {
			return true
		}
	}
	return false
}

// locate says how an NSEC3 record stands to the hash of a name.
func locate(nsec3 *dns.NSEC3, name snapshot.Name) (matches, covers bool) {
	hash := dns.HashName(name.String(), nsec3.Hash, nsec3.Iterations, nsec3.Salt)
	label, _, _ := strings.Cut(nsec3.Hdr.Name, ".")
	owner, next := strings.ToUpper(label), strings.ToUpper(nsec3.NextDomain)
	if owner < next {
		return hash == owner, owner < hash && hash < next
	}
	return hash == owner, owner < hash || hash < next
}

// checkDS judges the DS records of the apex, and of the cuts above it. A set that a resolver cannot use makes a zone unsigned.
func (z *zone) checkDS(section []dns.RR) error {
	usable := map[snapshot.Name]bool{}
	for _, rr := range section {
		ds, ok := rr.(*dns.DS)
		if !ok || !z.apex.Within(ownerOf(ds)) {
			continue
		}
		owner := ownerOf(ds)
		usable[owner] = usable[owner] || z.isUsable(ds)
	}
	for owner, ok := range usable {
		switch {
		case ok:
		case owner == z.apex:
			return errors.New("the parent's DS records list none of the zone's cosigned keys")
		case z.insecure() != nil:
			return fmt.Errorf("no DS record of %v has an algorithm that every resolver knows", owner)
		}
	}
	return nil
}

// Every resolver validates the common algorithms. The rare ones count only for a key that the zone has published in its log.
var (
	commonAlgorithms = []uint8{dns.RSASHA256, dns.RSASHA512, dns.ECDSAP256SHA256, dns.ECDSAP384SHA384, dns.ED25519}
	rareAlgorithms   = []uint8{dns.RSASHA1, dns.RSASHA1NSEC3SHA1, dns.ED448}
)

func (z *zone) isUsable(ds *dns.DS) bool {
	if ds.Hdr.Class != dns.ClassINET || ds.DigestType != dns.SHA256 && ds.DigestType != dns.SHA384 {
		return false
	}
	isCommon := slices.Contains(commonAlgorithms, ds.Algorithm)
	if ownerOf(ds) != z.apex {
		return isCommon
	}
	if !isCommon && !slices.Contains(rareAlgorithms, ds.Algorithm) {
		return false
	}
	set := z.currentKeys()
	return set != nil && slices.ContainsFunc(set.keys, func(key *dns.DNSKEY) bool {
		want := key.ToDS(ds.DigestType)
		return want != nil && want.KeyTag == ds.KeyTag && want.Algorithm == ds.Algorithm && strings.EqualFold(want.Digest, ds.Digest)
	})
}
