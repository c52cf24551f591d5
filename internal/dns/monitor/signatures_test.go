package monitor

import (
	"crypto/ed25519"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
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
			if strings.Contains(got, "changed") != c.lost || strings.Contains(got, "records have no valid signature") != c.lost ||
				strings.Contains(got, "Its DS ") != c.lost {
				t.Errorf("%s, light is %v: %s", story, m.Light, got)
			}
		}
	}
}

// signedDS returns the edits that give bank.test. its DS record and that one's signature, which is good until a time.
func signedDS(until time.Time) (s *snapshot.Snapshot, edits []string) {
	s = testzone.SignUntil(testzone.Edit(testzone.New(0), "add bank.test. NS ns.example.", "add bank.test. "+ds), uint32(until.Unix()))
	for _, r := range s.Lookup("\x04bank\x04test\x00") {
		if r.Type == dns.TypeDS || r.Covers() == dns.TypeDS {
			edits = append(edits, "add "+zone.Text("\x04bank\x04test\x00", r))
		}
	}
	return s, edits
}

// F5386
func TestAnOptionalRecordMustComeWithAValidSignature(t *testing.T) {
	expected := testnet.Must(readExpected(t, "bank.test. NS ns.example.\nbank.test. "+ds+" ; optional\n"))
	_, edits := signedDS(time.Now().AddDate(0, 0, 30))
	_, expired := signedDS(time.Now().AddDate(0, 0, -2))
	first := testzone.SignUntil(testzone.Edit(testzone.New(0), "add bank.test. NS ns.example."), uint32(time.Now().AddDate(0, 0, 30).Unix()))
	for story, edits := range map[string][]string{
		"valid": edits, "none": edits[:1], "expired": expired, "false": {edits[0], strings.Replace(edits[1], " 3600 20", " 3601 20", 1)},
	} {
		log, got := testlog.New(network), ""
		log.PublishBatch(zone.FirstChanges(first), nil)
		m := monitorOf(log.Serve(t), nil, true, expected.Names()...)
		m.Expected = expected
		testnet.Must(0, m.Pass(t.Context()))
		m.Report = func(e Event) { got += e.String() }
		log.Publish(edits...)
		testnet.Must(0, m.Pass(t.Context()))
		if strings.Contains(got, "DS records have no valid signature") == (story == "valid") {
			t.Errorf("%s: %s", story, got)
		}
	}
}

// F5384: the signature has begun by the time at which the monitor reads the statement, with a later one's certificate.
func TestASignatureIsJudgedAtItsStatementsTime(t *testing.T) { playEarlySignature(t, false) }

// F5388
func TestAWithheldCertificateExcusesNoSignature(t *testing.T) { playEarlySignature(t, true) }

func playEarlySignature(t *testing.T, withheld bool) {
	first, edits := signedDS(time.Now().AddDate(0, 0, 30))
	record := testnet.Must(dns.NewRR(strings.TrimPrefix(edits[0], "add ")))
	early := testnet.Must(dns.NewRR(strings.TrimPrefix(edits[1], "add "))).(*dns.RRSIG)
	early.Inception = uint32(time.Now().Add(-15 * time.Minute).Unix())
	testnet.Must(0, early.Sign(ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)), []dns.RR{record}))

	log, got := testlog.New(network), ""
	log.Age = 30 * time.Minute
	log.PublishBatch(zone.FirstChanges(first), nil)
	server, store := http.NewServeMux(), client.Folder(t.TempDir())
	server.Handle("/", testlog.Handler(log.Config()))
	if withheld {
		server.Handle("/certificate/", http.NotFoundHandler())
	}
	url := testlog.Serve(t, server)
	testnet.Must(0, monitorOf(url, store, false, "\x04bank\x04test\x00").Pass(t.Context()))
	log.Publish("replace " + early.String())
	log.Age = 0
	log.Grow(300)
	m := monitorOf(url, store, false, "\x04bank\x04test\x00")
	m.Report = func(e Event) { got += e.String() }
	testnet.Must(0, m.Pass(t.Context()))
	if !strings.Contains(got, "DS records have no valid signature") {
		t.Error(got)
	}
}

// F5700: resolvers may be given that record as a DS record.
func TestADSRecordThatIsSetAsideIsWatched(t *testing.T) {
	for _, light := range []bool{false, true} {
		log, got := testlog.New(network), ""
		log.Publish("add . SOA a. b. 1 1 1 1 1", "add bank. NS ns.host.", "add host. NS ns.example.", "add host. "+ds)
		m := monitorOf(log.Serve(t), nil, light, "\x04bank\x00")
		testnet.Must(0, m.Pass(t.Context()))
		m.Report = func(e Event) { got += e.String() }
		log.Publish(`add host. TYPE65323 \# 5 00010d02ff`)
		testnet.Must(0, m.Pass(t.Context()))
		if !strings.Contains(got, "host. changed") {
			t.Errorf("light is %v: %s", light, got)
		}
	}
}
