// Package testzone makes zones for tests, and signs them.
package testzone

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// Expiry is when the signatures of [Sign] expire, in Unix seconds.
const Expiry = 1_000_000_000

// New returns the zone "test.", with the delegations d0.test. and so on.
func New(delegations int) *snapshot.Snapshot {
	var text strings.Builder
	text.WriteString("test. 60 SOA ns.example. admin.example. 1 1800 900 604800 60\ntest. 60 NS ns.example.\n")
	for i := range delegations {
		fmt.Fprintf(&text, "d%d.test. 60 NS ns.example.\n", i)
	}
	return testnet.Must(zone.Load(strings.NewReader(text.String()), "test"))
}

// Edit returns what lines in [zone.EditSyntax] make of s.
func Edit(s *snapshot.Snapshot, lines ...string) *snapshot.Snapshot {
	return testnet.Must(zone.Apply(s, testnet.Must(zone.ParseEdits(strings.NewReader(strings.Join(lines, "\n"))))))
}

// Sign returns an unsigned zone without glue, signed with NSEC and ZONEMD by a key
// that follows from seed.
func Sign(s *snapshot.Snapshot, seed byte) *snapshot.Snapshot {
	return signWith(s, true, Expiry, []byte{seed}, []byte{seed})
}

// SignUntil is [Sign] with the seed 1, and another expiry.
func SignUntil(s *snapshot.Snapshot, expiry uint32) *snapshot.Snapshot {
	return signWith(s, true, expiry, []byte{1}, []byte{1})
}

// SignWithoutDigest is like [Sign], with no ZONEMD record and several keys. The first of those that
// are published signs the DNSKEY records, and the signers sign the others.
func SignWithoutDigest(s *snapshot.Snapshot, expiry uint32, published []byte, signers ...byte) *snapshot.Snapshot {
	return signWith(s, false, expiry, published, signers)
}

func signWith(s *snapshot.Snapshot, digested bool, expiry uint32, published, signers []byte) *snapshot.Snapshot {
	apex := zone.FindApex(s)
	header := func(name snapshot.Name, rrtype uint16) dns.RR_Header {
		return dns.RR_Header{Name: name.String(), Rrtype: rrtype, Class: dns.ClassINET, Ttl: 60}
	}
	// put makes rr the first record of its RRset, or a further one.
	put := func(i int, rr dns.RR) {
		op := snapshot.Add
		if i == 0 {
			op = snapshot.Replace
		}
		name, r, err := zone.Record(rr)
		edit := snapshot.Edit{Op: op, Name: name, Type: r.Type, Covers: r.Covers(), Records: []snapshot.Record{testnet.Must(r, err)}}
		s = testnet.Must(zone.Apply(s, []snapshot.Edit{edit}))
	}
	keyOf := func(seed byte) (*dns.DNSKEY, ed25519.PrivateKey) {
		secret := ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
		key := &dns.DNSKEY{Hdr: header(apex, dns.TypeDNSKEY), Flags: 257, Protocol: 3, Algorithm: dns.ED25519}
		key.PublicKey = base64.StdEncoding.EncodeToString(secret.Public().(ed25519.PublicKey))
		return key, secret
	}
	sign := func(name snapshot.Name, rrtype uint16) {
		var rrset []dns.RR
		for _, r := range s.Lookup(name) {
			if r.Type == rrtype {
				rrset = append(rrset, testnet.Must(zone.RR(name, r)))
			}
		}
		seeds := signers
		if rrtype == dns.TypeDNSKEY {
			seeds = published[:1]
		}
		for i, seed := range seeds {
			key, secret := keyOf(seed)
			signature := &dns.RRSIG{Hdr: header(name, dns.TypeRRSIG), Algorithm: dns.ED25519, KeyTag: key.KeyTag(), SignerName: apex.String(), Expiration: expiry}
			put(i, testnet.Must(signature, signature.Sign(secret, rrset)))
		}
	}
	digest := &dns.ZONEMD{Hdr: header(apex, dns.TypeZONEMD), Serial: zone.SOA(apex, s.Lookup(apex)).Serial, Scheme: 1, Hash: 1, Digest: strings.Repeat("00", 48)}
	for i, seed := range published {
		key, _ := keyOf(seed)
		put(i, key)
	}
	if digested {
		put(0, digest)
	}

	var names []snapshot.Name
	for name := range s.All() {
		names = append(names, name)
	}
	slices.SortFunc(names, zone.Compare)
	for i, name := range names {
		types := []uint16{dns.TypeNSEC, dns.TypeRRSIG}
		for _, r := range s.Lookup(name) {
			types = append(types, r.Type)
		}
		slices.Sort(types)
		types = slices.Compact(types)
		put(0, &dns.NSEC{Hdr: header(name, dns.TypeNSEC), NextDomain: names[(i+1)%len(names)].String(), TypeBitMap: types})
		for _, rrtype := range types {
			if rrtype != dns.TypeRRSIG && (rrtype != dns.TypeNS || name == apex) {
				sign(name, rrtype)
			}
		}
	}
	if !digested {
		return s
	}
	digest.Digest = hex.EncodeToString(zone.Digest(s, apex, sha512.New384()))
	put(0, digest)
	sign(apex, dns.TypeZONEMD)
	return s
}
