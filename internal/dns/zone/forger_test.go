package zone

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A forger signs a registry's zone, in ways that change from a seed, and makes mistakes when it is asked to.
type forger struct {
	*registry
	chains    []chain // the first is in use
	omit      uint32  // of four names that opt-out may leave out, how many it does
	optOut    uint32  // of four spans that need no opt-out flag, how many have it
	nested    uint32  // of four nested delegations, how many are in the chains, as PowerDNS has them
	published []int   // indexes of testKeys
	signing   []int
	apex      string // a further record, or ""
	epoch     uint32 // moves the dates of some signatures
	made      map[string][]byte
}

type testKey struct {
	*dns.DNSKEY
	secret ed25519.PrivateKey
	tag    uint16
}

// testKeys has four keys. The second is revoked, and the last two have one tag.
var testKeys = sync.OnceValue(func() []testKey {
	newKey := func(seed uint32, flags uint16) testKey {
		secret := ed25519.NewKeyFromSeed(be.AppendUint32(make([]byte, 28), seed))
		public := base64.StdEncoding.EncodeToString(secret.Public().(ed25519.PublicKey))
		k := must(dns.NewRR(fmt.Sprint("test. 60 DNSKEY ", flags, " 3 15 ", public))).(*dns.DNSKEY)
		return testKey{k, secret, k.KeyTag()}
	}
	byTag := map[uint16]testKey{}
	for seed := uint32(2); ; seed++ {
		k := newKey(seed, dns.ZONE)
		if twin, found := byTag[k.KeyTag()]; found {
			return []testKey{newKey(0, dns.ZONE), newKey(1, dns.ZONE|dns.REVOKE), twin, k}
		}
		byTag[k.KeyTag()] = k
	}
})

const unsalted, salted chain = "\x01\x00\x00\x00\x00", "\x01\x00\x00\x01\x01\xab"

func newForger(r *registry, c chain) *forger {
	return &forger{registry: r, chains: []chain{c}, published: []int{0}, signing: []int{0}, made: map[string][]byte{}}
}

// drift changes one thing: mostly a registration.
func (f *forger) drift() {
	someChain := func() chain { return pick(f.Rand, nsec, unsalted, unsalted, salted) }
	someKeys := func() []int { return pick(f.Rand, []int{0}, []int{0}, []int{0, 1}, []int{0, 2}, []int{0, 2, 3}) }
	switch f.IntN(24) {
	case 0:
		f.chains = slices.Compact([]chain{someChain(), someChain()}[:1+f.IntN(2)])
	case 1:
		f.omit = f.Uint32N(5)
	case 2:
		f.optOut = pick[uint32](f.Rand, 0, 2, 4)
	case 3:
		f.published = someKeys()
	case 4:
		f.signing = slices.DeleteFunc(someKeys(), func(k int) bool { return k == 3 })
	case 5:
		f.apex = pick(f.Rand, "", "", "", "DNAME example.", "ZONEMD 1 1 200 "+strings.Repeat("00", 12))
	case 6:
		f.epoch++
	case 7, 8:
		f.nested = pick[uint32](f.Rand, 0, 2, 4)
	default:
		f.step()
	}
}

// lot is a number below 4 that stays the same for a name.
func lot(name snapshot.Name) uint32 { return crc32.ChecksumIEEE([]byte(name)) % 4 }

func adding(rr dns.RR) snapshot.Edit {
	name, r, err := Record(rr)
	return snapshot.Edit{Op: snapshot.Add, Name: name, Records: []snapshot.Record{must(r, err)}}
}

