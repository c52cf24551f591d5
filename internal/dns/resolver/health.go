package resolver

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// repeatEvery is how often a lasting trouble is logged.
const repeatEvery = 30 * time.Second

// A trouble is what an operator should know about the zone.
type trouble string

const (
	none    trouble = ""
	broken  trouble = "the newest cosigned zone is broken, and is held back until the authority repairs it"
	empty   trouble = "NOT SERVING: there is no verified zone yet"
	expired trouble = "NOT SERVING: the newest statement is past the maximum age"
	ageing  trouble = "the zone is growing old: no newer statement can be had, or this machine's clock is wrong"
	behind  trouble = "the zone is growing old, and a newer one is not yet verified"
	loading trouble = "the zone is verified, and is on its way to a DNS server"
	stuck   trouble = "the authority changed the zone without raising its serial, so DNS servers keep an older one"
	untaken trouble = "the zone is verified, but a DNS server has not taken it: see that server's log, or restart it"
	unasked trouble = "the zone is verified, but no DNS server has asked for it yet"
	silent  trouble = "the zone is verified, but a DNS server does not answer from it: see that it runs, and its log"
	cheated trouble = "NOT SERVING: the authority has cheated"

	// While these last, a DNS server that asks is answered, and a copy stays as it was.
	resumed   trouble = "no head has been seen since the start: transfers wait, and questions are answered from the zone that was last served"
	doubted   trouble = "the policy has not been met since the start: transfers wait, and only the answers that have not changed are given"
	lingering trouble = "the newest statement is past the maximum age: transfers have stopped, and answers last for the SOA's expire time"

	unwatched trouble = "the zone is verified, but nothing shows that a DNS server holds it: name that server with --notify"
	credulous trouble = "the zone is verified, but the DNS server does not validate it: turn DNSSEC validation on, and run \"halden setup resolver\" again"
	rejected  trouble = "the zone is verified, but a DNS server cannot resolve or validate it: see that server's log, and that of halden-anchors"
	lapsed    trouble = "the zone is verified, but some of its signatures have expired, and a DNS server fails for those names: tell the authority"
)

// AtWork begins a line of /readyz while the zone is fetched or checked.
const AtWork = "at work: "

// workOn tells /readyz and the log what is being waited for, until done.
func (r *Resolver) workOn(what string) (done func()) {
	r.work.Store(&what)
	return func() { r.work.Store(nil) }
}

// freshFor is the age up to which the DNS servers' copy counts as fresh. It allows for the time between two polls.
func (r *Resolver) freshFor() time.Duration {
	return min(r.config.MaxAge/4, time.Minute) + r.config.Every
}

// checkEvery is how often troubles are looked for.
func (r *Resolver) checkEvery() time.Duration { return min(r.freshFor()/4, time.Second) }

// silentAfter is how long a DNS server's answer counts. It allows for one question that is lost.
func (r *Resolver) silentAfter() time.Duration { return min(r.freshFor(), 5*time.Second) }

// trouble returns the gravest trouble while v, which may be nil, is current.
func (r *Resolver) trouble(v *version) trouble {
	if r.stopped.Load() {
		return cheated
	}
	if r.isClosed() {
		return closed
	}
	if r.fallenBack.Load() {
		return fallenBack
	}
	t := r.troubleWith(v)
	refused := r.broken.Load()
	if refused == nil {
		return t
	}
	why := trouble(fmt.Sprintf("%s: in statement %d, %v", broken, refused.Number, refused.reason))
	if t == empty || t == expired {
		return "NOT SERVING: " + why
	}
	return why
}

func (r *Resolver) troubleWith(v *version) trouble {
	switch answering, doubt := r.answering(); {
	case v == nil && doubt != nil:
		return doubted
	case v == nil && answering != nil:
		return resumed
	case v == nil:
		return empty
	case time.Since(v.time) >= r.config.MaxAge && answering != nil:
		return lingering
	case time.Since(v.time) >= r.config.MaxAge:
		return expired
	case time.Since(v.time) >= r.freshFor() && r.work.Load() != nil:
		return behind
	case time.Since(v.time) >= r.freshFor():
		return ageing
	}
	return r.withGuard(r.troubleOfServers(v))
}

// troubleOfServers returns what keeps a DNS server from answering from v.
func (r *Resolver) troubleOfServers(v *version) trouble {
	if r.isStuck(v) {
		return stuck
	}
	if old := r.copyAge(v) >= r.freshFor(); old && r.sending.Load() > 0 {
		return loading
	} else if old {
		return untaken
	}
	if r.secondaries() > 0 && !r.served.state().Known {
		return unasked
	}
	for _, server := range r.servers {
		if at := server.answered.Load(); at == nil || time.Since(*at) > r.silentAfter() {
			return silent
		}
		if flaw := *server.flaw.Load(); flaw != none {
			return flaw
		}
	}
	return none
}

// isStuck reports whether a DNS server may hold a serial that keeps it from taking v.
func (r *Resolver) isStuck(v *version) bool {
	_, stuck := r.served.judge(v)
	return stuck && !r.allAsk()
}

