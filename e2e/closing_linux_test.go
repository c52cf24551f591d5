package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/testkit/testnet"
)

// closeAt hands the log over to a roster that closes it.
func (s *site) closeAt(at time.Time) {
	next := *s.log.Network
	next.Roster = must(succession.DraftClosing(next.Roster, at))
	s.log.HandOver(&next)
	s.log.Publish()
}

func TestAResolverReturnsToOrdinaryDNSSECWhenItsLogCloses(t *testing.T) {
	closes := func(flags string) func(*machine) {
		return func(m *machine) {
			s, _ := m.withBank()
			m.serveFiles(registryHost, "tld.", m.signed("tld.", s.key, "@ NS nic\nnic A "+registryHost+"\nfirst TXT own\n*.first TXT own\n"))
			m.setUp(s, flags)
			withSpare := *testnet.New(5, 4) // its first four keys are the log's
			withSpare.Roster = must(succession.Draft(s.log.Network.Roster, succession.Amendment{Listings: withSpare.Roster.Listings()[4:], Threshold: 4}))
			s.log.HandOver(&withSpare)
			s.log.Publish()
			restartEmpty := func() {
				m.sh("find /run /var/cache -name '*.mdb' -delete")
				m.restart()
			}
			logs := func() string { return m.sh("cat /run/halden-*.log") }

			s.closeAt(time.Now().Add(time.Hour))
			awaitText(m.t, "the registry is closing its log", func() string { m.askBelow("first.tld.")(); return logs() })
			awaitText(m.t, "cosigned", m.askBelow("first.tld."))
			awaitText(m.t, "serving", m.readyz(s, 0))

			s.closeAt(time.Now().Add(time.Second))
			awaitText(m.t, "CLOSED", m.readyz(s, 0))
			awaitText(m.t, "The log of tld. is closed, so", logs)
			if m.kind == "kresd" { // its cache outlasts a restart, and rightly keeps the cosigned wildcard for its TTL
				restartEmpty()
			}
			awaitText(m.t, `"own"`, m.askBelow("first.tld. +time=2"))

			// Nothing of Halden's is needed any more, and the parent alone says which key is the zone's.
			m.sh("systemctl stop halden-resolver halden-light")
			s.key = s.newKey()
			m.serveRoot(s.delegation())
			m.serveFiles(registryHost, "tld.", m.signed("tld.", s.key, "@ NS nic\nnic A "+registryHost+"\nfirst TXT rolled\n*.first TXT rolled\n"))
			restartEmpty()
			awaitText(m.t, "ra ad; QUERY: 1, ANSWER: 1", m.askBelow("first.tld. +time=2"))
			awaitText(m.t, `"rolled"`, m.askBelow("first.tld. +time=2"))

			if out, err := m.try(m.setupCommand(s, flags)); err == nil || !strings.Contains(out, "the registry closed that log") {
				m.t.Errorf("setting it up again: %v\n%s", err, out)
			}
			m.sh("halden setup resolver --undo; test ! -e /run/halden-anchors.service.pid; test ! -e /run/halden-guard.service.pid")
		}
	}
	t.Parallel()
	t.Run("guarded", func(t *testing.T) { onEachResolver(t, closes("")) })
	t.Run("light", func(t *testing.T) { onEachResolver(t, closes("--light"), "unbound") })
	t.Run("signed locally", func(t *testing.T) { onEachResolver(t, closes("--sign-locally"), "unbound") })
}

// squat stops "halden resolver", and has another account serve a file of tld. on its port, and say that the log is closed.
func (m *machine) squat(zone string) {
	m.put("/run/squatter/closed", "true\n")
	m.put("/run/squatter/zone", string(must(os.ReadFile(zone))))
	m.put("/run/squatter/nsd.conf", `server: ip-address: 127.0.0.1@5300 username: "" pidfile: "" database: "" zonelistfile: "" xfrdfile: "" xfrdir: /run/squatter zonesdir: /run/squatter
		remote-control: control-enable: no
		zone: name: tld. zonefile: /run/squatter/zone`)
	m.sh(`systemctl stop halden-resolver; cd /run/squatter; chown nobody .
		for program in "python3 -m http.server -b 127.0.0.1 9530" "nsd -d -c nsd.conf"; do
			setpriv --reuid nobody --regid nogroup --clear-groups $program >>/run/squatter.log 2>&1 &
		done`)
	awaitText(m.t, "true", func() string { out, _ := m.try("curl -s 127.0.0.1:9530/closed"); return out })
	awaitText(m.t, "nsd started", func() string { return m.sh("cat /run/squatter.log") })
}

