package signer

import (
	"crypto/sha1"
	"encoding/base32"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A Chain is a way to deny names.
type Chain string

// The chains. NSEC3 has opt-out, no salt and no further iterations.
const (
	NSEC  Chain = "nsec"
	NSEC3 Chain = "nsec3"
)

// A link is the place in the chain of a name that the zone has, or may come to have.
type link struct {
	name  snapshot.Name
	owner snapshot.Name // of its NSEC or NSEC3 record
	in    bool          // it has that record now
}

func byOwner(a, b link) int { return zone.Compare(a.owner, b.owner) }

var hashText = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv")

func (c Chain) linkOf(name snapshot.Name) link {
	if c == NSEC {
		return link{name: name, owner: name}
	}
	hash := sha1.Sum([]byte(name))
	return link{name: name, owner: snapshot.Name(hashText.AppendEncode([]byte{32}, hash[:])) + root}
}

// holds reports whether a name with these records belongs in the chain. It must be no glue.
func (c Chain) holds(name snapshot.Name, records []snapshot.Record) bool {
	optsOut := c == NSEC3 && name != root && has(records, dns.TypeNS) && !has(records, dns.TypeDS)
	return len(records) > 0 && !optsOut
}

// record returns the edit that leads from one link, whose name has these records, to the next.
func (c Chain) record(from, to link, records []snapshot.Record) snapshot.Edit {
	var types []uint16
	for _, r := range records {
		types = append(types, r.Type, dns.TypeRRSIG)
	}
	if c == NSEC {
		return replace(from.owner, dns.TypeNSEC, append([]byte(to.name), bitmap(append(types, dns.TypeNSEC))...))
	}
	const optOut = 1
	hash := sha1.Sum([]byte(to.name))
	return replace(from.owner, dns.TypeNSEC3, slices.Concat([]byte{dns.SHA1, optOut, 0, 0, 0, sha1.Size}, hash[:], bitmap(types)))
}

// bitmap lists types below 256 (RFC 4034, section 4.1.2).
func bitmap(types []uint16) []byte {
	if len(types) == 0 {
		return nil
	}
	window := make([]byte, 3+slices.Max(types)/8)
	window[1] = byte(len(window) - 2)
	for _, t := range types {
		window[2+t/8] |= 0x80 >> (t % 8)
	}
	return window
}

func has(records []snapshot.Record, kind uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == kind })
}
