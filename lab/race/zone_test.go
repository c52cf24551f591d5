package race

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/testkit/testnet"
)

// serveZone answers any question with a transfer of those records.
func serveZone(t *testing.T, records ...string) string {
	const soa = "test. 60 SOA a. b. 1 1 1 1 1"
	server := &dns.Server{Listener: testnet.Must(net.Listen("tcp", "127.0.0.1:0")), Handler: dns.HandlerFunc(func(w dns.ResponseWriter, q *dns.Msg) {
		m := new(dns.Msg).SetReply(q)
		for _, text := range append(append([]string{soa}, records...), soa) {
			m.Answer = append(m.Answer, testnet.Must(dns.NewRR(text)))
		}
		w.WriteMsg(m)
	})}
	go server.ActivateAndServe()
	t.Cleanup(func() { server.Listener.Close() })
	return server.Listener.Addr().String()
}

func TestAnyOtherRecordLosesTheRace(t *testing.T) {
	const a, b = "a.test. 60 NS x.", "b.test. 60 NS x."
	r := &race{Options: Options{Patience: time.Minute}, field: new(field)}
	r.at.secondary, r.at.resolver = serveZone(t, a, b), serveZone(t, b, a)
	if records, err := r.compare(t.Context()); records != 3 || err != nil {
		t.Errorf("the same zone in another order: %d records, %v", records, err)
	}
	for _, other := range [][]string{{a}, {a, a}, {a, "b.test. 61 NS x."}, {a, "b.test. 60 NS y."}} {
		r.at.resolver = serveZone(t, other...)
		if _, err := r.compare(t.Context()); !errors.Is(err, ErrLost) {
			t.Errorf("%q passed for the zone: %v", other, err)
		}
	}
}
