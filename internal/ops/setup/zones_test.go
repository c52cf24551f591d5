package setup

import (
	"strings"
	"testing"
)

// F5343: release 0.8.0 had locally signed zones on the ports from 5300, and each stays there until it is set up again.
func TestUnboundAsksALocallySignedZoneWhereItListens(t *testing.T) {
	m := Machine{Root: t.TempDir()}
	signed := ZoneOptions{SignLocally: true}
	zones := []zonePlan{
		{Name: "first.", ZoneOptions: signed},
		{Name: "old.", Instance: "old", Index: 1, ZoneOptions: signed},
		{Name: "new.", Instance: "new", Index: 2, ZoneOptions: signed},
	}
	settings := []string{"SERVERS=http://a\n", "SERVERS=http://a\nLISTEN=127.0.0.1:5301\n", string(zones[2].settings(ResolverOptions{}, nil))}
	for i, z := range zones {
		if err := m.makeDir(m.path(z.dir())); err != nil {
			t.Fatal(err)
		}
		if _, err := m.put(fileSet{z.dir() + "/resolver.env": []byte(settings[i])}); err != nil {
			t.Fatal(err)
		}
	}
	if err := m.writePlan(&plan{Server: "unbound", Zones: zones}); err != nil {
		t.Fatal(err)
	}
	p, err := m.readPlan()
	if err != nil {
		t.Fatal(err)
	}
	text := string(p.serverFiles()[resolverDir+"/unbound.conf"])
	for _, address := range []string{"127.0.0.1@5300\n", "127.0.0.1@5301\n", "127.0.0.1@202\n"} {
		if !strings.Contains(text, address) {
			t.Errorf("it lacks %q:\n%s", address, text)
		}
	}
}
