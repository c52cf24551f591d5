package zone

import (
	"bytes"
	"cmp"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

var be = binary.BigEndian

var digestHashes = map[uint8]func() hash.Hash{dns.ZoneMDHashAlgSHA384: sha512.New384, dns.ZoneMDHashAlgSHA512: sha512.New}

func knownDigests(s *snapshot.Snapshot, apex snapshot.Name) []*dns.ZONEMD {
	return slices.DeleteFunc(decode[*dns.ZONEMD](apex, s.Lookup(apex), dns.TypeZONEMD), func(z *dns.ZONEMD) bool {
		return z.Scheme != dns.ZoneMDSchemeSimple || digestHashes[z.Hash] == nil
	})
}

// verifyDigest follows RFC 8976, section 4. One ZONEMD record that matches is enough,
// and those of unknown schemes and algorithms do not count. But if there are only
// such, each must pass the steps that need no digest, or Unbound drops the zone.
func verifyDigest(s *snapshot.Snapshot, apex snapshot.Name) (err error) {
	records := s.Lookup(apex)
	soa, seen := SOA(apex, records), map[[2]uint8]bool{}
	if soa == nil {
		return errors.New("the zone has a ZONEMD record, but no SOA record")
	}
	known := knownDigests(s, apex)
	judged := known
	if len(known) == 0 {
		judged = decode[*dns.ZONEMD](apex, records, dns.TypeZONEMD)
	}
	for _, z := range judged {
		kind := [2]uint8{z.Scheme, z.Hash}
		if seen[kind] {
			return errors.New("the zone has two ZONEMD records of one algorithm")
		}
		seen[kind] = true
	}
	for _, z := range judged {
		switch {
		case z.Serial != soa.Serial:
			err = fmt.Errorf("the ZONEMD record is for serial %d, but the zone's is %d", z.Serial, soa.Serial)
		case len(known) == 0:
		case !matches(z, s, apex):
			err = errors.New("the ZONEMD record does not match the zone")
		default:
			return nil
		}
	}
	return err
}

// matches tries each way in which a signer may have digested the zone.
func matches(z *dns.ZONEMD, s *snapshot.Snapshot, apex snapshot.Name) bool {
	with := func(lookup func(*snapshot.Snapshot, snapshot.Name) []snapshot.Record) bool {
		is := func(records func(snapshot.Name) []snapshot.Record) bool {
			return z.Digest == hex.EncodeToString(digestOf(s, apex, digestHashes[z.Hash](), records))
		}
		// Without a signature, nothing says whether a record is set aside. So first all that look it are taken to be.
		some := false
		if is(func(name snapshot.Name) []snapshot.Record {
			return withOwnTypes(name, lookup(s, name), apex, func(uint16) bool { some = true; return true })
		}) {
			return true
		}
		v := view{apex: apex, keys: keysOf(s, apex)}
		return some && is(func(name snapshot.Name) []snapshot.Record { return v.asSigned(name, lookup(s, name)) })
	}
	return with((*snapshot.Snapshot).Lookup) || SealsOf(s).DNSSEC && with(shadowsOf(s).asKnotDigests)
}

// Digest returns what a ZONEMD record of the simple scheme should hold.
func Digest(s *snapshot.Snapshot, apex snapshot.Name, h hash.Hash) []byte {
	return digestOf(s, apex, h, s.Lookup)
}

func digestOf(s *snapshot.Snapshot, apex snapshot.Name, h hash.Hash, lookup func(snapshot.Name) []snapshot.Record) []byte {
	var wire []byte
	for _, name := range sortedNames(s) {
		records := lookup(name)
		for i := range records {
			records[i].Data = canonical(records[i])
		}
		order := func(a, b snapshot.Record) int {
			return cmp.Or(cmp.Compare(a.Type, b.Type), bytes.Compare(a.Data, b.Data))
		}
		slices.SortFunc(records, order)
		for _, r := range slices.CompactFunc(records, func(a, b snapshot.Record) bool { return order(a, b) == 0 }) {
			if name != apex || r.Type != dns.TypeZONEMD && r.Covers() != dns.TypeZONEMD {
				wire = be.AppendUint16(be.AppendUint16(append(wire[:0], name...), r.Type), dns.ClassINET)
				wire = append(be.AppendUint16(be.AppendUint32(wire, r.TTL), uint16(len(r.Data))), r.Data...)
				h.Write(wire)
			}
		}
	}
	return h.Sum(nil)
}

// foldedNames says where the names are that the canonical form puts in lower case: after
// so many bytes and so many strings. See RFC 4034, section 6.2, and RFC 6840, section 5.1.
var foldedNames = map[uint16]struct{ bytes, strings, names int }{
	dns.TypeNS: {0, 0, 1}, dns.TypeMD: {0, 0, 1}, dns.TypeMF: {0, 0, 1}, dns.TypeCNAME: {0, 0, 1}, dns.TypeSOA: {0, 0, 2},
	dns.TypeMB: {0, 0, 1}, dns.TypeMG: {0, 0, 1}, dns.TypeMR: {0, 0, 1}, dns.TypePTR: {0, 0, 1}, dns.TypeMINFO: {0, 0, 2},
	dns.TypeMX: {2, 0, 1}, dns.TypeRP: {0, 0, 2}, dns.TypeAFSDB: {2, 0, 1}, dns.TypeRT: {2, 0, 1}, dns.TypeSIG: {18, 0, 1},
	dns.TypePX: {2, 0, 2}, dns.TypeNXT: {0, 0, 1}, dns.TypeNAPTR: {4, 3, 1}, dns.TypeKX: {2, 0, 1}, dns.TypeSRV: {6, 0, 1},
	dns.TypeDNAME: {0, 0, 1}, dns.TypeRRSIG: {18, 0, 1},
}

// canonical returns the data of a well-formed record in canonical form.
func canonical(r snapshot.Record) []byte {
	place, ok := foldedNames[r.Type]
	if !ok {
		return r.Data
	}
	data, at := slices.Clone(r.Data), place.bytes
	for range place.strings {
		at += 1 + int(data[at])
	}
	for names := place.names; names > 0; at += 1 + int(data[at]) {
		if data[at] == 0 {
			names--
		}
		for i, c := range data[at+1:][:data[at]] {
			if 'A' <= c && c <= 'Z' {
				data[at+1+i] += 'a' - 'A'
			}
		}
	}
	return data
}
