package monitor

import (
	"crypto/ed25519"
	"fmt"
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

// F5463
func TestASignatureThatExpiresInAReplayIsReported(t *testing.T) {
	log, got := testlog.New(network), ""
	signed := testzone.SignUntil(testzone.Edit(testzone.New(1), "add d0.test. "+ds), uint32(time.Now().Add(-time.Hour).Unix()))
	log.Age = 2 * time.Hour
	log.PublishBatch(zone.FirstChanges(signed), nil)
	log.Age = 0
	log.Publish()
	m := monitorOf(log.Serve(t), nil, false, "\x02d0\x04test\x00")
	m.Replay, m.Report = true, func(e Event) { got += e.String() }
	testnet.Must(0, m.Pass(t.Context()))
	if !strings.Contains(got, "valid signature") {
		t.Error("the expiry is not reported")
	}
}

// signatureOf returns the line of a new signature of an RRset, which lasts between two times, given in minutes from now.
func signatureOf(s *snapshot.Snapshot, text string, rrtype uint16, from, until time.Duration) string {
	name := testnet.Must(snapshot.ParseName(text))
	var set []dns.RR
	var signature *dns.RRSIG
	for _, r := range s.Lookup(name) {
		if r.Type == rrtype {
			set = append(set, testnet.Must(zone.RR(name, r)))
		} else if r.Covers() == rrtype {
			signature = testnet.Must(zone.RR(name, r)).(*dns.RRSIG)
		}
	}
	signature.Inception = uint32(time.Now().Add(from * time.Minute).Unix())
	signature.Expiration = uint32(time.Now().Add(until * time.Minute).Unix())
	testnet.Must(0, signature.Sign(ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)), set))
	return signature.String()
}

// F5463: statements are stamped 40, 30 and 10 minutes ago, and now. A short signature ends 20 minutes ago.
func TestASignatureThatIsLeftToExpireIsReported(t *testing.T) {
	t.Parallel()
	const bank snapshot.Name = "\x04bank\x04test\x00"
	plain := testzone.Edit(testzone.New(0), "add bank.test. NS ns.host.test.", "add bank.test. "+ds,
		"add host.test. NS ns.example.", "add host.test. "+ds, "add other.test. NS ns.example.", "add other.test. "+ds)
	first := testzone.SignUntil(plain, uint32(time.Now().AddDate(0, 0, 30).Unix()))
	sign := func(name string, rrtype uint16, until time.Duration) (edits []string) {
		owner := testnet.Must(snapshot.ParseName(name))
		for _, r := range first.Lookup(owner) {
			if r.Covers() == rrtype {
				edits = append(edits, "remove "+zone.Text(owner, r))
			}
		}
		return append(edits, "add "+signatureOf(first, name, rrtype, -600, until))
	}
	short, renewal := sign("bank.test.", dns.TypeDS, -20), []string{"add " + signatureOf(first, "bank.test.", dns.TypeDS, -600, 600)}
	renewal = append(renewal, strings.Replace(short[1], "add", "remove", 1))
	late := "add " + signatureOf(first, "bank.test.", dns.TypeDS, 60, 600)
	for story, c := range map[string]struct {
		at40, at30, at10 []string
		want             string
	}{
		"left":              {short, nil, nil, "bank.test. does not validate in statement"},
		"shortened":         {nil, short, nil, "Its DS records have no valid signature"},
		"renewed in time":   {short, renewal, nil, ""},
		"renewed too late":  {short, nil, renewal, "Its DS records have no valid signature"},
		"a gap":             {append(short[:2:2], late), nil, nil, "Its DS records have no valid signature"},
		"at what it uses":   {nil, sign("host.test.", dns.TypeDS, -20), nil, "and bank.test. rests on it"},
		"of the keys":       {nil, sign("test.", dns.TypeDNSKEY, -20), nil, "Its DNSKEY records have no valid signature"},
		"at another domain": {nil, sign("other.test.", dns.TypeDS, -20), nil, ""},
	} {
		for _, light := range []bool{false, true} {
			t.Run(fmt.Sprint(story, ", light=", light), func(t *testing.T) {
				log := testlog.New(network)
				log.Age = 40 * time.Minute
				log.PublishBatch(zone.FirstChanges(testzone.Edit(first, c.at40...)), nil)
				url, store := log.Serve(t), client.Folder(t.TempDir())
				pass := func(m *Monitor) (said string) {
					m.Report = func(e Event) {
						if e.Kind != Records && e.Kind != Checked {
							said += e.String()
						}
					}
					testnet.Must(0, m.Pass(t.Context()))
					return said
				}
				running := monitorOf(url, nil, light, bank)
				fromRunning, fromCron := pass(running), pass(monitorOf(url, store, light, bank))
				for i, edits := range [][]string{c.at30, c.at10, nil} {
					log.Age = []time.Duration{30, 10, 0}[i] * time.Minute
					log.Publish(edits...)
					fromRunning += pass(running)
				}
				fromCron += pass(monitorOf(url, store, light, bank))
				for _, said := range []string{fromRunning, fromCron} {
					if !strings.Contains(said, c.want) || strings.Count(said, "\n") != min(len(c.want), 1) {
						t.Errorf("want %q once, have %q", c.want, said)
					}
				}
			})
		}
	}
}

func TestAnOldZoneThatIsReplayedHasNoLapses(t *testing.T) {
	old, _ := signedDS(time.Now().AddDate(0, 0, -2))
	log := testlog.New(network)
	log.PublishBatch(zone.FirstChanges(old), nil)
	m := monitorOf(log.Serve(t), nil, false, "\x04bank\x04test\x00")
	m.Report = func(e Event) {
		if e.Kind == Unexpected {
			t.Error(e)
		}
	}
	testnet.Must(0, m.Pass(t.Context()))
}

// F5702: the signature covers a DS record that has been set aside, too.
func TestAnExpiryBesideAnUnfitDSRecordIsReported(t *testing.T) {
	first, edits := signedDS(time.Now().AddDate(0, 0, 30))
	sound := testnet.Must(dns.NewRR(strings.TrimPrefix(edits[0], "add "))).(*dns.DS)
	unfit := *sound
	unfit.Digest = "ff"
	signature := testnet.Must(dns.NewRR(strings.TrimPrefix(edits[1], "add "))).(*dns.RRSIG)
	signature.Expiration = uint32(time.Now().Add(-20 * time.Minute).Unix())
	testnet.Must(0, signature.Sign(ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize)), []dns.RR{sound, &unfit}))
	first = testzone.Edit(first, strings.Replace(edits[1], "add", "remove", 1), "add "+signature.String(), `add bank.test. TYPE65323 \# 5 00010d02ff`)

	log := testlog.New(network)
	log.Age = 40 * time.Minute
	log.PublishBatch(zone.FirstChanges(first), nil)
	m := monitorOf(log.Serve(t), nil, true, "\x04bank\x04test\x00")
	for _, hasExpired := range []bool{false, true} {
		got := ""
		m.Report = func(e Event) { got += e.String() }
		testnet.Must(0, m.Pass(t.Context()))
		if strings.Contains(got, "DS records have no valid signature") != hasExpired {
			t.Errorf("it has expired is %v: %s", hasExpired, got)
		}
		log.Age = 0
		log.Publish()
	}
}
