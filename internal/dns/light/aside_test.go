package light

import (
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
)

// F5700: the record looks like one that was set aside, but the signature is of the sound one alone.
func TestAPrivateRecordSpoilsNoSignedDSRecords(t *testing.T) {
	signed := testzone.Sign(testzone.Edit(testzone.New(0), "add bank.test. NS ns.example.", "add bank.test. DS 1 13 2 "+strings.Repeat("11", 32)), 1)
	s := testzone.Edit(signed, `add bank.test. TYPE65323 \# 5 00010d02ff`)
	for _, rrtype := range []uint16{dns.TypeDS, dns.TypeA} {
		m := testnet.Must(new(Prover).Answer(s, (*zone.Shape)(nil).Next(s), "\x04bank\x04test\x00", rrtype, true))
		given := slices.DeleteFunc(slices.Concat(m.Answer, m.Ns), func(rr dns.RR) bool { return rr.Header().Rrtype != dns.TypeDS })
		if len(given) != 1 {
			t.Errorf("for %v, the DS records are %v", dns.Type(rrtype), given)
		}
	}
}