// chained returns s with keys and chains, and no signatures. The intruders are hidden names that get links too, which list the types of their records.
func (f *forger) chained(s *snapshot.Snapshot, sloppy bool, intruders ...existing) *snapshot.Snapshot {
	var edits []snapshot.Edit
	for _, k := range f.published {
		edits = append(edits, adding(dns.Copy(testKeys()[k].DNSKEY)))
	}
	if f.apex != "" {
		edits = append(edits, adding(must(dns.NewRR("test. 60 "+f.apex))))
	}
	if c := f.chains[0]; c != nsec {
		edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: testApex, Records: []snapshot.Record{{Type: dns.TypeNSEC3PARAM, Data: []byte(c)}}})
	}
	s = must(Apply(s, edits))
	names := existingNames(nodesOf(s, testApex), testApex)
	for _, n := range nestedCutsOf(nodesOf(s, testApex)) {
		if lot(n.name) < f.nested && !slices.ContainsFunc(intruders, func(e existing) bool { return e.name == n.name }) {
			names = append(names, existing{node: n})
		}
	}
	names = append(names, intruders...)
	for _, c := range f.chains {
		s = must(Apply(s, f.links(c, names, sloppy)))
	}
	return s
}

// intruder is a hidden name whose link lists those types, whatever records it has.
func intruder(name snapshot.Name, types ...uint16) existing {
	n := node{name: name, hidden: true}
	for _, rrtype := range types {
		n.records = append(n.records, snapshot.Record{Type: rrtype})
	}
	return existing{node: n}
}

// intruded is [forger.chained] with a link for one more hidden name, which may be a new delegation or have no records.
func (f *forger) intruded(s *snapshot.Snapshot) *snapshot.Snapshot {
	hiders := slices.DeleteFunc(nodesOf(s, testApex), func(n node) bool { return n.name == testApex || !n.hides() })
	if len(hiders) == 0 {
		return f.chained(s, false)
	}
	name := pick[snapshot.Name](f.Rand, "\x02ns", "\x02ns", "\x03www", "\x01\x00", "\x01*", "\x02ns\x02co") + pick(f.Rand, hiders...).name
	if f.IntN(4) > 0 {
		s = must(Apply(s, []snapshot.Edit{{Op: snapshot.Add, Name: name, Records: []snapshot.Record{{Type: dns.TypeNS, TTL: 60, Data: []byte(testApex)}}}}))
	}
	types := pick(f.Rand, nil, []uint16{dns.TypeA}, []uint16{dns.TypeNS}, []uint16{dns.TypeNS}, []uint16{dns.TypeNS, dns.TypeDS}, []uint16{dns.TypeNS, dns.TypeSOA})
	return f.chained(s, false, intruder(name, types...))
}

// links makes a chain. If it is sloppy, one name is left out, or is out of order, or one span loses its flag.
func (f *forger) links(c chain, names []existing, sloppy bool) (edits []snapshot.Edit) {
	type place struct {
		owner  snapshot.Name
		types  []uint16
		optOut bool
	}
	omitted := map[snapshot.Name]bool{}
	for _, e := range names {
		omitted[e.name] = c == nsec && !e.answers() && !e.hidden || c != nsec && e.mayLack && lot(e.name) < f.omit
	}
	var places []place
	var highest []snapshot.Name
	for _, e := range names {
		if owner := c.owner(e.name, testApex); !omitted[e.name] {
			places = append(places, place{owner, node{records: e.records, cut: e.cut}.types(), lot(owner) < f.optOut})
		} else if !omitted[e.name.Parent()] {
			highest = append(highest, owner)
		}
	}
	slices.SortFunc(places, func(a, b place) int { return Compare(a.owner, b.owner) })
	for _, owner := range highest {
		i, _ := slices.BinarySearchFunc(places, owner, func(p place, owner snapshot.Name) int { return Compare(p.owner, owner) })
		places[(i+len(places)-1)%len(places)].optOut = true
	}
	if sloppy {
		switch i, j := f.IntN(len(places)), f.IntN(len(places)); f.IntN(5) {
		case 0:
			places[i], places[j] = places[j], places[i]
		case 1, 2:
			places = slices.Delete(places, i, i+1)
		default:
			places[i].optOut = false
		}
	}
	for i, p := range places {
		next := places[(i+1)%len(places)].owner
		header := dns.RR_Header{Name: p.owner.String(), Rrtype: dns.TypeNSEC, Class: dns.ClassINET}
		if c == nsec {
			edits = append(edits, adding(&dns.NSEC{Hdr: header, NextDomain: next.String(), TypeBitMap: p.types}))
			continue
		}
		header.Rrtype = dns.TypeNSEC3
		rr := &dns.NSEC3{
			Hdr: header, Hash: dns.SHA1, Iterations: uint16(c.iterations()), SaltLength: c[4], Salt: fmt.Sprintf("%x", string(c[5:])),
			HashLength: 20, NextDomain: string(next[1:33]), TypeBitMap: p.types,
		}
		if p.optOut {
			rr.Flags = optOutFlag
		}
		edits = append(edits, adding(rr))
	}
	return edits
}

