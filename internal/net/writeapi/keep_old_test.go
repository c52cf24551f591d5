package writeapi

import (
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

func TestBugTheRequestByWhichVersion6KeepsTheSerialAdvancesIt(t *testing.T) {
	if knownbug.Open(t, "F2114", "the serial is not 7: .* 8 ") {
		return
	}
	p := newPoster(t)
	p.post(200, "", "zone", "replace test. 60 SOA ns.example. admin.example. 7 1800 900 604800 60")
	p.OpenSerial = true // so it sends the edits as they are, and no query
	testnet.Must(p.Submit(t.Context(), "quiet", testnet.Must(zone.ParseEdits(strings.NewReader("add quiet.test. 60 TXT a")))))
	testnet.Must(p.Wait(t.Context(), "quiet"))
	p.wantSerial(7)
}
