package localsign

import (
	"crypto/sha1"
	"encoding/base32"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// The zone's own chain is never signed here. Each denial is made for its question, of NSEC3 records that span one hash
// (RFC 7129, appendix B). So it denies no other name, in a cache or in a replay, and an unsigned zone gets denials too.
// An answer from a wildcard is signed as its name's own, and needs no proof.

// TypeToAsk returns the type for which to get the reply that [Key.Sign] takes. The zone's NSEC and RRSIG records do not exist here.
func TypeToAsk(rrtype uint16) uint16 {
	if isProof(rrtype) {
		return dns.TypeNone
	}
	return rrtype
}

func isProof(rrtype uint16) bool {
	return rrtype == dns.TypeRRSIG || rrtype == dns.TypeNSEC || rrtype == dns.TypeNSEC3
}

// Sign puts k in the place of the zone's keys, in the reply to a question of that type. It makes signatures only for one who asks for DNSSEC.
func (k *Key) Sign(r *light.Reply, rrtype uint16, dnssec bool, now time.Time) error {
	if r.Apex == "" {
		return nil
	}
	if rrtype == dns.TypeDNSKEY {
		k.replaceKeys(r)
	}
	r.Proofs = nil
	if dnssec {
		r.Proofs = proofsFor(r)
	}
	for i := range r.Additional {
		r.Additional[i].Bare = true
	}
	for _, section := range []light.Section{r.Answers, r.Authority, r.Proofs, r.Additional} {
		for i := range section {
			set := &section[i]
			set.Records = withShortTTL(*set)
			if !dnssec || set.Bare {
				continue
			}
			signature, err := k.sign(r.Apex, set.Owner, set.Records, now)
			if err != nil {
				return err
			}
			set.Records = append(set.Records, signature)
		}
	}
	return nil
}

// replaceKeys has a reply that ends at the apex give k, whether or not the zone has keys.
func (k *Key) replaceKeys(r *light.Reply) {
	own := light.SetOf(r.Apex, []snapshot.Record{{Type: dns.TypeDNSKEY, TTL: maxTTL, Data: k.dnskey}}, dns.TypeDNSKEY)
	last := len(r.Answers) - 1
	switch {
	case r.End.Name == r.Apex && r.End.Absent == "":
		r.Answers = append(r.Answers, own)
		r.Authority = nil
		r.End = light.End{}
	case last >= 0 && r.Answers[last].Owner == r.Apex && r.Answers[last].Type == dns.TypeDNSKEY:
		r.Answers[last] = own
	}
}

// withShortTTL returns a copy of a set's records, all with the least of their TTLs and [maxTTL].
func withShortTTL(set light.RRset) []snapshot.Record {
	records, ttl := slices.Clone(set.Data()), min(set.MaxTTL, maxTTL)
	for _, record := range records {
		ttl = min(ttl, record.TTL)
	}
	for i := range records {
		records[i].TTL = ttl
	}
	return records
}

// proofsFor returns the records that prove a reply's delegation or denial.
func proofsFor(r *light.Reply) light.Section {
	end := r.End
	if end.Name == "" {
		return nil
	}
	delegation := r.Authority[0].Type == dns.TypeNS
	if ds := light.SetOf(end.Name, end.Records, dns.TypeDS); delegation && len(ds.Data()) > 0 {
		return light.Section{ds}
	}
	ttl := withShortTTL(r.Authority[0])[0].TTL // of the NS records, or of the denial
	proofs := light.Section{nsec3(r.Apex, hashOf(end.Name), 1, typesAt(end, r.Apex), ttl)}
	if end.Absent == "" {
		return proofs
	}
	closer := end.Absent
	for closer.Parent() != end.Name {
		closer = closer.Parent()
	}
	for _, absent := range slices.Compact([]snapshot.Name{closer, zone.WildcardAt(end.Name)}) {
		proofs = append(proofs, nsec3(r.Apex, hashOf(absent).plus(-1), 2, nil, ttl))
	}
	return proofs
}

// typesAt lists, in order, the types for which a name answers here.
func typesAt(end light.End, apex snapshot.Name) (types []uint16) {
	for _, record := range end.Records {
		if !isProof(record.Type) {
			types = append(types, record.Type)
		}
	}
	if end.Name == apex {
		types = append(types, dns.TypeDNSKEY)
	} else if slices.Contains(types, dns.TypeNS) { // the rest is the child's
		types = slices.DeleteFunc(types, func(rrtype uint16) bool { return rrtype != dns.TypeNS && rrtype != dns.TypeDS })
	}
	if unsignedDelegation := slices.Equal(types, []uint16{dns.TypeNS}); len(types) > 0 && !unsignedDelegation {
		types = append(types, dns.TypeRRSIG)
	}
	slices.Sort(types)
	return slices.Compact(types)
}

// A hash is that of NSEC3, with no salt and no further iteration.
type hash [sha1.Size]byte

func hashOf(name snapshot.Name) hash { return sha1.Sum([]byte(name)) }

func (h hash) plus(carry int) hash {
	for i := len(h) - 1; i >= 0; i-- {
		sum := int(h[i]) + carry
		h[i] = byte(sum)
		carry = sum >> 8
	}
	return h
}

var hashText = base32.NewEncoding("0123456789abcdefghijklmnopqrstuv")

// nsec3 returns the record at a hash, whose next hash is so much higher.
func nsec3(apex snapshot.Name, at hash, width int, types []uint16, ttl uint32) light.RRset {
	next := at.plus(width)
	data := append([]byte{dns.SHA1, 0, 0, 0, 0, sha1.Size}, next[:]...)
	window := -1 // where the last window of the bitmap begins (RFC 4034, section 4.1.2)
	for _, rrtype := range types {
		number, bit := byte(rrtype>>8), byte(rrtype)
		if window < 0 || data[window] != number {
			window = len(data)
			data = append(data, number, 0)
		}
		for data[window+1] <= bit/8 {
			data = append(data, 0)
			data[window+1]++
		}
		data[len(data)-1] |= 0x80 >> (bit % 8)
	}
	owner := snapshot.Name(hashText.AppendEncode([]byte{32}, at[:])) + apex
	return light.SetOf(owner, []snapshot.Record{{Type: dns.TypeNSEC3, TTL: ttl, Data: data}}, dns.TypeNSEC3)
}
