package zone

import "github.com/miekg/dns"

// This file says how a zone file spells the data of each type.

// The types that BIND knows and the library does not.
const (
	typeWKS    = 11
	typeNSAP   = 22
	typeA6     = 38
	typeSINK   = 40
	typeDSYNC  = 66
	typeHHIT   = 67
	typeBRID   = 68
	typeDOA    = 259
	typeWALLET = 262
)

var moreTypes = map[string]uint16{
	"WKS": typeWKS, "NSAP": typeNSAP, "A6": typeA6, "SINK": typeSINK, "DSYNC": typeDSYNC,
	"HHIT": typeHHIT, "BRID": typeBRID, "DOA": typeDOA, "WALLET": typeWALLET,
}

// Words that may stand for numbers.
var (
	algorithmWords = map[string]uint64{
		"RSAMD5": 1, "DH": 2, "DSA": 3, "RSASHA1": 5, "NSEC3DSA": 6, "DSA-NSEC3-SHA1": 6, "NSEC3RSASHA1": 7, "RSASHA1-NSEC3-SHA1": 7,
		"RSASHA256": 8, "RSASHA512": 10, "ECCGOST": 12, "ECC-GOST": 12, "ECDSAP256SHA256": 13, "ECDSA256": 13, "ECDSAP384SHA384": 14,
		"ECDSA384": 14, "ED25519": 15, "ED448": 16, "INDIRECT": 252, "PRIVATEDNS": 253, "PRIVATEOID": 254,
	}
	digestWords      = map[string]uint64{"SHA-1": 1, "SHA1": 1, "SHA-256": 2, "SHA256": 2, "GOST": 3, "SHA-384": 4, "SHA384": 4}
	hashWords        = map[string]uint64{"SHA-1": 1}
	schemeWords      = map[string]uint64{"NOTIFY": 1}
	keyProtocolWords = map[string]uint64{"NONE": 0, "TLS": 1, "EMAIL": 2, "DNSSEC": 3, "IPSEC": 4, "ALL": 255}
	keyFlagWords     = map[string]uint64{"KSK": 1, "USER": 0, "ZONE": 0x100, "HOST": 0x200, "NOCONF": 0x4000, "NOAUTH": 0x8000, "NOKEY": 0xc000}
	certificateWords = map[string]uint64{"PKIX": 1, "SPKI": 2, "PGP": 3, "IPKIX": 4, "ISPKI": 5, "IPGP": 6, "ACPKIX": 7, "IACPKIX": 8, "URI": 253, "OID": 254}
)

