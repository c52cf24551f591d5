package guard

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"halden.example/halden/snapshot"
)

// The guard is ready if the resolver's questions for each zone arrive. A canary is a question for a name that is in no cache.
const (
	// canaryLabel is no host name, so no registry delegates it.
	canaryLabel = "halden_guard"
	// canaryTTL is how long, in seconds, a resolver may keep the one denial from which it could answer every canary itself.
	canaryTTL     = 5
	canaryTimeout = 2500 * time.Millisecond
	// proofLasts covers canaryTTL.
	proofLasts = 15 * time.Second
)

// A proof is a question of the resolver's that arrived, and that it would have answered itself if it had a copy of the zone.
type proof struct {
	at      time.Time
	failure error // why the log could not be asked, or nil
}

// prove notes a question that was put to the log. A resolver with a copy still asks the children, and asks about the apex to refresh it.
func (z *zone) prove(r *request, failure error) {
	if r.name != z.apex && z.isParent(r.to) {
		z.lastProof.Store(&proof{time.Now(), failure})
	}
}

func (z *zone) canaryParent() snapshot.Name { return z.child(canaryLabel) }

// keepCanaryUncached shortens the lives of the records in a cosigned answer that deny the canaries.
func (z *zone) keepCanaryUncached(r *request, m *message) {
	parent, forged := z.canaryParent(), z.child(forgedLabel)
	ttl := uint32(canaryTTL)
	if z.forgery.wasDenied.Load() { // clients' questions could otherwise renew the denial for ever
		ttl = 0
	}
	if r.name.Within(parent) {
		m.capTTLs(ttl, anyRecord)
		return
	}
	for _, rr := range m.Ns {
		if isDenial(rr) && (denies(rr, parent) || denies(rr, forged)) {
			m.capTTLs(ttl, func(other dns.RR) bool {
				return other.Header().Name == rr.Header().Name && coveredType(other) == rr.Header().Rrtype
			})
		}
	}
}

// denies reports whether a resolver may deny a name from this record alone, which it may not under opt-out.
func denies(rr dns.RR, name snapshot.Name) bool {
	if nsec, ok := rr.(*dns.NSEC); ok {
		return spans(ownerOf(nsec), nameOf(nsec.NextDomain), name)
	}
	nsec3 := rr.(*dns.NSEC3)
	if nsec3.Flags == optOut {
		return false
	}
	_, covers := locate(nsec3, name)
	return covers
}

// checkZone returns nil if the resolver's questions for the zone pass the guard, the log answers them, and the resolver validates.
func (g *Guard) checkZone(z *zone) error {
	label := rand.Text()
	canary := nameOf(label + "." + z.canaryParent().String())
	if canary == "" {
		return fmt.Errorf("%v is too long a name to check", z.apex)
	}
	g.surveyParents(z)
	credulous := g.checkValidation(z) // first, since the resolver keeps its denial of the canary
	_, err := g.lookups.resolver.ask(canary, dns.TypeA, false, canaryTimeout)
	last := z.lastProof.Load()
	switch {
	case last != nil && last.failure != nil:
		// The resolver may have cached the failure, and not ask again for a while.
		if _, err := z.ask(z.apex, dns.TypeSOA, true, asideTimeout); err != nil {
			return err
		}
	case err != nil:
		return fmt.Errorf("the DNS resolver: %w", err)
	}
	if last == nil || time.Since(last.at) > proofLasts {
		return fmt.Errorf("the DNS resolver's questions for %v do not pass the guard: check its user, and that it has no copy, stub or forwarder for the zone", z.apex)
	}
	return credulous
}

var errObserving = errors.New("the guard only observes, and protects nothing")

// ready checks one zone, or all if the name is "".
func (s *Server) ready(ctx context.Context, name string) error {
	if s.routing.observe {
		return errObserving
	}
	zones := s.guard.zones
	if name != "" {
		zones = slices.DeleteFunc(slices.Clone(zones), func(z *zone) bool { return z.apex != nameOf(name) })
	}
	if len(zones) == 0 {
		return fmt.Errorf("the guard has no zone %q", name)
	}
	if err := s.routing.check(ctx); err != nil {
		return err
	}
	results := make(chan error, len(zones))
	for _, z := range zones {
		go func() { results <- s.guard.checkZone(z) }()
	}
	for range zones {
		if err := <-results; err != nil {
			return err
		}
	}
	return nil
}

// Handler serves /readyz and /metrics.
func (s *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.guard.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := s.ready(r.Context(), r.FormValue("zone")); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "guarding")
	})
	return mux
}

type metrics struct {
	registry *prometheus.Registry

	outside, fromLog, toChild, detours, unguarded, failed prometheus.Counter
	refused, mismatched, observed, differing              prometheus.Counter
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	options := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "halden_guard_" + name + "_total", Help: help}
	}
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(options(name, help))
	}
	questions := promauto.With(registry).NewCounterVec(options("questions", "The resolver's questions, by where they went."), []string{"to"})
	return &metrics{
		registry:   registry,
		outside:    questions.WithLabelValues("outside"),
		fromLog:    questions.WithLabelValues("log"),
		toChild:    questions.WithLabelValues("child"),
		detours:    questions.WithLabelValues("detour"),
		unguarded:  questions.WithLabelValues("unguarded"),
		failed:     counter("log_failures", "Questions for which halden resolver could not be asked."),
		refused:    counter("refusals", "Questions and replies that a rule refused."),
		mismatched: counter("mismatched_replies", "Replies with a wrong ID or question, as a spoofer sends."),
		observed:   counter("observed_replies", "Replies that were compared with the log, while observing."),
		differing:  counter("differing_replies", "Replies that differed from the log, while observing."),
	}
}
