// Package localsign signs a zone's cosigned answers with a key that never leaves the machine. A resolver that has that key
// as its trust anchor for the zone then takes nothing from the registry's. See docs/local-signing.md.
package localsign

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A Key signs answers. It is safe for concurrent use.
type Key struct {
	private *ecdsa.PrivateKey
	dnskey  []byte // the data of its DNSKEY record
	tag     uint16
	made    signatures
}

const pemType = "PRIVATE KEY"

// keyHeader has the flags ZONE and SEP, protocol 3, and the algorithm.
var keyHeader = []byte{1, 1, 3, dns.ECDSAP256SHA256}

// NewKey returns the text of a file with a new key.
func NewKey() []byte {
	// Neither can fail for this curve.
	private, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	data, _ := x509.MarshalPKCS8PrivateKey(private)
	return pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: data})
}

var errNoKey = errors.New(`it holds no P-256 key: make one with "openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256"`)

// ParseKey reads a P-256 key in PKCS #8 and PEM.
func ParseKey(text []byte) (*Key, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != pemType {
		return nil, errNoKey
	}
	parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
	private, ok := parsed.(*ecdsa.PrivateKey)
	if !ok || private.Curve != elliptic.P256() {
		return nil, errNoKey
	}
	point, err := private.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	k := &Key{private: private, dnskey: slices.Concat(keyHeader, point[1:])}
	k.tag = k.Anchor("\x00").KeyTag()
	return k, nil
}

// Anchor returns the record that a resolver must trust for a zone. It never changes.
func (k *Key) Anchor(apex snapshot.Name) *dns.DNSKEY {
	return &dns.DNSKEY{
		Hdr:   dns.RR_Header{Name: apex.String(), Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET, Ttl: maxTTL},
		Flags: dns.ZONE | dns.SEP, Protocol: 3, Algorithm: dns.ECDSAP256SHA256,
		PublicKey: base64.StdEncoding.EncodeToString(k.dnskey[len(keyHeader):]),
	}
}
