package resolver

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// inspect asks a DNS server whether its clients get validated answers from v.
// It records the flaw that it finds, or none, and reports whether the server has answered.
func (r *Resolver) inspect(ctx context.Context, s *dnsServer, v *version, guarded bool) bool {
	keys, err := s.ask(ctx, v.apex.String(), dns.TypeDNSKEY)
	if err != nil {
		return false
	}
	s.validates.Store(keys.AuthenticatedData)
	s.secondary.Store(!keys.RecursionAvailable)
	flaw := r.flawIn(keys, v, guarded)
	s.flaw.Store(&flaw)
	return true
}

// ask puts a question as a client would that wants DNSSEC.
func (s *dnsServer) ask(ctx context.Context, name string, rrtype uint16) (*dns.Msg, error) {
	request := new(dns.Msg).SetQuestion(name, rrtype).SetEdns0(1232, true)
	reply, err := dns.ExchangeContext(ctx, request, s.address.String())
	if err == nil && reply.Truncated {
		reply, _, err = (&dns.Client{Net: "tcp"}).ExchangeContext(ctx, request, s.address.String())
	}
	return reply, err
}

// below returns the name that labels, which end in a dot, have in the zone.
func (v *version) below(labels string) string {
	return labels + strings.TrimPrefix(v.apex.String(), ".")
}

// flawIn judges a server's answer to a client that asks for the zone's keys. A guarded server has those as its
// trust anchor, unless the zone is the root, whose anchor is the operator's.
func (r *Resolver) flawIn(keys *dns.Msg, v *version, guarded bool) trouble {
	anchored := guarded && v.apex != v.apex.Parent() && has(v.snapshot.Lookup(v.apex), dns.TypeDNSKEY)
	switch {
	case !keys.RecursionAvailable: // it is no resolver
		return none
	case keys.Rcode == dns.RcodeServerFailure:
		return rejected
	case r.config.Signer != nil:
		isLocal := func(rr dns.RR) bool { return dns.IsDuplicate(rr, r.config.Signer.Anchor(v.apex)) }
		if keys.AuthenticatedData && slices.ContainsFunc(keys.Answer, isLocal) {
			return none
		}
		return credulous
	case anchored && !keys.AuthenticatedData:
		return credulous
	case keys.AuthenticatedData && !slices.ContainsFunc(keys.Answer, v.signedBy): // it has cached other keys
		return rejected
	case keys.AuthenticatedData && v.hasLapsed(time.Now()):
		return lapsed
	}
	return none
}

// keysLinger is how long Unbound may still call keys valid whose signature has expired: a day of grace, and a day in its cache.
const keysLinger = 48 * time.Hour

// hasLapsed reports whether some signatures have expired, while no question for the keys can be relied on to show that.
func (v *version) hasLapsed(now time.Time) bool {
	records := v.snapshot.Lookup(v.apex)
	first := zone.ExpiryOf(records)
	if v.verified != nil { // a light resolver has only the apex
		first = v.verified.Lapse()
	}
	ofKeys := slices.DeleteFunc(slices.Clone(records), func(r snapshot.Record) bool { return r.Covers() != dns.TypeDNSKEY })
	return first.Before(now) && now.Before(zone.ExpiryOf(ofKeys).Add(keysLinger))
}

// signedBy reports whether a record is a key that a signature of the SOA record names.
func (v *version) signedBy(record dns.RR) bool {
	key, ok := record.(*dns.DNSKEY)
	if !ok {
		return false
	}
	for _, r := range v.snapshot.Lookup(v.apex) {
		rr, _ := zone.RR(v.apex, r) // a version has no malformed record
		if sig, ok := rr.(*dns.RRSIG); ok && sig.TypeCovered == dns.TypeSOA && sig.KeyTag == key.KeyTag() && sig.Algorithm == key.Algorithm {
			return true
		}
	}
	return false
}
