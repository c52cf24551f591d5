package resolver

import (
	"bytes"
	"context"
	"crypto/sha512"
	"errors"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Only Halden can check the ZONEMD record of a zone in which a record is set aside, or which has a name at an NSEC3 hash.
// An Unbound whose file is of an earlier release tries, and drops the whole zone. So such a version waits until no DNS server can be one.

var errUnboundChecksDigest = errors.New("the zone is verified, but its newest version is held back, since an Unbound with an older file would drop it for its ZONEMD record: start each DNS server, and for Unbound run \"halden setup resolver\" again")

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

// What a DNS server does with a ZONEMD record.
const (
	unseen int32 = iota
	ignoresDigest
	checksDigest
)

// noteDigest is for a server that answers from v. BIND shows its copy, and Unbound's files have a local zone that says that the check is off.
func (s *dnsServer) noteDigest(ctx context.Context, v *version, showsCopy bool) {
	ignores := showsCopy || s.asks.Load()
	if !ignores {
		request := new(dns.Msg).SetQuestion(v.below("no-zonemd-check._halden."), dns.TypeCNAME)
		request.CheckingDisabled = true
		reply, err := dns.ExchangeContext(ctx, request, s.address.String())
		if err != nil {
			return
		}
		ignores = reply.Authoritative
	}
	s.digest.Store(map[bool]int32{true: ignoresDigest, false: checksDigest}[ignores])
}

// mustKeep reports whether a DNS server may be such an Unbound. One that has not been seen is given old, by which it will be.
// Nothing is kept on the way to the first head, since old may then be the zone of an old disk.
func (r *Resolver) mustKeep(old *version) bool {
	return r.current.Load() != nil && slices.ContainsFunc(r.servers, func(s *dnsServer) bool {
		digest := s.digest.Load()
		return digest == checksDigest || digest == unseen && time.Since(old.time) < r.config.MaxAge
	})
}

// stillRefuses reports whether a snapshot has been refused, for a reason that holds yet.
func (f *follower) stillRefuses(root snapshot.Hash) bool {
	if f.refused == nil || f.refused.Root != root {
		return false
	}
	return !errors.Is(f.refused.reason, errUnboundChecksDigest) || f.mustKeep(f.good)
}

// rest is [sleep] until the next poll. A version that waits for the DNS servers is offered as soon as they allow.
func (f *follower) rest(ctx context.Context) bool {
	next := time.Now().Add(f.config.Every)
	for f.refused != nil && errors.Is(f.refused.reason, errUnboundChecksDigest) && time.Until(next) > f.checkEvery() {
		if !sleep(ctx, f.checkEvery()) {
			return false
		}
		if !f.mustKeep(f.good) {
			f.reach(f.at)
		}
	}
	return sleep(ctx, time.Until(next))
}
