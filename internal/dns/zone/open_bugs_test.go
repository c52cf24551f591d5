package zone

import (
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/knownbug"
)

// PowerDNS keeps shop.bank.test. in its chain, and bank.test. is signed.
func TestBugADelegationBelowASignedDomainStopsTheZone(t *testing.T) {
	if knownbug.Open(t, "F5075", "remove the records of shop.bank.test.") {
		return
	}
	for _, c := range []chain{nsec, unsalted} {
		f := bankForger(c, shopsNS, banksDS)
		f.nested = 4
		s := f.signed(f.chained(f.zone(), false, intruder("\x04shop\x04bank"+testApex, dns.TypeNS)))
		_, err := nothingVerified.Next(must(Publishable(s, nil)))
		if err != nil {
			t.Errorf("%v: %v", c, err)
		}
	}
}
