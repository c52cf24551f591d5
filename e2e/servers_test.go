package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

var (
	recordSeed    = flag.Uint64("record-seed", 1, "the seed of the records that are held against DNS servers")
	recordsOfEach = flag.Int("records", 200, "how many of those to draw for each type")
)

// bareZone returns the least zone, with the apex zN.
func bareZone(n int) *snapshot.Snapshot {
	return testzone.Edit(snapshot.Empty(), fmt.Sprintf("add z%d. SOA ns.example. h.example. 1 3600 3600 86400 60", n), fmt.Sprintf("add z%d. NS ns.example.", n))
}

// A drawer makes up data for records, from pieces that are often nearly right.
type drawer struct{ *rand.Rand }

func (d drawer) some(most int, pieces ...string) (text string) {
	for range 1 + d.IntN(most) {
		text += pieces[d.IntN(len(pieces))]
	}
	return text
}

func (d drawer) noise(size int) string {
	data, small := make([]byte, size), d.IntN(5)
	for i := range data {
		if data[i] = byte(d.Uint32()); d.IntN(4) < small {
			data[i] = byte(d.IntN(2) * d.IntN(5))
		}
	}
	return string(data)
}

func withLength(text string) string { return string([]byte{byte(len(text))}) + text }

func (d drawer) data(rrtype uint16) string {
	switch {
	case d.IntN(4) == 0:
	case rrtype == dns.TypeNAPTR:
		set := "[" + d.some(4, "a", "z", "-", "0-9", "^", "]", "[", "[:digit:]", "[:x:]", "[.a.]", "[=a=]", `\`, ":", "\xe9") + "]"
		pattern := d.some(5, "a", ".", "(", ")", "(.*)", "|", "*", "+", "?", "^", "$", `\1`, `\.`, `\`, "{", "{2}", "{2,1}", "{1,256}", "{1,}", "{1", "[", set, set, set)
		return "\x00\x01\x00\x01\x01u\x00" + withLength(strings.ReplaceAll("!"+pattern+"!"+d.some(1, "x", "x", "", `\1`, `\0`, `\!`, `\\2`)+d.some(1, "!", "!", "!", "!i", "!x", "", "!!"), "!", d.some(1, "!", "!", "!", "/", "i", "\xff"))) + "\x00"
	case rrtype == dns.TypeSVCB || rrtype == dns.TypeHTTPS:
		data := "\x00" + d.some(1, "\x00", "\x01") + "\x00"
		for key, value := range []string{
			d.some(2, "\x00\x00", "\x00\x01", "\x00\x03", "\x00"), d.some(2, "\x02h2", "\x02h3", "\x00", "\x05h", ""), d.some(1, "", "", "x"), d.noise(1 + d.IntN(3)),
			d.noise(2 * d.IntN(5)), d.noise(d.IntN(4)), d.some(2, "", "x", strings.Repeat("\x00", 10)+"\xff\xffabcd"),
			d.some(1, "/", "/", "/", "") + d.some(3, "q", "{?dns}", "{?dns}", "%2f", "%", "\xff", "}", "{"+d.some(4, "?", "dns", "x", ",", ",dns", "*", ":1", ":0")+"}"), d.noise(d.IntN(2)), d.noise(d.IntN(3)),
		} {
			if d.IntN(5) == 0 {
				data += string([]byte{0, byte(key), 0}) + withLength(value)
			}
		}
		return data
	case rrtype == dns.TypeLOC:
		return d.some(1, "\x00", "\x00", "\x01") + "\x12\x00" + d.some(1, "\x99", "\x10", "\x01", "\x1a", "\xa1") + string([]byte{byte(0x68 + d.IntN(48)), 0, 0, 0, byte(0x50 + d.IntN(96))}) + d.noise(7)
	case rrtype == dns.TypeRRSIG || rrtype == dns.TypeSIG:
		return "\x00" + d.some(1, "\x00", "\x01", "\x01", "\x01", "\x18", "\x29", "\x2e", "\x32", "\xff") + d.some(1, "\x0d", "\xfd", "\xfe") + d.noise(15) + d.some(3, "\x00", "\x01a\x00", "\x03\x06\x01\x2a", "x")
	}
	return d.some(5, d.noise(1), d.noise(2), d.noise(4), d.noise(d.IntN(20)), d.noise(16), "\x00", "\x01", "\x01A\x00", "\xc0\x0c", "\x041234", "\x00\x01\x40",
		"\x00\x00\x03\xfd", "\x00\x00\x03\xfe", "\x03\x06\x01\x2a", "\x06\x01\x2a", withLength(d.noise(20)), withLength(d.noise(d.IntN(4))), d.noise(32), d.noise(48))
}

// drawRecords returns so many edits for each type, or fewer, that witnesses would take. Each adds a record at a name of its own below z0.
func drawRecords(seed uint64, each int) (edits []snapshot.Edit) {
	d, types := drawer{rand.New(rand.NewPCG(seed, 0))}, []uint16{dns.TypeTA, dns.TypeDLV, 65280, 65533, 65534, 65535}
	for rrtype := range uint16(266) {
		if rrtype != dns.TypeSOA && (rrtype < 70 || 99 <= rrtype && rrtype < 110 || rrtype > 255) {
			types = append(types, rrtype)
		}
	}
	add := func(rrtype uint16, data string) bool {
		r := snapshot.Record{Type: rrtype, TTL: 60, Data: []byte(data)}
		if r.Check() != nil {
			return false
		}
		name := must(snapshot.ParseName(fmt.Sprintf("%032d.z0.", len(edits)))) // which an NSEC3 record may have too
		edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: name, Records: []snapshot.Record{r}})
		return true
	}
	for _, rrtype := range append(types, slices.Repeat([]uint16{dns.TypeNAPTR, dns.TypeHTTPS}, 20)...) {
		for try, found := 0, 0; try < 50*each && found < each; try++ {
			if add(rrtype, d.data(rrtype)) {
				found++
			}
		}
		if rrtype != dns.TypeNULL { // only Knot refuses that, so it is among the shapes
			add(rrtype, "")
		}
	}
	return edits
}

func gateRefusal(s *snapshot.Snapshot, edits ...snapshot.Edit) error {
	return gate.Policy{}.CheckAt(time.Now(), s, snapshot.AppendChange(nil, snapshot.Change{Edits: edits}))
}

// isDivergent reports whether the gate may refuse r though named-checkzone 9.18 takes it. Later versions check private algorithms.
func isDivergent(r snapshot.Record) bool {
	switch r.Type {
	case dns.TypeSIG, dns.TypeRRSIG:
		return r.Data[2] == dns.PRIVATEDNS || r.Data[2] == dns.PRIVATEOID || r.Data[0]|r.Data[1] == 0 // it refuses the second only in a transfer
	case dns.TypeKEY, dns.TypeDNSKEY, dns.TypeRKEY, dns.TypeCDNSKEY:
		return len(r.Data) > 3 && r.Data[3] == dns.PRIVATEOID
	case dns.TypeNAPTR: // a bracket within a bracket expression, as the end of a range
		return strings.Count(string(r.Data), "[") > 1 && strings.Contains(string(r.Data), "-")
	case dns.TypeSVCB, dns.TypeHTTPS: // what RFC 6570 does not allow after a comma
		return strings.Contains(string(r.Data), ":1,") || strings.Contains(string(r.Data), ",?")
	}
	return false
}

func TestTheGateTakesTheRecordsThatBINDTakes(t *testing.T) {
	need(t, "named-checkzone")
	t.Parallel()
	edits, bare := drawRecords(*recordSeed, *recordsOfEach), bareZone(0)
	var file strings.Builder
	for _, e := range edits {
		fmt.Fprintf(&file, "%v 60 TYPE%d \\# %d %x\n", e.Name, e.Records[0].Type, len(e.Records[0].Data), e.Records[0].Data)
	}
	said, _ := output("named-checkzone", "-k", "ignore", "-i", "none", "z0.", write(t, filepath.Join(t.TempDir(), "zone"), file.String()))
	refusals := map[int]string{}
	for _, m := range regexp.MustCompile(`dns_rdata_fromtext: \S+/zone:(\d+):(.*)|/zone:(\d+):(.*obsolete.*)`).FindAllStringSubmatch(said, -1) {
		refusals[must(strconv.Atoi(m[1]+m[3]))-1] = m[2] + m[4]
	}
	for i, e := range edits {
		if err := gateRefusal(bare, e); err == nil && refusals[i] != "" {
			t.Errorf("the gate takes %v, and BIND says%s", e.Records[0], refusals[i])
		} else if err != nil && refusals[i] == "" && !isDivergent(e.Records[0]) {
			t.Errorf("BIND takes %v, and the gate says: %v", e.Records[0], err)
		}
	}
	t.Logf("BIND refuses %d of %d", len(refusals), len(edits))
}

// drawShapes returns zones, each of which has a few records at odd places or in odd company.
func drawShapes() (zones []*snapshot.Snapshot) {
	shapes := []string{
		"a.@ DNAME x. | b.a.@ TXT x", "a.@ DNAME x. | c.b.a.@ TXT x", "@ DNAME x. | HASH.@ NSEC3 1 0 0 - HASH A", "a.@ NS x. | *.a.@ NS x.",
		"a.@ NS x. | b.a.@ NS x.", "a.@ NS ns.a.@", "a.@ NS X. | a.@ NS x.", "a.@ CNAME a.@", "a.@ DNAME b.a.@", "a.@ CNAME x. | a.@ KEY 256 3 13 AAAA",
		"00.@ NSEC3 1 0 0 - HASH A", "01.@ NSEC3 1 0 0 - HASH A", "@ NSEC3PARAM 0 0 0 -", "@ NSEC3PARAM 2 0 0 -", "a.@ NSEC3PARAM 2 0 0 -",
		"@ NSEC3PARAM 1 1 5000 -", "@ NSEC3PARAM 1 0 0 - | @ NSEC3PARAM 1 0 1 aa", `a.@ TYPE46 \# 20 00000d020000003c000000020000000100010000`,
		`a.@ NULL \# 0`,
	}
	for _, r := range []string{
		"A 192.0.2.1", "NS x.", "DNAME x.", "MX 1 m_x.@", "DS 0 0 0 00", "NSEC @ A", "NSEC3 1 0 0 - HASH A", "NSEC3PARAM 1 0 0 -",
		"DNSKEY 257 3 13 AAAA", "RRSIG NSEC3 13 2 60 20400101000000 20200101000000 1 . AAAA",
	} {
		for _, before := range []string{"@", "*.@", "HASH.@", "HASH.a.@", "a.*.@", `a_\000.@`, "a.@ NS y. | a.@", "a.@ DNAME x. | a.@"} {
			shapes = append(shapes, before+" "+r)
		}
	}
	var crowd []string
	for i := range 101 {
		crowd = append(crowd, fmt.Sprintf("a.@ NS n%d.", i))
	}
	for i, shape := range append(shapes, strings.Join(crowd, " | ")) {
		spell := strings.NewReplacer("@", fmt.Sprintf("z%d.", i+1), " | ", "\nadd ", "HASH", strings.Repeat("0", 32))
		zones = append(zones, testzone.Edit(bareZone(i+1), spell.Replace("add "+shape)))
	}
	return zones
}

// exportRefusal returns what BIND says against a zone's file, or nothing if it loads that.
func exportRefusal(t *testing.T, z *snapshot.Snapshot) string {
	var file strings.Builder
	must(0, zone.Write(&file, z))
	said, err := output("named-checkzone", "-k", "ignore", "-i", "none", zone.FindApex(z).String(), write(t, filepath.Join(t.TempDir(), "zone"), file.String()))
	if err == nil {
		return ""
	} else if !strings.Contains(said, "not loaded due to errors") {
		t.Fatalf("named-checkzone: %v: %s", err, said)
	}
	return said
}

// Every server loads each zone that the gate takes, and some server refuses each of the others.
// BIND gets each shape twice: by transfer, and as a file.
func TestTheGateTakesTheZonesThatAllServersTake(t *testing.T) {
	need(t, "named", "named-checkzone", "knotd", "nsd", "unbound")
	t.Parallel()
	zones, bare := drawShapes(), bareZone(0)
	records := slices.DeleteFunc(drawRecords(*recordSeed, *recordsOfEach/4), func(e snapshot.Edit) bool { return gateRefusal(bare, e) != nil })
	zones = slices.Insert(zones, 0, must(zone.Apply(bare, records)))
	running := map[string]secondary{}
	for name, server := range stockServers {
		running[name] = server.follow(t, zones)
	}
	for i, z := range zones {
		refusal := gateRefusal(bareZone(i), snapshot.Diff(bareZone(i), z)...)
		if i > 0 {
			if said := exportRefusal(t, z); said != "" {
				if refusal == nil {
					t.Errorf("the gate takes z%d, and BIND says of its file: %s", i, said)
				}
				continue
			}
		}
		eventually(t, func() error {
			for name, server := range running {
				logged := strings.ReplaceAll(stockServers[name].refusal, "ZONE", fmt.Sprint("z", i))
				if refusal == nil && !server.serves(z) {
					return fmt.Errorf("the gate takes z%d, and %s does not", i, name)
				} else if refusal != nil && logged != "" && regexp.MustCompile(logged).MatchString(server.log()) && !server.serves(z) {
					return nil
				}
			}
			if refusal != nil {
				return fmt.Errorf("no server refuses z%d, and the gate says: %w", i, refusal)
			}
			return nil
		})
	}
}
