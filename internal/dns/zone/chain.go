package zone

import (
	"crypto/sha1"
	"encoding/base32"
	"fmt"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// This file reads well-formed NSEC, NSEC3 and NSEC3PARAM records.

// maxIterations of NSEC3's hash are the most that BIND and Unbound will compute.
const maxIterations = 150

// A chain is one way in which a zone denies names: the data of an NSEC3PARAM record, or [nsec].
type chain string

const nsec chain = ""

const optOutFlag = 1

// chainAt returns the first chain that an apex's records name, for DNS servers deny by that.
// They ignore an NSEC3PARAM record with flags or of an unknown hash (RFC 5155, section 4.1.2).
func chainAt(records []snapshot.Record) chain {
	for _, r := range records {
		if r.Type == dns.TypeNSEC3PARAM && r.Data[0] == dns.SHA1 && r.Data[1] == 0 {
			return chain(r.Data)
		}
	}
	return nsec
}

// chainOf returns the chain to which a record belongs, if it is an NSEC or NSEC3 record.
func chainOf(r snapshot.Record) (_ chain, ok bool) {
	if r.Type != dns.TypeNSEC3 {
		return nsec, r.Type == dns.TypeNSEC
	}
	parameters := append(make([]byte, 0, 32), r.Data[:5+int(r.Data[4])]...)
	parameters[1] &^= optOutFlag
	return chain(parameters), true
}

func (c chain) String() string {
	if c == nsec {
		return "NSEC"
	}
	return "NSEC3"
}

func (c chain) iterations() int { return int(c[2])<<8 | int(c[3]) }

func (c chain) salt() string { return string(c[5:]) }

func (c chain) check() error {
	if c != nsec && c.iterations() > maxIterations {
		return fmt.Errorf("NSEC3 has %d iterations, and resolvers take at most %d", c.iterations(), maxIterations)
	}
	return nil
}

// hash returns the NSEC3 hash of a name.
func (c chain) hash(name snapshot.Name) string {
	salt, buffer := c.salt(), make([]byte, 0, 128)
	hash := sha1.Sum(append(append(buffer, name...), salt...))
	for range c.iterations() {
		hash = sha1.Sum(append(append(buffer, hash[:]...), salt...))
	}
	return string(hash[:])
}

const hashDigits = "0123456789abcdefghijklmnopqrstuv"

var hashText = base32.NewEncoding(hashDigits).WithPadding(base32.NoPadding)

// hashedName returns the root, which no chain of NSEC3 records holds, for a hash of the wrong size.
func hashedName(hash []byte, apex snapshot.Name) snapshot.Name {
	if len(hash) != sha1.Size {
		return "\x00"
	}
	name := append(make([]byte, 0, maxWireName), hashLabel)
	return snapshot.Name(append(hashText.AppendEncode(name, hash), apex...))
}

// digitOf gives the value of each of the [hashDigits], and -1 for any other byte.
var digitOf = func() (values [256]int8) {
	for c := range values {
		values[c] = int8(strings.IndexByte(hashDigits, byte(c)))
	}
	return values
}()

// hashLabel is the length of a hash as a label.
const hashLabel = 32

// hashIn is the inverse of [hashedName]. The library's decoder would take a twentieth of the whole check.
func hashIn(owner, apex snapshot.Name) (hash string, ok bool) {
	if owner[0] != hashLabel {
		return "", false
	}
	var data [sha1.Size]byte
	var bits uint64
	for i := range hashLabel {
		digit := digitOf[owner[1+i]]
		if digit < 0 {
			return "", false
		}
		bits = bits<<5 | uint64(digit)
		filled := 5 * (i + 1)
		if filled >= 8 {
			data[filled/8-1] = byte(bits >> (filled % 8))
		}
	}
	return string(data[:]), owner.Parent() == apex
}

// A link is an NSEC or NSEC3 record.
type link struct {
	next   snapshot.Name
	bitmap []byte
	optOut bool
}

// links returns those of a name's records that belong to c.
func (c chain) links(records []snapshot.Record, apex snapshot.Name) (links []link) {
	for _, r := range records {
		switch of, ok := chainOf(r); {
		case !ok || of != c:
		case c == nsec:
			end := 0
			for r.Data[end] != 0 {
				end += 1 + int(r.Data[end])
			}
			next := canonical(snapshot.Record{Type: dns.TypeNS, Data: r.Data[:end+1]}) // in lower case
			links = append(links, link{next: snapshot.Name(next), bitmap: r.Data[end+1:]})
		default:
			size, rest := r.Data[len(c)], r.Data[len(c)+1:]
			links = append(links, link{hashedName(rest[:size], apex), rest[size:], r.Data[1]&optOutFlag != 0})
		}
	}
	return links
}

// isProof reports whether a type is one of those by which a zone proves its other records.
func isProof(rrtype uint16) bool {
	return rrtype == dns.TypeRRSIG || rrtype == dns.TypeNSEC || rrtype == dns.TypeNSEC3
}

// types returns those that l lists, less the proofs.
func (l link) types() (types []uint16) {
	for rest := l.bitmap; len(rest) > 0; rest = rest[2+rest[1]:] {
		for bit := range 8 * uint16(rest[1]) {
			if rrtype := uint16(rest[0])<<8 | bit; rest[2+bit/8]&(0x80>>(bit%8)) != 0 && !isProof(rrtype) {
				types = append(types, rrtype)
			}
		}
	}
	return types
}
