package gate

import (
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// Each RRset has one signature that ends in an hour and one that lasts a month. BIND may fail once the first has expired.
func TestBugTheExpiryGoesByAnRRsetsLastSignature(t *testing.T) {
	if knownbug.Open(t, "F5521", "the zone is said to last for 720h") {
		return
	}
	verified := testnet.Must((*zone.Verified)(nil).Next(apexWith(3600, "Ka", "K", "a:ending a")))
	if lasts := verified.Expiry().Sub(start); lasts != time.Hour {
		t.Errorf("the zone is said to last for %v, and not for an hour", lasts)
	}
}
