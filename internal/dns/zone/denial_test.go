package zone

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// The zone has the empty non-terminals down.test. and only.test., and the second leads only to an insecure delegation.
func TestNSEC3RecordsAndNamesMatchBothWays(t *testing.T) {
	const names = "$ORIGIN test.\n$TTL 60\n@ SOA a. b. 1 1 1 1 1\ndeep.down A 192.0.2.1\ninsecure.only NS ns.example.\n"
	types := map[string]string{"": "SOA", "deep.down.": "A", "insecure.only.": "NS", "gone.": "NS"}
	for _, c := range []struct {
		owners string // besides the apex
		flags  int
		want   string
	}{
		{"deep.down. down. insecure.only. only.", 0, ""},
		{"deep.down. down. insecure.only. only. gone.", 0, "belongs to no name"},
		{"deep.down. down. gone.", 1, "belongs to no name"},
		{"deep.down. insecure.only. only.", 0, "down.test. has no NSEC3"},
		{"deep.down.", 1, "down.test. has no NSEC3"},
		{"deep.down. down.", 1, ""},
		{"deep.down. down. only.", 1, ""},
		{"deep.down. down.", 0, "only.test. has no NSEC3"},
	} {
		hash := func(owner string) string { return dns.HashName(owner+"test.", dns.SHA1, 0, "") }
		owners, text := append(strings.Fields(c.owners), ""), names
		slices.SortFunc(owners, func(a, b string) int { return strings.Compare(hash(a), hash(b)) })
		for i, owner := range owners {
			text += fmt.Sprintf("%s NSEC3 1 %d 0 - %s %s\n", hash(owner), c.flags, hash(owners[(i+1)%len(owners)]), types[owner])
		}
		s := must(Load(strings.NewReader(text), "test"))
		_, err := nothingVerified.stepTo(view{snapshot: s, apex: testApex, chain: unsalted}, true)
		if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%v: %v", c, err)
		}
	}
}

// F5072, F5075: PowerDNS keeps a delegation below another in its chain, and the names below a DNAME record too.
func TestAChainMayLeadThroughHiddenNames(t *testing.T) {
	for _, c := range []chain{nsec, unsalted} {
		f := newForger(newRegistry(1, 0, false), c)
		f.delegate(0, 4)
		f.lines["alias.test. 60 DNAME example."] = true
		f.lines["a.b.alias.test. 60 A 192.0.2.1"] = true
		f.lines["shop.d0.test. 60 NS ns.example."] = true
		passing := f.chained(f.zone(), false)
		f.nested = 4
		entering := f.chained(f.zone(), false)
		delete(f.lines, "shop.d0.test. 60 NS ns.example.")
		stale := withTypes(f.chained(f.zone(), false), entering, dns.TypeNSEC3)

		s := f.signed(entering)
		if must(Publishable(s, nil)) != s || must(Publishable(s, f.signed(passing))) != s {
			t.Errorf("%v: a link is dropped", c)
		}
		v := judge(t, judge(t, nil, f.signed(passing), time.Unix(0, 0)), s, time.Unix(0, 0))
		if v == nil {
			t.Fatalf("%v: it is refused", c)
		}
		owner := c.owner("\x04shop\x02d0"+testApex, testApex)
		if judge(t, v, must(Apply(s, []snapshot.Edit{{Op: snapshot.Remove, Name: owner, Type: dns.TypeRRSIG}})), time.Unix(0, 0)) != nil {
			t.Errorf("%v: the link of a hidden name passes without a signature", c)
		}
		if c != nsec && judge(t, v, f.signed(stale), time.Unix(0, 0)) != nil {
			t.Error("the link of a hidden name passes after that name has gone")
		}
	}
}
