package zone_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/signer"
	"halden.example/halden/snapshot"
)

// A zone of this size has nearly all its signatures checked together.
func TestOneFalseSignatureAmongManyIsFound(t *testing.T) {
	text := ". 60 SOA a. b. 1 1800 900 604800 60\n. 60 NS a.\n$GENERATE 1-1500 d$. 60 NS a.\n"
	s := signer.Sign(signer.NSEC, 1, testnet.Must(zone.Load(strings.NewReader(text), "test")))
	if err := zone.Verify(s, nil); err != nil {
		t.Fatal(err)
	}
	names := slices.Collect(s.Names())
	for i, name := range []snapshot.Name{names[700], names[1100], names[1500]} {
		records := s.Lookup(name)
		r := records[slices.IndexFunc(records, func(r snapshot.Record) bool { return r.Type == dns.TypeRRSIG })]
		r.Data = slices.Clone(r.Data)
		r.Data[[]int{9, len(r.Data) - 40, len(r.Data) - 1}[i]] ^= 1 // its expiry, r and s
		spoilt := testnet.Must(zone.Apply(s, []snapshot.Edit{{Op: snapshot.Add, Name: name, Records: []snapshot.Record{r}}}))
		if err := zone.Verify(spoilt, nil); err == nil || !strings.Contains(err.Error(), name.String()+" does not verify") {
			t.Errorf("a false signature at %v: %v", name, err)
		}
	}
}
