package resolver

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

const (
	unproved trouble = "NOT SERVING: there is no fresh proof of a sound apex"
	hoarding trouble = "the zone is verified, but a DNS server keeps denials past their TTL, and may deny a new name: remove its minimum TTL, such as cache-min-ttl"
)

// Handler is like [Resolver.Handler]. Each request has a proof fetched, and /readyz then asks the DNS servers.
func (l *Light) Handler() http.Handler {
	mux, metrics := http.NewServeMux(), promhttp.HandlerFor(l.base.commonGauges(), promhttp.HandlerOpts{})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		l.probe(r.Context()) // the gauges show a failure
		metrics.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /closed", l.base.sayIfClosed)
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		v, err := l.probe(r.Context())
		l.base.sayIfReady(w, v, l.trouble(r.Context(), v, err))
	})
	return mux
}

// probe makes the current version that of a fresh proof of the apex, or else nil.
func (l *Light) probe(ctx context.Context) (v *version, err error) {
	defer func() { l.base.current.Store(v) }()
	proof, err := l.prove(ctx, "\x00")
	if err != nil {
		return nil, err
	}
	apex, err := light.Apex(proof.Partial)
	if err != nil {
		return nil, err
	}
	records, _ := proof.Lookup(apex)
	s, err := zone.Apply(snapshot.Empty(), []snapshot.Edit{{Op: snapshot.Add, Name: apex, Records: records}})
	if err != nil {
		return nil, err
	}
	return newVersion(position{proof.Head.Checkpoint, proof.Head.AsOf, s}, nil)
}

// trouble returns the gravest trouble, given the outcome of a probe.
func (l *Light) trouble(ctx context.Context, v *version, err error) trouble {
	switch {
	case l.base.stopped.Load():
		return cheated
	case l.base.isClosed():
		return closed
	case l.base.fallenBack.Load():
		return fallenBack
	case err != nil:
		return trouble(fmt.Sprintf("%s: %v", unproved, err))
	case time.Since(v.time) >= l.base.freshFor():
		return ageing
	}
	guarded := l.base.askGuard(ctx, v) == none
	for _, server := range l.base.servers {
		if t := l.inspect(ctx, server, v, guarded); t != none {
			return l.base.withGuard(t)
		}
	}
	return l.base.withGuard(none)
}

// inspect asks a DNS server for the zone's keys. Without a guard, it first sees whether a name that is in no cache arrives here.
func (l *Light) inspect(ctx context.Context, server *dnsServer, v *version, guarded bool) trouble {
	ask := func(name string) {
		dns.ExchangeContext(ctx, new(dns.Msg).SetQuestion(name, dns.TypeCNAME), server.address.String())
	}
	if !guarded && l.base.canaries.release(v, ask) == nil {
		return silent
	}
	keys, err := server.ask(ctx, v.apex.String(), dns.TypeDNSKEY)
	if err != nil {
		return silent
	}
	flaw := l.base.flawIn(keys, v, guarded)
	if flaw == none && guarded && server.keepsDenials(ctx, v) {
		return hoarding
	}
	return flaw
}

// keepsDenials reports whether the server has raised the TTL of 0 that [Light.send] gives every NSEC and NSEC3 record.
// PowerDNS always raises it to a second.
func (s *dnsServer) keepsDenials(ctx context.Context, v *version) bool {
	denial, err := s.ask(ctx, v.apex.String(), unusedType)
	return err == nil && slices.ContainsFunc(denial.Ns, func(rr dns.RR) bool {
		h := rr.Header()
		return (h.Rrtype == dns.TypeNSEC || h.Rrtype == dns.TypeNSEC3) && h.Ttl > 1
	})
}

// unusedType is for private use (RFC 6895). A zone that has it at its apex gives no denial, and so no false alarm.
const unusedType = 65533
