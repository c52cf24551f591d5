package signer

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math/big"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

var be = binary.BigEndian

// Every signature is valid between these dates, which take in both the real one and the simulator's.
var (
	firstInception = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	expiry         = time.Date(2080, 1, 1, 0, 0, 0, 0, time.UTC)
)

// A key is the zone's only one. It follows from a seed, and so do its signatures.
type key struct {
	secret    *big.Int
	dnskey    []byte // the data of its record
	tag       uint16
	inception time.Time // of the signatures that it makes now
}

func newKey(seed int64) key {
	secret, private := scalar("the lab's zone key ", seed)
	public := testnet.Must(private.PublicKey.Bytes())[1:]
	rr := dns.DNSKEY{Flags: dns.ZONE | dns.SEP, Protocol: 3, Algorithm: dns.ECDSAP256SHA256, PublicKey: base64.StdEncoding.EncodeToString(public)}
	data := slices.Concat(be.AppendUint16(nil, rr.Flags), []byte{rr.Protocol, rr.Algorithm}, public)
	return key{secret, data, rr.KeyTag(), firstInception}
}

// sign returns the edit that gives an RRset its signature (RFC 4034, section 3.1.8.1). Names in its data must be in lower case.
func (k key) sign(rrset snapshot.Edit) snapshot.Edit {
	ttl, labels := rrset.Records[0].TTL, byte(0)
	for name := rrset.Name; name != root; name = name.Parent() {
		labels++
	}
	data := append(be.AppendUint16(make([]byte, 0, 83), rrset.Type), dns.ECDSAP256SHA256, labels)
	for _, v := range []uint32{ttl, uint32(expiry.Unix()), uint32(k.inception.Unix())} {
		data = be.AppendUint32(data, v)
	}
	data = append(be.AppendUint16(data, k.tag), root...)

	signed := slices.Clone(data)
	for _, r := range slices.SortedFunc(slices.Values(rrset.Records), func(a, b snapshot.Record) int { return bytes.Compare(a.Data, b.Data) }) {
		signed = be.AppendUint16(be.AppendUint16(append(signed, rrset.Name...), r.Type), dns.ClassINET)
		signed = append(be.AppendUint16(be.AppendUint32(signed, ttl), uint16(len(r.Data))), r.Data...)
	}
	signature := signDigest(k.secret, sha256.Sum256(signed))
	data = append(data, signature[:]...)
	e := replace(rrset.Name, dns.TypeRRSIG, data)
	e.Covers, e.Records[0].TTL = rrset.Type, ttl
	return e
}
