package setup

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

// F3350
func TestSetupRefusesACopyOfTheZoneOrOfOneAboveIt(t *testing.T) {
	const unbound, kresd, pdns = "/etc/unbound/unbound.conf.d/own.conf", "/etc/knot-resolver/kresd.conf", "/etc/powerdns/recursor.lua"
	for _, c := range []struct {
		server, file, text string
		refused            bool
	}{
		{"unbound", unbound, "auth-zone:\r\n  url: \"https://example.net/root.zone\"\r\n  name: \".\"\r\n", true},
		{"unbound", unbound, "auth-zone: name: own.example\nauth-zone: name: TLD zonefile: tld", true},
		{"unbound", unbound, "auth-zone: name: . primary: 192.0.2.1\nrpz: name: list url: https://example.net/list", false},
		{"unbound", unbound, "auth-zone: name: own.example zonefile: own\nstub-zone: name: .", false},
		{"unbound", unbound, "auth-zone: name: shop.co.tld. zonefile: shop", false},
		{"unbound", unbound, "# auth-zone:\n#  name: \".\"\n#  zonefile: root\nforward-zone: name: .", false},
		{"unbound", "/etc/unbound/unbound.conf.d/halden.conf", "auth-zone: name: co.tld. zonefile: tld", false},
		{"kresd", kresd, "modules.load('prefill')\nprefill.config({\n  ['.'] = { url = 'https://example.net/root.zone' } })", true},
		{"kresd", kresd, "--[[\nprefill.config({ ['.'] = { url = '' } })\n]]", false},
		{"pdns", pdns, `zoneToCache(".", "url", "https://example.net/root.zone")`, true},
		{"pdns", pdns, `zoneToCache(".", "axfr", "192.0.2.1")`, false},
		{"pdns", pdns, `-- zoneToCache(".", "file", "root.zone")`, false},
	} {
		m := Machine{Root: t.TempDir()}
		if err := os.CopyFS(m.Root, fstest.MapFS{c.file[1:]: {Data: []byte(c.text)}, "etc/powerdns/recursor.conf": {}}); err != nil {
			t.Fatal(err)
		}
		err := m.choose(&plan{}, &zonePlan{Name: "co.tld."}, ResolverOptions{Server: c.server})
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), c.file+" loads a copy") {
			t.Errorf("%s: %v", c.text, err)
		}
	}
}
