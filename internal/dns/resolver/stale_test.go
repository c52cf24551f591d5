package resolver

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// letsGo reports whether a question gets the reply that has a guard pass it on.
func letsGo(address string) bool {
	m := exchange("udp", address, question("a.", dns.TypeTXT).SetEdns0(1232, true))
	for _, option := range m.IsEdns0().Option {
		if e, ok := option.(*dns.EDNS0_EDE); ok && e.InfoCode == FallbackError {
			return m.Rcode == dns.RcodeRefused
		}
	}
	return false
}

func TestOnlyAnOperatorWhoChoseItFallsBackAndOnlyWhileTheLogIsSilent(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"whole", "light"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			log := newLog()
			start := func(fallBack bool) (string, http.Handler) {
				config := configFor(t, log, log.Serve(t))
				config.MaxAge = 2 * time.Second
				config.FallBack = fallBack
				if kind == "light" {
					l := runLight(t, config)
					return l.Addr(), l.Handler()
				}
				r := run(t, config)
				return r.Addr(), r.Handler()
			}
			other, _ := start(false)
			chose, handler := start(true)
			eventually(t, "the fallback", func() bool { return letsGo(chose) })
			if letsGo(other) {
				t.Error("it falls back by default")
			}
			for path, want := range map[string]string{"/readyz": "NOT PROTECTED", "/metrics": "halden_resolver_fallen_back 1"} {
				if got := string(bodyOf(handler, path)); !strings.Contains(got, want) {
					t.Errorf("%s says %s", path, got)
				}
			}
			eventually(t, "answers from the log", func() bool {
				log.Publish()
				return len(exchange("udp", chose, question("a.", dns.TypeTXT)).Answer) == 1
			})
		})
	}
}

// The machine has been off for longer than the maximum age.
func TestAnOldMarkAloneIsNoSilence(t *testing.T) {
	t.Parallel()
	log := testlog.New(testnet.New(4, 3))
	log.Age = 30 * time.Minute
	log.Publish(firstSOA)
	config := configFor(t, log, log.Serve(t))
	r := run(t, config)
	r.reaches(1)
	r.stop()
	config.MaxAge = 10 * time.Minute
	config.FallBack = true
	r = run(t, config)
	time.Sleep(r.checkEvery() * 3 / 2)
	if letsGo(r.Addr()) {
		t.Error("it falls back before the servers have had their minute")
	}
}

// Otherwise lying servers could choose any statement since its last question.
func TestAnIdleLightResolverKeepsItsMarkNearTheHead(t *testing.T) {
	t.Parallel()
	log := newLog()
	config := configFor(t, log, log.Serve(t))
	config.MaxAge = 2 * time.Second
	l := runLight(t, config)
	eventually(t, "a mark", func() bool {
		log.Publish()
		return l.base.client.Mark() != nil
	})
}

// onLog is a log's output that calls a function with each line.
type onLog func(line string)

func (f onLog) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

// F5323: the watcher stands still for twice the maximum age, as when its process is stopped.
func TestAPauseIsNoSilence(t *testing.T) {
	c := must(client.New(client.Config{Roster: testnet.New(4, 3).Roster, Servers: []string{"http://127.0.0.1:1"}, MaxAge: time.Hour}))
	synctest.Test(t, func(t *testing.T) {
		r := &Resolver{client: c, config: Config{FallBack: true, MaxAge: time.Hour}}
		woken := make(chan struct{})
		r.config.Log = slog.New(slog.NewTextHandler(onLog(func(line string) {
			if strings.Contains(line, "the log is back") {
				time.Sleep(2 * r.config.MaxAge)
				close(woken)
			} else if r.started.IsZero() {
				r.started = time.Now() // which stands for news
			}
		}), nil))
		go r.watchSilence(t.Context())
		<-woken
		time.Sleep(r.freshFor() / 2)
		if r.fallenBack.Load() {
			t.Error("it falls back before the servers have had their minute")
		}
		time.Sleep(r.freshFor())
		if !r.fallenBack.Load() {
			t.Error("it does not fall back")
		}
	})
}