// copyAge returns how long ago the copy of every DNS server was last the newest.
// While none has been named or has asked, or none holds a copy, that is the age of v.
func (r *Resolver) copyAge(v *version) time.Duration {
	if r.allAsk() || len(r.servers) == 0 && !r.served.state().Known {
		return time.Since(v.time)
	}
	current, _ := r.served.judge(v)
	age := time.Since(current)
	for _, server := range r.servers {
		if since := server.stalled.Load(); since != nil {
			age = max(age, time.Since(*since))
		}
	}
	return age
}

// watch logs each trouble when it begins, while it lasts and when it ends.
func (r *Resolver) watch(ctx context.Context) {
	// Having no zone is not news at the start.
	last, said := empty, time.Now()
	for sleep(ctx, r.checkEvery()) {
		v := r.current.Load()
		now, log := r.trouble(v), r.config.Log
		if now == last && (now == none || time.Since(said) < repeatEvery) {
			continue
		}
		if v != nil {
			log = log.With("statement", v.Number, "serial", v.soa.Serial, "age", time.Since(v.time).Round(time.Second))
		}
		if unmet := r.client.Unmet(); unmet != nil {
			log = log.With("because", unmet)
		}
		if work := r.work.Load(); work != nil {
			log = log.With("at_work", *work)
		}
		switch now {
		case fallenBack, closed: // which watchSilence and watchClosing log
		case none:
			log.Info("the zone is up to date")
		case ageing, behind:
			log.Error(string(now), "serving_stops_at", v.time.Add(r.config.MaxAge).Format(time.RFC3339))
		default:
			log.Error(string(now))
		}
		last, said = now, time.Now()
	}
}

// gauges are the metrics of a resolver.
type gauges struct {
	*prometheus.Registry
	of *Resolver
}

const metricPrefix = "halden_resolver_"

var asNumber = map[bool]float64{true: 1}

func (g gauges) add(name, help string, value func() float64) {
	g.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, value))
}

// addOfVersion adds a gauge of the current version, which has the value without while there is none.
func (g gauges) addOfVersion(name, help string, without float64, value func(*version) float64) {
	g.add(name, help, func() float64 {
		if v := g.of.current.Load(); v != nil {
			return value(v)
		}
		return without
	})
}

// commonGauges returns those that a [Light] has too.
func (r *Resolver) commonGauges() gauges {
	g := gauges{prometheus.NewRegistry(), r}
	g.addOfVersion("age_seconds", "Age of the newest verified statement.", math.Inf(1), func(v *version) float64 { return time.Since(v.time).Seconds() })
	g.addOfVersion("statement", "Number of the newest verified statement.", 0, func(v *version) float64 { return float64(v.Number) })
	g.addOfVersion("serial", "Serial of the zone.", 0, func(v *version) float64 { return float64(v.soa.Serial) })
	g.addOfVersion("serving", "1 while the zone is served.", 0, func(*version) float64 { return asNumber[r.serving() != nil] })
	g.add("fallen_back", "1 while the log is silent, and questions are left to ordinary DNSSEC.", func() float64 { return asNumber[r.fallenBack.Load()] })
	g.add("closes_timestamp_seconds", "When the log closes, and the zone is left to ordinary DNSSEC; +Inf if it is not to.", r.closingTimestamp)
	g.add("policy_unmet", "1 while no certificate of the next statement meets the policy.", func() float64 { return asNumber[r.client.Unmet() != nil] })
	return g
}

// Handler serves /metrics, and /readyz, which fails while there is any trouble, or no DNS server to ask.
func (r *Resolver) Handler() http.Handler {
	g := r.commonGauges()
	g.addOfVersion("serial_stuck", "1 while the zone has changed without a higher serial.", 0, func(v *version) float64 { return asNumber[r.isStuck(v)] })
	g.addOfVersion("copy_age_seconds", "Time since every DNS server last held the newest zone.", math.Inf(1), func(v *version) float64 { return r.copyAge(v).Seconds() })
	g.add("zone_broken", "1 while the newest cosigned zone is broken, and is held back.", func() float64 { return asNumber[r.broken.Load() != nil] })

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(g, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /closed", r.sayIfClosed)
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		v := r.current.Load()
		r.sayIfReady(w, v, r.trouble(v))
	})
	return mux
}

func (r *Resolver) sayIfReady(w http.ResponseWriter, v *version, t trouble) {
	if t == none && len(r.servers) == 0 {
		t = unwatched
	}
	if t != none {
		http.Error(w, string(t), http.StatusServiceUnavailable)
		if unmet := r.client.Unmet(); unmet != nil {
			fmt.Fprintln(w, unmet)
		}
		if work := r.work.Load(); work != nil {
			fmt.Fprintln(w, AtWork+*work)
		}
		return
	}
	fmt.Fprintf(w, "serving %v with serial %d, from statement %d\n", v.apex, v.soa.Serial, v.Number)
}

// quiet passes on a few of the client's complaints in each period. A server that
// stays bad would otherwise cost a line for every statement.
type quiet struct {
	slog.Handler
	mu     sync.Mutex
	since  time.Time
	passed int
}

func (q *quiet) Handle(ctx context.Context, record slog.Record) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.since) > repeatEvery {
		q.since, q.passed = time.Now(), 0
	}
	if q.passed++; q.passed > 5 {
		return nil
	}
	return q.Handler.Handle(ctx, record)
}
