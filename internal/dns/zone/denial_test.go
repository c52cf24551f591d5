package zone

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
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
