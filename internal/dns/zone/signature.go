package zone

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"math/big"
	"slices"
	"strings"

	"github.com/cloudflare/circl/sign/ed448"
	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// Signatures are checked on their wire form. The DNS library lacks Ed448, fails on the root's
// wildcard, and like crypto/rsa refuses RSA keys that validators take.

// An rrsig is the data of a well-formed RRSIG record.
type rrsig []byte

const signerAt = 18

func (s rrsig) keyID() keyID        { return idOf(s[2], be.Uint16(s[16:])) }
func (s rrsig) originalTTL() uint32 { return be.Uint32(s[4:]) }
func (s rrsig) expiry() uint32      { return be.Uint32(s[8:]) }
func (s rrsig) inception() uint32   { return be.Uint32(s[12:]) }

// isMadeFor reports whether s counts the labels of its owner, less the star of a wildcard. With
// fewer it is a wildcard's, which verifies at any name below, and a validator then wants proof that the name is absent.
func (s rrsig) isMadeFor(name snapshot.Name) bool {
	count := 0
	for rest := name; len(rest) > 1; rest = rest.Parent() {
		count++
	}
	if strings.HasPrefix(string(name), "\x01*") {
		count--
	}
	return int(s[3]) == count
}

// isInNameOf reports whether that zone is the signer of s.
func (s rrsig) isInNameOf(apex snapshot.Name) bool {
	if bytes.HasPrefix(s[signerAt:], []byte(apex)) {
		return true // without a copy in lower case
	}
	return bytes.HasPrefix(canonical(snapshot.Record{Type: dns.TypeRRSIG, Data: s})[signerAt:], []byte(apex))
}

func hasSignature(records []snapshot.Record, s rrsig) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == dns.TypeRRSIG && bytes.Equal(r.Data, s) })
}

// isTrue reports whether s is k's signature of those of a name's records that it covers.
func (s rrsig) isTrue(k key, name snapshot.Name, records []snapshot.Record) bool {
	signed, signature := s.parts(k, name, records)
	return signed != nil && k.verifies(signed, signature)
}

// parts returns what k must have signed, by RFC 4034, section 3.1.8.1, and the signature itself. They are nil if s cannot be k's.
func (s rrsig) parts(k key, name snapshot.Name, records []snapshot.Record) (signed, signature []byte) {
	signed, end := canonical(snapshot.Record{Type: dns.TypeRRSIG, Data: s}), signerAt+len(k.owner)
	if !s.isMadeFor(name) || !bytes.HasPrefix(signed[signerAt:], []byte(k.owner)) || k.Protocol != 3 || k.Flags&dns.ZONE == 0 {
		return nil, nil
	}
	return SignedBytes(signed[:end], name, records), s[end:]
}

// SignedBytes appends to the canonical data of an RRSIG record, less the signature, those of a name's records that it covers.
func SignedBytes(signed []byte, name snapshot.Name, records []snapshot.Record) []byte {
	covered, ttl := be.Uint16(signed), be.Uint32(signed[4:])
	var rrset [][]byte
	for _, r := range records {
		if r.Type == covered {
			rrset = append(rrset, canonical(r))
		}
	}
	slices.SortFunc(rrset, bytes.Compare)
	for _, data := range slices.CompactFunc(rrset, bytes.Equal) {
		signed = be.AppendUint16(be.AppendUint16(append(signed, name...), covered), dns.ClassINET)
		signed = append(be.AppendUint16(be.AppendUint32(signed, ttl), uint16(len(data))), data...)
	}
	return signed
}

// A checker reports whether a signature of some bytes is by one key.
type checker func(signed, signature []byte) bool

// checkers reads the public keys of every algorithm that validators must or should have (RFC 8624).
var checkers = map[uint8]func(public []byte) checker{
	dns.RSASHA1:          rsaChecker(crypto.SHA1),
	dns.RSASHA1NSEC3SHA1: rsaChecker(crypto.SHA1),
	dns.RSASHA256:        rsaChecker(crypto.SHA256),
	dns.RSASHA512:        rsaChecker(crypto.SHA512),
	dns.ECDSAP256SHA256:  ecdsaChecker(elliptic.P256(), crypto.SHA256),
	dns.ECDSAP384SHA384:  ecdsaChecker(elliptic.P384(), crypto.SHA384),
	dns.ED25519: func(public []byte) checker {
		return func(signed, signature []byte) bool {
			return len(public) == ed25519.PublicKeySize && ed25519.Verify(public, signed, signature)
		}
	},
	dns.ED448: func(public []byte) checker {
		return func(signed, signature []byte) bool { return ed448.Verify(public, signed, signature, "") }
	},
}

func sum(hash crypto.Hash, data []byte) []byte {
	h := hash.New()
	h.Write(data)
	return h.Sum(nil)
}

func number(data []byte) *big.Int { return new(big.Int).SetBytes(data) }

// ecdsaChecker takes the forms of RFC 6605.
func ecdsaChecker(curve elliptic.Curve, hash crypto.Hash) func([]byte) checker {
	return func(public []byte) checker {
		key, err := ecdsa.ParseUncompressedPublicKey(curve, append([]byte{4}, public...))
		return func(signed, signature []byte) bool {
			half := len(signature) / 2
			return err == nil && len(signature) == len(public) && ecdsa.Verify(key, sum(hash, signed), number(signature[:half]), number(signature[half:]))
		}
	}
}

// maxRSABits bounds a modulus, and so its exponent (RFC 3110, section 2).
const maxRSABits = 4096

// digestInfo is what stands before a digest in an RSA signature (RFC 3110, section 3, and RFC 5702, section 3).
var digestInfo = map[crypto.Hash]string{
	crypto.SHA1:   "\x30\x21\x30\x09\x06\x05\x2b\x0e\x03\x02\x1a\x05\x00\x04\x14",
	crypto.SHA256: "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20",
	crypto.SHA512: "\x30\x51\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x03\x05\x00\x04\x40",
}

// rsaChecker follows RFC 8017, section 8.2.2: it makes the whole block that a true signature gives, and parses none.
func rsaChecker(hash crypto.Hash) func([]byte) checker {
	return func(public []byte) checker {
		e, n := rsaKey(public)
		size := (n.BitLen() + 7) / 8
		padding := size - 3 - len(digestInfo[hash]) - hash.Size()
		if padding < 8 || n.BitLen() > maxRSABits || n.Bit(0) == 0 || e.BitLen() < 2 || e.Cmp(n) >= 0 {
			return func(_, _ []byte) bool { return false }
		}
		start := slices.Concat([]byte{0, 1}, bytes.Repeat([]byte{0xff}, padding), []byte{0}, []byte(digestInfo[hash]))
		return func(signed, signature []byte) bool {
			s := number(signature)
			return len(signature) == size && s.Cmp(n) < 0 && s.Exp(s, e, n).Cmp(number(slices.Concat(start, sum(hash, signed)))) == 0
		}
	}
}

// rsaKey takes the forms of RFC 3110. It returns zeros for a key that is cut short.
func rsaKey(public []byte) (exponent, modulus *big.Int) {
	if len(public) < 3 {
		return number(nil), number(nil)
	}
	size, rest := int(public[0]), public[1:]
	if size == 0 {
		size, rest = int(be.Uint16(rest)), rest[2:]
	}
	if size > len(rest) {
		return number(nil), number(nil)
	}
	return number(rest[:size]), number(rest[size:])
}
