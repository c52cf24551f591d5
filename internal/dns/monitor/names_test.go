package monitor

import (
	"errors"
	"strings"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// F2516
func TestTypographicMarksMakeNoName(t *testing.T) {
	for text, taken := range map[string]bool{
		"“a.tld”": false, "b.tld、c.tld": false, "my\u2011shop.tld": false, "my–shop.tld": false, "my−shop.tld": false, "•a.tld": false,
		"bücher.tld": true, "col·legi.tld": true, "例え。tld": true, "xn--myshop-eg0c.tld": true,
	} {
		if name, err := ParseName(text); (err == nil) != taken {
			t.Errorf("%q: %v, %v", text, name, err)
		}
	}
}

// F2664: "shop" is how the zone's own file spells shop.tld.
func TestANameBesideTheZoneIsNotAllWell(t *testing.T) {
	log := testlog.New(network)
	log.Publish("add tld. SOA a. b. 1 1 1 1 1", "add tld. NS ns.", "add shop.tld. NS ns.")
	url := log.Serve(t)
	for names, good := range map[string]bool{"shop": false, "shop.tld shop": false, "shop.tld free.tld": true, ".": true} {
		for _, light := range []bool{false, true} {
			m := Monitor{Client: testnet.Must(client.New(client.Config{Roster: network.Roster, Servers: []string{url}})), Light: light, Report: func(e Event) {
				if e.Name == "shop." {
					t.Errorf("%s, light %v: it reports %+v", names, light, e)
				}
			}}
			for _, name := range strings.Fields(names) {
				m.Names = append(m.Names, testnet.Must(ParseName(name)))
			}
			if err := m.Pass(t.Context()); good != (err == nil) || !good && !strings.Contains(err.Error(), "shop. is not in the log's zone") {
				t.Errorf("%s, light %v: %v", names, light, err)
			}
		}
	}
}

// F3007
func TestANameOutsideTheZoneHasNoHistory(t *testing.T) {
	log := testlog.New(network)
	log.Publish("add tld. SOA a. b. 1 1 1 1 1")
	_, err := list(t, History{Replay: true}, log.Serve(t))
	if _, ok := errors.AsType[*client.OutsideError](err); !ok {
		t.Errorf("the history of a. in tld. ends with %v", err)
	}
}
