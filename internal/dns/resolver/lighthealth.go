package resolver

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

const (
	unproved trouble = "NOT SERVING: there is no fresh proof of a sound apex"
	bypassed trouble = "the zone is verified, but a DNS server answers without asking here: remove its forward-zone and root-hints, and give it halden-light.conf"
	unmarked trouble = "the zone is verified, but Unbound may turn to the zone's own servers: give it the halden-light.conf of this release"
)

// Handler is like [Resolver.Handler]. Each request has a proof fetched, and /readyz then asks the DNS servers.
func (l *Light) Handler() http.Handler {
	mux, metrics := http.NewServeMux(), promhttp.HandlerFor(l.base.commonGauges(), promhttp.HandlerOpts{})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		l.probe(r.Context()) // the gauges show a failure
		metrics.ServeHTTP(w, r)
	})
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
	case l.base.fallenBack.Load():
		return fallenBack
	case err != nil:
		return trouble(fmt.Sprintf("%s: %v", unproved, err))
	case time.Since(v.time) >= l.base.freshFor():
		return ageing
	}
	for _, server := range l.base.servers {
		if t := l.inspect(ctx, server, v); t != none {
			return t
		}
	}
	return none
}

// inspect asks a DNS server about a name that is in no cache, and sees whether the question arrives here.
func (l *Light) inspect(ctx context.Context, server *dnsServer, v *version) trouble {
	var err error
	request := l.base.canaries.release(v, func(name string) {
		_, err = dns.ExchangeContext(ctx, new(dns.Msg).SetQuestion(name, dns.TypeCNAME), server.address.String())
	})
	switch arrived := request != nil; {
	case !arrived && err != nil:
		return silent
	case !arrived:
		return bypassed
	case v.apex != "\x00" && !fromUnbound(request):
		if is, _ := server.isUnbound(ctx); is {
			return unmarked
		}
	}
	keys, err := server.askForKeys(ctx, v.apex.String())
	if err != nil {
		return silent
	}
	return v.flawIn(keys)
}
