package primary

import (
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

func TestBugAZoneThatThePrimaryNeverHadIsCosigned(t *testing.T) {
	address, _ := serve(t, key, "2 a b 2", "2 1 2 b 2")
	a := newAuthority("1 a revoked")
	f := a.followerAsGiven(Config{Address: address}, nil)
	f.copy = a.head()
	must(0, look(f))
	a.want(t, "1 a revoked", "2 a b")
}

// F1274
func TestBugARegistrantsShortDigestStopsTheZone(t *testing.T) {
	s := &site{authority: newAuthority("1 a")}
	s.offered = must(zone.Apply(zoneOf("2 a b"), []snapshot.Edit{{Op: snapshot.Add, Name: "\x01d\x00", Records: []snapshot.Record{
		{Type: dns.TypeNS, Data: []byte("\x01a\x00")},
		{Type: dns.TypeDS, Data: append([]byte{0, 1, dns.ED25519, dns.SHA256}, make([]byte, 20)...)},
	}}}))
	if err := look(s.replica()); s.head().Lookup("\x01b\x00") == nil {
		t.Errorf("another name is not published: %v", err)
	}
}
