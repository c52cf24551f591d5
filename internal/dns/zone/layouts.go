package zone

import (
	"bytes"
	"crypto/x509"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"halden.example/halden/snapshot"
)

// This file is what DNS servers demand of a record's data, beyond [snapshot.Record.Check]. Witnesses
// do not run it, so it may grow with the servers. e2e/servers_test.go holds it against them.

// An rdata is the part of a record's data that is yet to be read.
type rdata = cryptobyte.String

// A part reads one part of a record's data, and reports whether that is well-formed.
type part func(*rdata) bool

// layouts gives the parts of each type. Nothing may follow the last.
var layouts = map[uint16][]part{
	typeWKS:          {skip(5), trimmedBits(8192)},
	dns.TypeX25:      {characters(matching(`^[0-9]{4,}$`))},
	dns.TypeISDN:     {anyCharacters, optional(anyCharacters)},
	dns.TypeNSAPPTR:  {wireName},
	dns.TypeSIG:      {signatureData},
	dns.TypeKEY:      {keyOrNone},
	dns.TypeGPOS:     {anyCharacters, anyCharacters, anyCharacters},
	dns.TypeLOC:      {location},
	dns.TypeNXT:      {wireName, func(d *rdata) bool { return d.Empty() || (*d)[0] < 0x80 }, trimmedBits(16)},
	dns.TypeATMA:     {atmAddress},
	dns.TypeNAPTR:    {skip(4), anyCharacters, anyCharacters, characters(whole(isSubstitution)), wireName},
	dns.TypeCERT:     {skip(6), anyRest},
	typeA6:           {a6},
	typeSINK:         {skip(3), anyRest},
	dns.TypeAPL:      {repeated(addressPrefix)},
	dns.TypeIPSECKEY: {ipsecGateway, skip(1), anyRest},
	dns.TypeRRSIG:    {signerFits, signatureData},
	dns.TypeNSEC:     {wireName, skip(1), anyRest},
	dns.TypeDNSKEY:   {keyData},
	dns.TypeNSEC3:    {nextHash, anyRest},
	dns.TypeHIP:      {hostIdentity, optional(repeated(wireName))},
	dns.TypeNINFO:    {repeated(anyCharacters)},
	dns.TypeRKEY:     {func(d *rdata) bool { return len(*d) > 1 && be.Uint16(*d) == 0 }, keyData},
	dns.TypeTALINK:   {wireName, wireName},
	dns.TypeCDNSKEY:  {keyData},
	dns.TypeSVCB:     {serviceBinding},
	dns.TypeHTTPS:    {serviceBinding},
	typeDSYNC:        {skip(5), wireName},
	dns.TypeNID:      {skip(10)},
	dns.TypeL32:      {skip(6)},
	dns.TypeL64:      {skip(10)},
	dns.TypeLP:       {skip(2), wireName},
	dns.TypeEUI48:    {skip(6)},
	dns.TypeEUI64:    {skip(8)},
	dns.TypeCAA:      {skip(1), characters(matching(`^[0-9A-Za-z]+$`)), anyRest},
	dns.TypeAVC:      {repeated(anyCharacters)},
	typeDOA:          {skip(9), anyCharacters, anyRest},
	dns.TypeAMTRELAY: {multicastRelay},
	dns.TypeRESINFO:  {repeated(anyCharacters)},
	typeWALLET:       {repeated(anyCharacters)},
	dns.TypeTA:       {likeDS},
	dns.TypeDLV:      {likeDS},
}

// formless lists the types that have a name, and whose data may be empty, as that of an unknown type may.
var formless = []uint16{dns.TypeNULL, dns.TypeAPL, dns.TypeUINFO, dns.TypeUID, dns.TypeGID, dns.TypeUNSPEC, dns.TypeReserved}

// serversRead reports whether DNS servers can read the data of a record that has passed its own Check.
func serversRead(r snapshot.Record) bool {
	if len(r.Data) == 0 {
		return slices.Contains(formless, r.Type) || strings.HasPrefix(formatType(r.Type), "TYPE")
	}
	parts := layouts[r.Type]
	return parts == nil || consistsOf(r.Data, parts...)
}

func consistsOf(d rdata, parts ...part) bool {
	for _, read := range parts {
		if !read(&d) {
			return false
		}
	}
	return d.Empty()
}

func skip(n int) part { return func(d *rdata) bool { return d.Skip(n) } }

func anyRest(d *rdata) bool { return d.Skip(len(*d)) }

// whole reads all that is left.
func whole(valid func([]byte) bool) part {
	return func(d *rdata) bool { return valid(*d) && anyRest(d) }
}

func matching(pattern string) part { return whole(regexp.MustCompile(pattern).Match) }

func optional(p part) part { return func(d *rdata) bool { return d.Empty() || p(d) } }

// repeated reads a part once or more, up to the end.
func repeated(p part) part {
	return func(d *rdata) bool {
		for p(d) {
			if d.Empty() {
				return true
			}
		}
		return false
	}
}

// characters reads a byte of length, and so many more.
func characters(content part) part {
	return func(d *rdata) bool {
		var text rdata
		return d.ReadUint8LengthPrefixed(&text) && consistsOf(text, content)
	}
}

var (
	anyCharacters = characters(anyRest)
	likeDS        = whole(func(data []byte) bool { return snapshot.Record{Type: dns.TypeDS, Data: data}.Check() == nil })
)

// trimmedBits is a bitmap of up to so many bytes, the last of which is not zero.
func trimmedBits(limit int) part {
	return whole(func(bits []byte) bool { return len(bits) == 0 || len(bits) <= limit && bits[len(bits)-1] != 0 })
}

