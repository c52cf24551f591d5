package private_test

import (
	"strings"
	"testing"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testprivate"
	"halden.example/halden/snapshot"
)

const example = `$ORIGIN nu.
$TTL 3600
@ SOA a.nic hostmaster.nic 7 1 1 1 60
@ NS a.nic
a.nic A 192.0.2.53
shop NS ns.shop
shop DS 1 13 2 0000000000000000000000000000000000000000000000000000000000000000
shop TXT "hidden by the cut"
ns.shop A 192.0.2.1
bank.co NS ns.shop
*.wild TXT "any"
old DNAME shop
`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func name(text string) snapshot.Name { return must(snapshot.ParseName(text)) }

func load(text string) *snapshot.Snapshot { return must(zone.Load(strings.NewReader(text), "test")) }

func TestAReaderFindsWhatTheZoneSays(t *testing.T) {
	secret := testprivate.Secret(1)
	log := testprivate.Blind(t, load(example), secret)
	logApex := zone.FindApex(log)
	head := must(private.ReadHead(logApex, log.Lookup(logApex)))
	if head.Zone != name("nu") || head.Serial != 7 {
		t.Fatalf("the head is %+v", head)
	}
	oracle := &private.Oracle{URLs: []string{testprivate.Oracle(t, secret)}}
	checker := must(head.Key.Key.Checker())
	read := func(n snapshot.Name) (*private.Node, error) {
		pass := must(oracle.Pass(t.Context(), checker, n))
		return pass.Open(n, log.Lookup(pass.Label(logApex)))
	}
	for _, c := range []struct {
		ask, node     string
		outcome       private.Outcome
		records, glue int
	}{
		{"nu", "nu", private.Found, 2, 0},
		{"a.nic.nu", "a.nic.nu", private.Found, 1, 0},
		{"co.nu", "co.nu", private.Found, 0, 0},
		{"shop.nu", "shop.nu", private.Delegated, 2, 1},
		{"ns.shop.nu", "shop.nu", private.Delegated, 2, 1},
		{"www.bank.co.nu", "bank.co.nu", private.Delegated, 1, 0},
		{"a.b.wild.nu", "*.wild.nu", private.Wildcard, 1, 0},
		{"old.nu", "old.nu", private.Found, 1, 0},
		{"www.old.nu", "old.nu", private.Redirected, 1, 0},
		{"www.none.co.nu", "co.nu", private.Absent, 0, 0},
	} {
		end := must(private.Walk(head.Zone, name(c.ask), read))
		if end.Outcome != c.outcome || end.Node.Name != name(c.node) || len(end.Node.Records) != c.records || len(end.Node.Glue) != c.glue {
			t.Errorf("%s: outcome %d at %+v", c.ask, end.Outcome, end.Node)
		}
	}
}
