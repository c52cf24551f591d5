package e2e

import (
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/testprivate"
)

// The oracle's own name lies in the zone that it opens.
func TestSetupGivesUnboundAPrivateLog(t *testing.T) {
	onEachResolver(t, func(m *machine) {
		s, _ := m.withBank()
		_, records, _ := strings.Cut(string(must(os.ReadFile(s.path("zone")))), "@ NS nic\n")
		s.publishSigned("NSEC", "@ NS nic\n"+records+"oracle A "+logHost+"\n")
		m.serveFiles(registryHost, "tld.", s.path("zone.signed"))
		m.restart()
		key, log := testprivate.Secret(1), m.addLog("tld.invalid.", "unsigned", "")
		publishSnapshot(log.log, testprivate.Blind(m.t, s.log.Ledger.Head().Snapshot, key))
		var listener net.Listener
		m.inWorld(func() { listener = must(net.Listen("tcp", logHost+":8100")) })
		oracle := &http.Server{Handler: testprivate.Handler(key)}
		go oracle.Serve(listener)
		defer oracle.Close()
		for unit, flags := range map[string]string{"halden-resolver": "", "halden-light": "--light"} {
			m.setUp(log, "--oracle http://oracle.tld:8100 "+flags)
			m.sh("systemctl stop " + unit + "; rm -rf /var/lib/halden-resolver /run/halden-resolver")
			m.restart()
			m.sh("systemctl start " + unit)
			awaitText(m.t, "serving tld.", m.readyz(log, 0))
			awaitText(m.t, "NOERROR ad 1", func() string { return m.outcome("www.bank.tld TXT") })
			awaitText(m.t, "NXDOMAIN ad 0", func() string { return m.outcome("absent.tld TXT") })
		}
	}, "unbound")
}
