package monitor

import (
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// F5065
func TestASignatureThatValidatorsRefuseIsALostOne(t *testing.T) {
	const bank, host snapshot.Name = "\x04bank\x04test\x00", "\x04host\x04test\x00"
	plain := testzone.Edit(testzone.New(0), "add bank.test. NS ns.host.test.", "add bank.test. "+ds, "add host.test. NS ns.example.", "add host.test. "+ds)
	inDays := func(days int) *snapshot.Snapshot {
		return testzone.SignUntil(plain, uint32(time.Now().AddDate(0, 0, days).Unix()))
	}
	signatureIn := func(s *snapshot.Snapshot, name snapshot.Name) string {
		for _, r := range s.Lookup(name) {
			if r.Covers() == dns.TypeDS {
				return zone.Text(name, r)
			}
		}
		panic("the DS records are not signed")
	}
	first := inDays(30)
	renewal := signatureIn(inDays(40), bank)
	falsified := func(line string) string { return strings.Replace(line, " 3600 20", " 3601 20", 1) }
	for story, c := range map[string]struct {
		edits []string
		lost  bool
	}{
		"renewed":               {[]string{"remove " + signatureIn(first, bank), "add " + renewal}, false},
		"false":                 {[]string{"remove " + signatureIn(first, bank), "add " + falsified(renewal)}, true},
		"false beside true":     {[]string{"add " + falsified(renewal)}, true},
		"without its key":       {[]string{"remove test. DNSKEY"}, true},
		"expired":               {[]string{"remove " + signatureIn(first, bank), "add " + signatureIn(inDays(-2), bank)}, true},
		"false at what it uses": {[]string{"remove " + signatureIn(first, host), "add " + falsified(signatureIn(first, host))}, true},
	} {
		log := testlog.New(network)
		log.PublishBatch(zone.FirstChanges(first), nil)
		url := log.Serve(t)
		monitors := []*Monitor{monitorOf(url, nil, false, bank), monitorOf(url, nil, true, bank)}
		for _, m := range monitors {
			testnet.Must(0, m.Pass(t.Context()))
		}
		log.Publish(c.edits...)
		for _, m := range monitors {
			got := ""
			m.Report = func(e Event) { got += e.String() }
			testnet.Must(0, m.Pass(t.Context()))
			if strings.Contains(got, "changed") != c.lost || strings.Contains(got, "records have lost their valid signature") != c.lost {
				t.Errorf("%s, light is %v: %s", story, m.Light, got)
			}
		}
	}
}