// F3701. Nothing in an unsigned zone shows where an answer is from.
func TestAnotherAccountCannotGiveTheGuardAZone(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("tld.", "unsigned", "*.first TXT cosigned\n")
		m.serveRoot("tld. NS nic.tld.\nnic.tld. A " + registryHost + "\n")
		m.restart()
		m.setUp(s, "")
		awaitText(m.t, "cosigned", m.askBelow("first.tld."))

		m.squat(m.signed("tld.", "", "@ NS nic\n*.first TXT forged\n"))
		if answer := m.askBelow("first.tld. +time=3")(); strings.Contains(answer, "forged") {
			m.t.Errorf("it is believed:\n%s", answer)
		}
	}, "unbound")
}

// F3700. Any account can listen on the ports of a "halden resolver" that is down. An island without keys would take any as its anchor.
func TestAnotherAccountCannotCloseALogOrGiveItAnAnchor(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("tld.", "unsigned", "")
		m.serveRoot("tld. NS nic.tld.\nnic.tld. A " + registryHost + "\n")
		m.restart()
		m.setUp(s, "--island")
		plan := m.sh("cat /etc/halden/resolver.toml")

		m.sh("systemctl stop halden-anchors halden-guard; nft delete table inet halden_guard") // which would hide the DNS port
		m.squat(m.signed("tld.", s.newKey(), "@ NS nic\n"))
		awaitText(m.t, "NOERROR", func() string { return m.dig("-p 5300 +tcp tld. DNSKEY") })

		m.sh(": >/run/halden-anchors.log; systemctl start halden-anchors")
		awaitText(m.t, "of tld.", func() string { return m.sh("cat /run/halden-anchors.log") })
		if now := m.sh("cat /etc/halden/resolver.toml"); now != plan {
			m.t.Errorf("the plan has become:\n%s", now)
		}
	}, "unbound")
}

// replayer records what the port in Unbound's file says of the zone's key and of an unsigned domain.
// Once its input ends, it serves that on the same port, with another address in the glue.
const replayer = `import dns.message, dns.query, re, socket, sys
port = int(re.search(r"127.0.0.1@(\d+)", open("/etc/halden/unbound.conf").read())[1])
def recorded(name, rrtype):
    return dns.query.udp(dns.message.make_query(name, rrtype, want_dnssec=True), "127.0.0.1", port=port, timeout=60).to_wire()
key, no_ds, referral = recorded("tld.", "DNSKEY"), recorded("shop.tld.", "DS"), recorded("shop.tld.", "NS")
referral = referral.replace(socket.inet_aton("` + childHost + `"), socket.inet_aton("` + thiefHost + `"))
print("recorded", flush=True)
sys.stdin.read()
udp = socket.socket(type=socket.SOCK_DGRAM)
try:
    udp.bind(("127.0.0.1", port))
finally:
    print("tried the port", flush=True)
while True:
    wire, sender = udp.recvfrom(4096)
    query = dns.message.from_wire(wire)
    reply = dns.message.from_wire({48: key, 43: no_ds}.get(query.question[0].rdtype, referral))
    reply.id, reply.question = query.id, query.question
    udp.sendto(reply.to_wire(), sender)
`

// F3780. No signature covers a delegation's servers, and anyone can fetch the signed proof that a domain has no DS record.
func TestAnotherAccountCannotMoveADomainOfALocallySignedZone(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s := m.addLog("tld.", "NSEC", "@ NS nic\nnic A "+registryHost+"\nshop NS ns.shop\nns.shop A "+childHost+"\n")
		m.serveRoot(s.delegation())
		m.mock(childHost, saying("true"))
		m.mock(thiefHost, saying("forged"))
		m.restart()
		m.setUp(s, "--sign-locally")
		awaitText(m.t, `"true"`, m.askBelow("shop.tld."))

		m.put("/run/replayer.py", replayer)
		said := func() string { return m.sh("cat /run/replayer.log") }
		m.sh(`: >/run/replayer.log
			(until [ -e /run/stopped ]; do sleep 0.1; done | setpriv --reuid nobody --regid nogroup --clear-groups python3 /run/replayer.py) >>/run/replayer.log 2>&1 &`)
		awaitText(m.t, "recorded", said)
		m.sh("systemctl stop halden-resolver; touch /run/stopped")
		awaitText(m.t, "tried the port", said)
		m.restart()
		if answer := m.askBelow("shop.tld. +time=3")(); strings.Contains(answer, "forged") {
			m.t.Errorf("it is believed:\n%s", answer)
		}
	}, "unbound")
}
