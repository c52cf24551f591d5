package guard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// This file is rule 3: what a reply may say about a guarded zone.

// errSpeaksAsParent is about a server that refers to the cut, or above it. One that serves the parent and not the child does so.
var errSpeaksAsParent = errors.New("the server refers to the delegation, and does not serve it")

// screenChild leaves in a reply only what a server of a zone may say, which is at or below a cosigned cut.
func screenChild(reply *message, cut, zone snapshot.Name) error {
	referral := reply.referral()
	if referral != "" && cut.Within(referral) {
		return errSpeaksAsParent
	}
	// A server of both zones adds the parent's side of the cut to some honest answers.
	isParentsSide := func(rr dns.RR) bool {
		nsec, isNSEC := rr.(*dns.NSEC)
		isParents := coveredType(rr) == dns.TypeDS || isNSEC && !slices.Contains(nsec.TypeBitMap, dns.TypeSOA) ||
			coveredType(rr) == dns.TypeNSEC && isSignedOutside(rr, cut)
		return isParents && ownerOf(rr) == cut
	}
	reply.drop(isParentsSide)
	// It is not enough to drop such a signature, since some resolvers follow an alias without one.
	for rr := range reply.records() {
		if isSignedOutside(rr, cut) && ownerOf(rr).Within(cut) {
			return fmt.Errorf("%s is signed by %s, which is above its delegation", rr.Header().Name, rr.(*dns.RRSIG).SignerName)
		}
	}
	// The resolver may take this address for a parent, and believe it about any name.
	reply.drop(func(rr dns.RR) bool { return !ownerOf(rr).Within(zone) || deniesOutside(rr, cut) })
	if referral != "" && !referral.Within(zone) {
		return fmt.Errorf("the server of %v refers to %v", zone, referral)
	}
	reply.withdrawDenial(func(target snapshot.Name) bool { return !target.Within(zone) })
	return nil
}

// deniesOutside reports whether a record of a child could pass for one of its parent's chain, and so deny a sibling's names.
// The NSEC3 record at its apex can, if the child's name is a hash.
func deniesOutside(rr dns.RR, cut snapshot.Name) bool {
	if nsec, ok := rr.(*dns.NSEC); ok {
		return !nameOf(nsec.NextDomain).Within(cut)
	}
	return coveredType(rr) == dns.TypeNSEC3 && ownerOf(rr) == cut
}

// checkWildcards returns an error if a zone has signed a wildcard above its own apex, from which Knot Resolver would answer for its siblings.
func checkWildcards(reply *message) error {
	for rr := range reply.records() {
		if sig, ok := rr.(*dns.RRSIG); ok && int(sig.Labels) < dns.CountLabel(sig.SignerName) {
			return fmt.Errorf("%s has signed a wildcard above itself", sig.SignerName)
		}
	}
	return nil
}

func isSignedOutside(rr dns.RR, zone snapshot.Name) bool {
	sig, ok := rr.(*dns.RRSIG)
	return ok && !nameOf(sig.SignerName).Within(zone)
}

// withdrawDenial removes NXDOMAIN if an alias leads to a name of which the server may not speak. The resolver then asks for that name.
func (m *message) withdrawDenial(isForeign func(target snapshot.Name) bool) {
	if m.Rcode != dns.RcodeNameError {
		return
	}
	for _, rr := range m.Answer {
		if alias, ok := rr.(*dns.CNAME); ok && isForeign(nameOf(alias.Target)) {
			m.Rcode = dns.RcodeSuccess
			m.wire = nil
		}
	}
}

// maxGlueChecks bounds the questions to the log that one reply causes. It is enough for 13 servers with two addresses each.
const maxGlueChecks = 26

// screenOutsider removes the zone's records from a reply by a server that is not a child's, and applies rule 4.
func (z *zone) screenOutsider(r *request, reply *message) error {
	checks, servers := 0, reply.serverNames()
	reply.drop(func(rr dns.RR) bool {
		if !z.claims(rr) {
			return false
		}
		// An address that no NS record needs is no glue.
		if checks >= maxGlueChecks || !servers[ownerOf(rr)] {
			return true
		}
		checks++
		return !z.hasGlue(rr)
	})
	reply.withdrawDenial(func(target snapshot.Name) bool { return target.Within(z.apex) })
	err := z.checkAncestors(r, reply)
	z.keepHashesUncached(reply)
	return err
}

// claims reports whether a record is the zone's, or is signed by a key in it. The parent's side of its apex is not.
func (z *zone) claims(rr dns.RR) bool {
	if sig, ok := rr.(*dns.RRSIG); ok && nameOf(sig.SignerName).Within(z.apex) {
		return true
	}
	owner := ownerOf(rr)
	isParentsSide := owner == z.apex && (coveredType(rr) == dns.TypeDS || coveredType(rr) == dns.TypeNSEC)
	return owner.Within(z.apex) && !isParentsSide
}

// serverNames returns the targets of the message's NS records.
func (m *message) serverNames() map[snapshot.Name]bool {
	names := map[snapshot.Name]bool{}
	for rr := range m.records() {
		if ns, ok := rr.(*dns.NS); ok {
			names[nameOf(ns.Ns)] = true
		}
	}
	return names
}
