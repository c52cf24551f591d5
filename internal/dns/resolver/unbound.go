package resolver

import (
	"bytes"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/light"
)

// Unbound uses two things in its cache in place of asking a stub zone's server, and no setting stops
// that. So they are kept out of that cache. See journal/what-unbound-may-cache.md.

// unboundsMark is the edns-client-string of the stub zones that earlier releases wrote. Behind a guard, no question has it.
const unboundsMark = "halden-unbound"

func hasUnboundsMark(q *dnsserver.Query) bool { return bytes.Contains(q.Options, []byte(unboundsMark)) }

// forUnbound returns what Unbound may be told of a reply.
func forUnbound(reply *light.Reply, dnssec bool) *light.Reply {
	// When a child's servers fail, Unbound asks for its delegation again: at the servers that the zone's
	// cached NS records name, unless the zone is the root. Even a TTL of 0 keeps those for up to a second.
	// Only the apex's NS records are ever an answer.
	if slices.ContainsFunc(reply.Answers, func(set light.RRset) bool { return set.Type == dns.TypeNS && set.Owner != "\x00" }) {
		return &light.Reply{Rcode: dns.RcodeServerFailure}
	}
	// Unbound denies DS records from the denials of other names, while it has the SOA record of a signed one.
	if dnssec && len(reply.Proofs) > 0 {
		keepFromCaches(reply.Authority, dns.TypeSOA)
	}
	return reply
}

// keepFromCaches gives the records of those types a TTL of 0.
func keepFromCaches(section light.Section, types ...uint16) {
	for i, set := range section {
		if slices.Contains(types, set.Type) {
			section[i].MaxTTL = 0
		}
	}
}
