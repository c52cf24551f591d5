package zone

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// Whatever the gate takes, resolvers must pass on.
func FuzzRecordData(f *testing.F) {
	f.Add(dns.TypeNAPTR, []byte("\x00\x01\x00\x01\x01u\x00\x11!^([0-9]{1,})!\\1!\x00"))
	f.Add(dns.TypeHTTPS, []byte("\x00\x01\x00\x00\x00\x00\x02\x00\x07\x00\x07\x00\x07/{?dns}"))
	for rrtype := range layouts {
		f.Add(rrtype, make([]byte, 20))
	}
	f.Fuzz(func(t *testing.T, rrtype uint16, data []byte) {
		d := snapshot.Difference{Name: "\x0200\x00", New: []snapshot.Record{{Type: rrtype, Data: data}}}
		if err := CheckName(d); err != nil && d.New[0].Check() == nil && CheckForBIND(d) == nil {
			t.Error(err)
		}
	})
}

func TestACERTRecordNamesItsAlgorithmByNumber(t *testing.T) {
	for algorithm := range 256 {
		r := snapshot.Record{Type: dns.TypeCERT, TTL: 60, Data: []byte{0, 1, 0, 2, byte(algorithm), 0, 0, 0}}
		if got, want := Text("\x01a\x00", r), fmt.Sprintf("a. 60 IN CERT PKIX 2 %d AAAA", algorithm); got != want {
			t.Errorf("%q, not %q", got, want)
		}
	}
}