// wireName reads an uncompressed name.
func wireName(d *rdata) bool { return countLabels(d) >= 0 }

// countLabels reads an uncompressed name, or returns -1.
func countLabels(d *rdata) int {
	var label rdata
	for count, left := 0, len(*d); d.ReadUint8LengthPrefixed(&label) && len(label) <= 63 && left-len(*d) <= 255; count++ {
		if label.Empty() {
			return count
		}
	}
	return -1
}

// keyData is RFC 4034, section 2.1.
func keyData(d *rdata) bool {
	var algorithm uint8
	return d.Skip(3) && d.ReadUint8(&algorithm) && keyMaterial(d, algorithm)
}

// keyOrNone has no key if the first two bits say so (RFC 2535, section 3.1.2).
func keyOrNone(d *rdata) bool {
	if (*d)[0] >= 0xc0 {
		return d.Skip(4)
	}
	return keyData(d)
}

// signatureData is RFC 4034, section 3.1. One that covers no type belongs to a message, and not to a zone.
func signatureData(d *rdata) bool {
	var covered uint16
	var algorithm uint8
	return d.ReadUint16(&covered) && covered != 0 && d.ReadUint8(&algorithm) && d.Skip(15) && wireName(d) && keyMaterial(d, algorithm)
}

// signerFits reads nothing, and reports whether a signature counts at least the labels of its signer.
func signerFits(d *rdata) bool { return countLabels(new((*d)[18:])) <= int((*d)[3]) }

// keyMaterial reads a key or a signature. That of a private algorithm begins by naming it (RFC 4034, appendix A.1.1).
func keyMaterial(d *rdata, algorithm uint8) bool {
	switch algorithm {
	case dns.PRIVATEDNS:
		return wireName(d) && anyRest(d)
	case dns.PRIVATEOID: // BIND 9.18 does not look, and its later versions do
		return characters(objectIdentifier)(d) && anyRest(d)
	}
	return d.Skip(1) && anyRest(d)
}

func objectIdentifier(d *rdata) bool {
	var content rdata
	return d.ReadASN1(&content, asn1.OBJECT_IDENTIFIER) && new(x509.OID).UnmarshalBinary(content) == nil
}

// nextHash reads an NSEC3 record up to its types. The hash must fit a label.
func nextHash(d *rdata) bool {
	var algorithm uint8
	var hash rdata
	return d.ReadUint8(&algorithm) && d.Skip(3) && anyCharacters(d) && d.ReadUint8LengthPrefixed(&hash) &&
		1 <= len(hash) && len(hash) <= 39 && (algorithm != dns.SHA1 || len(hash) == 20)
}

// location is RFC 1876, which defines only version 0.
func location(d *rdata) bool {
	data := *d
	if anyRest(d); data[0] != 0 {
		return true
	}
	for _, size := range data[1:4] {
		if digit, power := size>>4, size&15; size != 0 && (digit == 0 || digit > 9 || power > 9) {
			return false
		}
	}
	within := func(degrees uint32, angle []byte) bool {
		const zero, perDegree = 1 << 31, 3_600_000
		return zero-degrees*perDegree <= be.Uint32(angle) && be.Uint32(angle) <= zero+degrees*perDegree
	}
	return within(90, data[4:]) && within(180, data[8:])
}

// atmAddress is the number of a format, and an address. In format 1 that is all digits.
func atmAddress(d *rdata) bool {
	var format uint8
	return d.ReadUint8(&format) && !d.Empty() && (format != 1 || len(bytes.Trim(*d, "0123456789")) == 0) && anyRest(d)
}

// a6 is RFC 2874, section 3.1.1: the length of a prefix, the other bits of an address, and the prefix's name.
func a6(d *rdata) bool {
	var prefix uint8
	var suffix []byte
	return d.ReadUint8(&prefix) && prefix <= 128 && d.ReadBytes(&suffix, 16-int(prefix)/8) &&
		(len(suffix) == 0 || suffix[0] <= 0xff>>(prefix%8)) && (prefix == 0 || wireName(d))
}

// addressPrefix is one item of RFC 3123.
func addressPrefix(d *rdata) bool {
	var family uint16
	var prefix, size uint8
	var address []byte
	if !d.ReadUint16(&family) || !d.ReadUint8(&prefix) || !d.ReadUint8(&size) || !d.ReadBytes(&address, int(size&0x7f)) {
		return false
	}
	limit := 127
	switch family {
	case 1:
		limit = 4
	case 2:
		limit = 16
	}
	return int(prefix) <= 8*limit && consistsOf(address, trimmedBits(limit))
}

// gateways are those of RFC 4025 and RFC 8777, by their number: none, IPv4, IPv6 and a name.
var gateways = []part{skip(0), skip(4), skip(16), wireName}

func ipsecGateway(d *rdata) bool {
	var kind uint8
	return d.Skip(1) && d.ReadUint8(&kind) && d.Skip(1) && int(kind) < len(gateways) && gateways[kind](d)
}

func multicastRelay(d *rdata) bool {
	var kind uint8
	if !d.Skip(1) || !d.ReadUint8(&kind) {
		return false
	}
	if kind &= 0x7f; int(kind) < len(gateways) {
		return gateways[kind](d)
	}
	return anyRest(d)
}

// hostIdentity is the tag and the key of RFC 8005, section 5.
func hostIdentity(d *rdata) bool {
	var tag uint8
	var key uint16
	return d.ReadUint8(&tag) && d.Skip(1) && d.ReadUint16(&key) && tag > 0 && key > 0 && d.Skip(int(tag)+int(key))
}
