package monitor

import (
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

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