// fields reads the fields of a type in turn. It reports whether the type has any other form than the generic one.
func (d *dataReader) fields(rrtype uint16) bool {
	switch rrtype {
	case dns.TypeA:
		d.address(4)
	case dns.TypeAAAA:
		d.address(16)
	case dns.TypeNS, dns.TypeCNAME, dns.TypeDNAME, dns.TypePTR, dns.TypeNSAPPTR, dns.TypeMD, dns.TypeMF, dns.TypeMB, dns.TypeMG, dns.TypeMR:
		d.name()
	case dns.TypeMINFO, dns.TypeRP, dns.TypeTALINK:
		d.name().name()
	case dns.TypeMX, dns.TypeAFSDB, dns.TypeRT, dns.TypeKX, dns.TypeLP:
		d.uint(16).name()
	case dns.TypePX:
		d.uint(16).name().name()
	case dns.TypeSOA:
		d.name().name().uint(32).seconds().seconds().seconds().seconds()
	case dns.TypeSRV:
		d.uint(16).uint(16).uint(16).name()
	case dns.TypeNAPTR:
		d.uint(16).uint(16).strings(3, 3).name()
	case dns.TypeTXT, dns.TypeSPF, dns.TypeNINFO, dns.TypeAVC, dns.TypeRESINFO, typeWALLET:
		d.strings(1, len(d.words))
	case dns.TypeHINFO:
		d.strings(2, 2)
	case dns.TypeISDN:
		d.strings(1, 2)
	case dns.TypeGPOS:
		d.strings(3, 3)
	case dns.TypeX25:
		d.x25()
	case dns.TypeCAA:
		d.uint(8).bare().strings(1, 1).longString()
	case dns.TypeURI:
		d.uint(16).uint(16).quoted().longString()

	case dns.TypeDS, dns.TypeCDS, dns.TypeDLV, dns.TypeTA:
		d.uint(16).named(8, algorithmWords).named(8, digestWords).hex()
	case dns.TypeDNSKEY, dns.TypeCDNSKEY, dns.TypeRKEY:
		d.keyFlags().named(8, keyProtocolWords).named(8, algorithmWords).base64()
	case dns.TypeKEY:
		if d.keyFlags().named(8, keyProtocolWords).named(8, algorithmWords); d.data[0] < 0xc0 { // or it says that it has no key
			d.base64()
		}
	case dns.TypeRRSIG:
		d.rrtype().named(8, algorithmWords).uint(8).uint(32).moment().moment().uint(16).name().base64()
	case dns.TypeSIG:
		d.rrtype().named(8, algorithmWords).uint(8).uint(32).date().date().uint(16).name().base64()
	case dns.TypeNSEC:
		d.name().types(1)
	case dns.TypeNSEC3:
		d.named(8, hashWords).uint(8).uint(16).salt().hashedName().types(0)
	case dns.TypeNSEC3PARAM:
		d.named(8, hashWords).uint(8).uint(16).salt()
	case dns.TypeCSYNC:
		d.uint(32).uint(16).types(0)
	case typeDSYNC:
		d.rrtype().named(8, schemeWords).uint(16).name()
	case dns.TypeZONEMD:
		d.uint(32).uint(8).uint(8).hex()

	case dns.TypeSSHFP:
		if d.uint(8).uint(8); d.more() {
			d.hex()
		}
	case dns.TypeTLSA, dns.TypeSMIMEA:
		d.uint(8).uint(8).uint(8).hex()
	case dns.TypeCERT:
		d.named(16, certificateWords).uint(16).named(8, algorithmWords).base64()
	case dns.TypeDHCID, dns.TypeOPENPGPKEY, typeHHIT, typeBRID:
		d.base64()
	case dns.TypeEID, dns.TypeNIMLOC:
		d.hex()
	case typeSINK:
		if d.uint(8).uint(8).uint(8); d.more() {
			d.base64()
		}
	case typeDOA:
		if d.uint(32).uint(32).uint(8).strings(1, 1); !d.skip("-") {
			d.base64()
		}
	case dns.TypeNID, dns.TypeL64:
		d.uint(16).hexGroups(4, 16, ":")
	case dns.TypeL32:
		d.uint(16).address(4)
	case dns.TypeEUI48:
		d.hexGroups(6, 8, "-")
	case dns.TypeEUI64:
		d.hexGroups(8, 8, "-")

	case dns.TypeSVCB, dns.TypeHTTPS:
		d.uint(16).serviceTarget().serviceParameters()
	case dns.TypeLOC:
		d.location()
	case dns.TypeAPL:
		d.prefixes()
	case dns.TypeIPSECKEY:
		d.uint(8).uint(8).uint(8)
		d.gateway(uint64(d.data[1])).base64()
	case dns.TypeAMTRELAY:
		discovery, kind := d.uint(8).number(1, nil), d.number(7, nil)
		d.put(8, discovery<<7|kind).gateway(kind)
	case dns.TypeHIP:
		d.hostIdentity()
	case typeWKS:
		d.wellKnownServices()
	case typeNSAP:
		d.nsap()
	case dns.TypeATMA:
		d.atma()
	case dns.TypeNXT:
		d.name().lowTypes()
	case typeA6:
		d.a6()
	default:
		return false
	}
	return true
}
