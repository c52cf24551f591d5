package zone

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"encoding/base64"
	"math/big"
	"slices"

	"github.com/cloudflare/circl/sign/ed448"
	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// checkable lists the algorithms whose signatures can be checked. They are all that validators must or should have (RFC 8624).
var checkable = []uint8{
	dns.RSASHA1, dns.RSASHA1NSEC3SHA1, dns.RSASHA256, dns.RSASHA512, dns.ECDSAP256SHA256, dns.ECDSAP384SHA384, dns.ED25519, dns.ED448,
}

// rootWildcard is the one owner whose signatures the library cannot verify: for a
// signature of 0 labels, it makes the name "*..".
const rootWildcard snapshot.Name = "\x01*\x00"

// verifySignature is [dns.RRSIG.Verify], also for that owner and for Ed448. rrset is those of the records that s covers.
func verifySignature(s *dns.RRSIG, k *dns.DNSKEY, name snapshot.Name, records []snapshot.Record, rrset []dns.RR) error {
	if k.Algorithm == dns.ED448 || name == rootWildcard && s.Labels == 0 {
		return verifyWire(s, k, name, records)
	}
	return s.Verify(k, rrset)
}

// verifyWire does without the library, by RFC 4034, section 3.1.8.1.
func verifyWire(s *dns.RRSIG, k *dns.DNSKEY, name snapshot.Name, records []snapshot.Record) error {
	whole, err := pack(s)
	signature, _ := base64.StdEncoding.DecodeString(s.Signature)
	public, _ := base64.StdEncoding.DecodeString(k.PublicKey)
	if err != nil || dns.CanonicalName(s.SignerName) != k.Hdr.Name || k.Protocol != 3 || k.Flags&dns.ZONE == 0 {
		return dns.ErrKey
	}
	// A signature that counts fewer labels than its owner has is that of a wildcard.
	switch extra := len(labels(nil, name)) - int(s.Labels); {
	case extra < 0:
		return dns.ErrRRset
	case extra > 0:
		for range extra {
			name = name.Parent()
		}
		name = "\x01*" + name
	}
	var rrset [][]byte
	for _, r := range records {
		if r.Type == s.TypeCovered {
			rrset = append(rrset, canonical(r))
		}
	}
	slices.SortFunc(rrset, bytes.Compare)
	signed := canonical(snapshot.Record{Type: dns.TypeRRSIG, Data: whole[:len(whole)-len(signature)]})
	for _, data := range slices.CompactFunc(rrset, bytes.Equal) {
		signed = be.AppendUint16(be.AppendUint16(append(signed, name...), s.TypeCovered), dns.ClassINET)
		signed = append(be.AppendUint16(be.AppendUint32(signed, s.OrigTtl), uint16(len(data))), data...)
	}
	var valid bool
	switch hash := dns.AlgorithmToHash[k.Algorithm]; k.Algorithm {
	case dns.ED25519:
		valid = len(public) == ed25519.PublicKeySize && ed25519.Verify(public, signed, signature)
	case dns.ED448:
		valid = ed448.Verify(public, signed, signature, "")
	case dns.ECDSAP256SHA256:
		valid = verifyECDSA(elliptic.P256(), public, sum(hash, signed), signature)
	case dns.ECDSAP384SHA384:
		valid = verifyECDSA(elliptic.P384(), public, sum(hash, signed), signature)
	case dns.RSASHA1, dns.RSASHA1NSEC3SHA1, dns.RSASHA256, dns.RSASHA512:
		valid = verifyRSA(hash, public, sum(hash, signed), signature)
	default:
		return dns.ErrAlg
	}
	if !valid {
		return dns.ErrSig
	}
	return nil
}

func sum(hash crypto.Hash, data []byte) []byte {
	h := hash.New()
	h.Write(data)
	return h.Sum(nil)
}

// verifyECDSA takes the forms of RFC 6605.
func verifyECDSA(curve elliptic.Curve, public, digest, signature []byte) bool {
	key, err := ecdsa.ParseUncompressedPublicKey(curve, append([]byte{4}, public...))
	half := len(signature) / 2
	return err == nil && len(signature) == len(public) &&
		ecdsa.Verify(key, digest, new(big.Int).SetBytes(signature[:half]), new(big.Int).SetBytes(signature[half:]))
}

// verifyRSA takes the forms of RFC 3110. Like the library, it allows an exponent of 4 bytes and a modulus of 512.
func verifyRSA(hash crypto.Hash, public, digest, signature []byte) bool {
	if len(public) < 64 || public[0] < 1 || public[0] > 4 || len(public) > 1+int(public[0])+512 {
		return false
	}
	exponent, modulus := public[1:][:public[0]], public[1:][public[0]:]
	key := rsa.PublicKey{N: new(big.Int).SetBytes(modulus), E: int(new(big.Int).SetBytes(exponent).Int64())}
	return rsa.VerifyPKCS1v15(&key, hash, digest, signature) == nil
}