func (f *forger) signed(s *snapshot.Snapshot) *snapshot.Snapshot {
	var edits []snapshot.Edit
	for _, n := range nodesOf(s, testApex) {
		for _, rrtype := range n.signed() {
			for _, k := range f.signing {
				edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: n.name, Records: []snapshot.Record{f.signature(n, rrtype, k)}})
			}
		}
	}
	return must(Apply(s, edits))
}

// signature begins before second 1,000, and lasts for up to as long.
func (f *forger) signature(n node, rrtype uint16, k int) snapshot.Record {
	key, count := testKeys()[k], len(labels(nil, snapshot.Name(strings.TrimPrefix(string(n.name), "\x01*"))))
	dates := crc32.ChecksumIEEE(fmt.Append(nil, n.name, rrtype, k, (f.epoch+lot(n.name))/4))
	fields := append(be.AppendUint16(nil, rrtype), dns.ED25519, byte(count))
	fields = append(fields, timesKey(60, dates%1000+dates/1000%1000, dates%1000)...)
	fields = append(be.AppendUint16(fields, key.tag), testApex...)
	var rrset [][]byte
	for _, r := range n.rrset(rrtype) {
		rrset = append(rrset, canonical(r))
	}
	slices.SortFunc(rrset, bytes.Compare)
	message := string(fields)
	for _, data := range slices.CompactFunc(rrset, bytes.Equal) {
		message += string(n.name) + typesKey(rrtype, dns.ClassINET, 0, 60, uint16(len(data))) + string(data)
	}
	if f.made[message] == nil {
		f.made[message] = append(fields, ed25519.Sign(key.secret, []byte(message))...)
	}
	return snapshot.Record{Type: dns.TypeRRSIG, TTL: 60, Data: f.made[message]}
}

// spoil returns s with one name, or one of its types, as in another zone, or with one record gone or altered.
func (f *forger) spoil(s, other *snapshot.Snapshot) *snapshot.Snapshot {
	if edits := snapshot.Diff(s, other); edits != nil && f.IntN(2) == 0 {
		return must(Apply(s, []snapshot.Edit{pick(f.Rand, edits...)}))
	}
	n := pick(f.Rand, nodesOf(s, testApex)...)
	r := pick(f.Rand, n.records...)
	altered := snapshot.Record{Type: r.Type, TTL: r.TTL, Data: slices.Clone(r.Data)}
	altered.Data[f.IntN(len(r.Data))] ^= 1 << f.IntN(8)
	remove := snapshot.Edit{Op: snapshot.Remove, Name: n.name, Records: []snapshot.Record{r}}
	add := snapshot.Edit{Op: snapshot.Add, Name: n.name, Records: []snapshot.Record{altered}}
	if check(n.name, altered) != nil {
		add = remove
	}
	return must(Apply(s, pick(f.Rand, []snapshot.Edit{remove}, []snapshot.Edit{add}, []snapshot.Edit{remove, add})))
}

// withTypes returns s with the records of some types as they are in another zone.
func withTypes(s, other *snapshot.Snapshot, types ...uint16) *snapshot.Snapshot {
	var edits []snapshot.Edit
	for d := range snapshot.Differences(s, other) {
		for _, rrtype := range types {
			edits = append(edits, snapshot.Edit{Op: snapshot.Remove, Name: d.Name, Type: rrtype})
			if rrset := (node{records: d.New}).rrset(rrtype); len(rrset) > 0 {
				edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: d.Name, Records: rrset})
			}
		}
	}
	return must(Apply(s, edits))
}
