package resolver

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Only Halden can check the ZONEMD record of a zone in which a record is set aside, or which has a name at an NSEC3 hash.
// An Unbound that tries drops the whole zone. So it is left with the last one, until its file turns that check off.

var errUnboundChecksDigest = errors.New("the zone is verified, but its newest version is held back, since Unbound would drop it for its ZONEMD record: run \"halden setup resolver\" again")

// spoilsDigest reports whether other programs would find the digest of v false, for what has changed since old.
func (v *version) spoilsDigest(old *version) bool {
	apex, before := v.snapshot.Lookup(v.apex), old.snapshot
	if !has(apex, dns.TypeZONEMD) {
		return false
	}
	if !has(before.Lookup(v.apex), dns.TypeZONEMD) {
		before = snapshot.Empty()
	}
	atHash := false
	for d := range snapshot.Differences(before, v.snapshot) {
		isHash := has(d.New, dns.TypeNSEC3)
		for _, r := range d.New {
			if _, aside := zone.SetAside(d.Name, r, v.apex); aside {
				return true
			}
			atHash = atHash || isHash && r.Type != dns.TypeNSEC3 && r.Type != dns.TypeRRSIG
		}
	}
	states := func(digest []byte) bool {
		return slices.ContainsFunc(apex, func(r snapshot.Record) bool { return r.Type == dns.TypeZONEMD && bytes.HasSuffix(r.Data, digest) })
	}
	return atHash && !states(zone.Digest(v.snapshot, v.apex, sha512.New384())) && !states(zone.Digest(v.snapshot, v.apex, sha512.New()))
}

// anyChecksDigest asks the DNS servers for a name that fails only at an Unbound whose file does not say that the check is off.
// One that is silent is taken to be as it last was.
func (r *Resolver) anyChecksDigest(v *version) (checks bool) {
	for _, server := range r.servers {
		request := new(dns.Msg).SetQuestion(v.below("no-zonemd-check._halden."), dns.TypeCNAME)
		request.CheckingDisabled = true
		if reply, err := dns.Exchange(request, server.address.String()); err == nil {
			server.checksDigest = reply.Rcode == dns.RcodeServerFailure
		}
		checks = checks || server.checksDigest
	}
	return checks
}

// stillRefuses reports whether a snapshot has been refused, for a reason that holds yet.
func (f *follower) stillRefuses(root snapshot.Hash) bool {
	if f.refused == nil || f.refused.Root != root {
		return false
	}
	return !errors.Is(f.refused.reason, errUnboundChecksDigest) || f.anyChecksDigest(f.good)
}
