package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
	"halden.example/halden/snapshot"
)

// A stockServer says how to run a DNS server, with its defaults, as the secondary of many zones.
type stockServer struct {
	argv           []string // the path of the configuration follows
	start, forZone string   // the configuration
	refusal        string   // matches what it logs when it refuses ZONE; "" if it is not known to refuse any
}

var stockServers = map[string]stockServer{
	"BIND": {
		[]string{"named", "-g", "-n", "1", "-c"},
		`options { directory "DIR"; pid-file none; session-keyfile none; listen-on port PORT { 127.0.0.1; }; listen-on-v6 { none; };
			recursion no; dnssec-validation no; notify no; serial-query-rate 1000; }; controls { };`,
		`zone "ZONE" { type secondary; primaries port PRIMARY { 127.0.0.1; }; max-records-per-type 0; max-types-per-name 0; };`, // as in bind/halden.conf
		`transfer of 'ZONE/IN' .*: failed while receiving`,
	},
	"Knot": {
		[]string{"knotd", "-c"},
		"server:\n rundir: DIR\n listen: 127.0.0.1@PORT\n udp-workers: 1\n tcp-workers: 1\n background-workers: 1\ndatabase:\n storage: DIR\n" +
			"remote:\n - id: p\n   address: 127.0.0.1@PRIMARY\ntemplate:\n - id: default\n   storage: DIR\n   zonefile-sync: -1\n   master: p\nzone:",
		" - domain: ZONE",
		`error: \[ZONE\.\] refresh, failed`,
	},
	"NSD": {
		[]string{"nsd", "-d", "-c"},
		`server: ip-address: 127.0.0.1@PORT username: "" database: "" pidfile: "" zonesdir: "DIR" xfrdir: "MEMORY" xfrdfile: "" zonelistfile: "DIR/list"
			remote-control: control-enable: no`,
		`zone: name: "ZONE" request-xfr: AXFR 127.0.0.1@PRIMARY NOKEY`,
		"",
	},
	"Unbound": {
		[]string{"unbound", "-d", "-c"},
		`server: interface: 127.0.0.1@PORT username: "" chroot: "" pidfile: "" directory: "DIR" use-syslog: no do-ip6: no outgoing-port-avoid: 0-32767 do-not-query-address: 0.0.0.0/0`,
		`auth-zone: name: "ZONE" primary: 127.0.0.1@PRIMARY`,
		"",
	},
}

// serveZones starts a primary that transfers zones byte for byte, and returns its address.
func serveZones(t *testing.T, zones []*snapshot.Snapshot) string {
	byApex := map[string]*snapshot.Snapshot{}
	for _, s := range zones {
		byApex[zone.FindApex(s).String()] = s
	}
	address, answer := testport.Free(), func(w dns.ResponseWriter, q *dns.Msg) {
		s := byApex[strings.ToLower(q.Question[0].Name)]
		var soa, others []dns.RR
		for name, records := range s.All() {
			for _, r := range records {
				if r.Type == dns.TypeSOA {
					soa = append(soa, zone.Opaque(name, r))
				} else {
					others = append(others, zone.Opaque(name, r))
				}
			}
		}
		if q.Question[0].Qtype != dns.TypeSOA {
			soa = slices.Concat(soa, others, soa)
		}
		for records := range slices.Chunk(soa, 50) {
			m := new(dns.Msg).SetReply(q)
			m.Authoritative, m.Answer = true, records
			w.WriteMsg(m)
		}
	}
	for _, network := range []string{"udp", "tcp"} {
		began := make(chan error, 2)
		server := &dns.Server{Addr: address, Net: network, Handler: dns.HandlerFunc(answer), MaxTCPQueries: -1, NotifyStartedFunc: func() { began <- nil }}
		go func() { began <- server.ListenAndServe() }()
		if err := <-began; err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { server.Shutdown() })
	}
	return address
}

type secondary struct {
	*process
	address string
}

// follow starts the server as a secondary of zones.
func (s stockServer) follow(t *testing.T, zones []*snapshot.Snapshot) secondary {
	dir, address, lines := t.TempDir(), testport.Free(), []string{s.start}
	for _, z := range zones {
		lines = append(lines, strings.ReplaceAll(s.forZone, "ZONE", zone.FindApex(z).String()))
	}
	config := strings.NewReplacer("DIR", dir, "MEMORY", prereq.MemoryFolder(t), "PORT", portOf(address), "PRIMARY", portOf(serveZones(t, zones))).Replace(strings.Join(lines, "\n") + "\n")
	return secondary{start(t, append(slices.Clip(s.argv), write(t, filepath.Join(dir, "conf"), config))...), address}
}

// serves reports whether the server has loaded a zone.
func (s secondary) serves(z *snapshot.Snapshot) bool {
	client := dns.Client{Net: "tcp", Timeout: 5 * time.Second}
	m, _, err := client.Exchange(new(dns.Msg).SetQuestion(zone.FindApex(z).String(), dns.TypeSOA), s.address)
	return err == nil && m.Rcode == dns.RcodeSuccess && len(m.Answer) > 0
}
