package monitor

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
)

func TestBugASignatureExpiresUnreported(t *testing.T) {
	if knownbug.Open(t, "F5463", "the expiry is not reported") {
		return
	}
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

func TestBugALightMonitorMissesWhatAnOlderNameBelowRestsOn(t *testing.T) {
	if knownbug.Open(t, "F5464", "the change is not reported") {
		return
	}
	log, got := testlog.New(network), ""
	log.Publish("add . SOA a. b. 1 1 1 1 1", "add shop.bank. NS ns.host.", "add ns.host. A 192.0.2.1")
	m := monitorOf(log.Serve(t), nil, true, "\x04bank\x00")
	testnet.Must(0, m.Pass(t.Context()))
	m.Report = func(e Event) { got += e.String() }
	log.Publish("replace ns.host. A 203.0.113.66")
	testnet.Must(0, m.Pass(t.Context()))
	if !strings.Contains(got, "ns.host. changed") {
		t.Error("the change is not reported")
	}
}
