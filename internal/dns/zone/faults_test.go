package zone

import (
	"slices"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// F5078. Each fault is made at one name in the broken zone, and then kept, or made at a second name too.
func TestAZoneAnswersOnlyForTheFaultsThatItBrings(t *testing.T) {
	for _, c := range []chain{nsec, unsalted} {
		f := newForger(newRegistry(1, 0, false), c)
		f.delegate(0, 30)
		first := f.chained(f.zone(), false)
		f.delegate(30, 31)
		second := f.chained(f.zone(), false)
		good := must(nothingVerified.Next(f.signed(first)))
		var secured []snapshot.Name // whose links the new delegation leaves alone
		for name, records := range first.All() {
			owner := c.owner(name, testApex)
			if has(records, dns.TypeDS) && slices.EqualFunc(first.Lookup(owner), second.Lookup(owner), snapshot.Record.Equal) {
				secured = append(secured, name)
			}
		}
		remove := func(s *snapshot.Snapshot, name snapshot.Name, rrtype, covers uint16) *snapshot.Snapshot {
			return must(Apply(s, []snapshot.Edit{{Op: snapshot.Remove, Name: name, Type: rrtype, Covers: covers}}))
		}
		for what, spoil := range map[string]func(*snapshot.Snapshot, snapshot.Name) *snapshot.Snapshot{
			"no signature": func(s *snapshot.Snapshot, name snapshot.Name) *snapshot.Snapshot {
				return remove(s, name, dns.TypeRRSIG, dns.TypeDS)
			},
			"other types": func(s *snapshot.Snapshot, name snapshot.Name) *snapshot.Snapshot {
				return remove(s, name, dns.TypeDS, 0)
			},
			"no link": func(s *snapshot.Snapshot, name snapshot.Name) *snapshot.Snapshot {
				return remove(remove(s, name, dns.TypeNSEC, 0), c.owner(name, testApex), dns.TypeNSEC3, 0)
			},
		} {
			broken, kept := spoil(f.signed(first), secured[0]), spoil(f.signed(second), secured[0])
			for _, from := range []*Verified{nil, good} {
				if _, err := from.Next(kept); err == nil {
					t.Errorf("%v, %s: it verifies", c, what)
				}
				if _, err := from.NextDespite(broken, kept); err != nil {
					t.Errorf("%v, %s: %v", c, what, err)
				}
				if _, err := from.NextDespite(broken, spoil(kept, secured[1])); err == nil {
					t.Errorf("%v, %s: a second fault passes", c, what)
				}
			}
		}
	}
}
