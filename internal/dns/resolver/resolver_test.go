package resolver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

func must[T any](v T, err error) T { return testnet.Must(v, err) }

// firstSOA makes the least that is a zone.
const firstSOA = "add . 60 SOA a. b. 1 1 1 1000000 1\nadd . 60 NS first."

func newLog() *testlog.Log {
	l := testlog.New(testnet.New(4, 3))
	l.Publish(firstSOA, "add a. TXT x")
	return l
}

// A running resolver.
type running struct {
	*Resolver
	t    *testing.T
	stop func() error // returns what Run did
	done chan struct{}
}

func configFor(t *testing.T, l *testlog.Log, servers ...string) Config {
	return Config{Roster: l.Network.Roster, Servers: servers, Data: t.TempDir(), Listen: netip.MustParseAddrPort("127.0.0.1:0"), MaxAge: time.Hour}
}

func run(t *testing.T, config Config) *running {
	r := &running{Resolver: must(Open(config)), t: t, done: make(chan struct{})}
	ctx, cancel := context.WithCancel(t.Context())
	var err error
	go func() { err = r.Run(ctx); close(r.done) }()
	r.stop = func() error { cancel(); <-r.done; return err }
	t.Cleanup(func() { r.stop() })
	return r
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never saw ", what)
		}
	}
}

// reaches waits until a statement is served, or has been refused.
func (r *running) reaches(number uint64) {
	r.t.Helper()
	eventually(r.t, fmt.Sprint("statement ", number), func() bool {
		v := r.current.Load()
		return v != nil && v.Number >= number
	})
}

// transfer returns an AXFR, or an IXFR from a serial, in shorthand: the serial
// of each SOA record, and between them the sorted owners of the others, less the NS record of firstSOA.
func (r *running) transfer(from uint32) string {
	request := new(dns.Msg).SetAxfr(".")
	if from != 0 {
		request.SetIxfr(".", from, "a.", "b.")
	}
	var words []string
	start := 0
	for envelope := range must(new(dns.Transfer).In(request, r.Addr())) {
		if envelope.Error != nil {
			return envelope.Error.Error()
		}
		for _, rr := range envelope.RR {
			if soa, ok := rr.(*dns.SOA); ok {
				slices.Sort(words[start:])
				words, start = append(words, fmt.Sprint(soa.Serial)), len(words)+1
			} else if ns, ok := rr.(*dns.NS); !ok || ns.Ns != "first." {
				words = append(words, strings.TrimSuffix(rr.Header().Name, "."))
			}
		}
	}
	return strings.Join(words, " ")
}

const notServing = "dns: bad xfr rcode: 2"

func (r *running) want(from uint32, want string) {
	r.t.Helper()
	if got := r.transfer(from); got != want {
		r.t.Errorf("from serial %d: got %q, want %q", from, got, want)
	}
}

func (r *running) get(path string) string {
	recorder := httptest.NewRecorder()
	r.Handler().ServeHTTP(recorder, httptest.NewRequest("GET", path, nil))
	return recorder.Body.String()
}

func TestTransfers(t *testing.T) {
	l := newLog()
	r := run(t, configFor(t, l, l.Serve(t)))
	r.reaches(1)
	publish := func(edits ...string) { r.reaches(l.Publish(edits...).Number) }
	publish("add b. TXT x", "advance .")
	publish("add c. TXT x", "remove a.", "advance .")
	publish("add b. 5 TXT x", "advance .")
	r.want(0, "4 b c 4")
	r.want(4, "4")
	r.want(3, "4 b c 4") // the AXFR may have been dig's, so the server's first transfer is whole too
	r.want(3, "4 3 b 4 b 4")
	r.want(2, "4 2 a b 4 b c 4")
	r.want(1, "4 b c 4") // an earlier process may have served another zone as 1

	// Serial 4 comes to mean two zones, so no difference can start from it.
	publish("add d. TXT x")
	if !strings.Contains(r.get("/readyz"), string(stuck)) || !strings.Contains(r.get("/metrics"), "serial_stuck 1") {
		t.Error("a change without a new serial raises no alarm")
	}
	publish("advance .")
	r.want(4, "5 b c d 5")
	r.want(3, "5 3 b 5 b d 5")
	r.wantReady(none)
	if metrics := r.get("/metrics"); !strings.Contains(metrics, "halden_resolver_serial 5\n") {
		t.Error(metrics)
	}
}

func TestItFollowsAHandover(t *testing.T) {
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	r := run(t, config)
	r.reaches(1)
	l.HandOver(testnet.Generation(2, 5, 4))
	r.reaches(l.Publish("add b. TXT x", "advance .").Number)
	r.stop()
	r = run(t, config) // with the first roster still pinned
	r.reaches(1)
	r.want(0, "2 a b 2")
}

// gate serves a log while it is open, and notes what is asked for.
type gate struct {
	closed atomic.Bool
	asked  sync.Map
}

func (g *gate) serve(t *testing.T, l *testlog.Log) string {
	handler := testlog.Handler(l.Config())
	return testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.closed.Load() {
			http.Error(w, "closed", http.StatusBadGateway)
			return
		}
		g.asked.Store(r.URL.Path, true)
		handler.ServeHTTP(w, r)
	}))
}

func (g *gate) wasAsked(prefix string) (asked bool) {
	for path := range g.asked.Range {
		asked = asked || strings.HasPrefix(path.(string), prefix)
	}
	return asked
}

func TestStartsAndRestarts(t *testing.T) {
	l, g := newLog(), new(gate)
	l.Grow(20)
	config := configFor(t, l, g.serve(t, l))
	file := filepath.Join(config.Data, snapshotFile)
	r := run(t, config)
	r.reaches(20)
	if g.wasAsked("/entries/") || g.wasAsked("/entry/20") || g.wasAsked("/entry/1") {
		t.Error("it replayed history")
	}
	if _, err := Open(config); err == nil {
		t.Error("two resolvers share a folder")
	}
	r.reaches(l.Publish("add b. TXT x", "advance .").Number)
	beforeCrash := must(os.ReadFile(file)) // of statement 20
	r.stop()

	// After a clean stop, the disk is enough, once a server has shown that it is not old.
	g.closed.Store(true)
	r = run(t, config)
	r.want(0, notServing)
	g.asked.Clear()
	g.closed.Store(false)
	r.reaches(21)
	r.want(0, "2 a b 2")
	if r.stop(); g.wasAsked("/snapshot/") {
		t.Error("it fetched the snapshot that it had")
	}
	g.closed.Store(true)

	// After a crash, the snapshot on disk is older than what was served. It is
	// brought up to date first.
	os.WriteFile(file, beforeCrash, 0o600)
	r = run(t, config)
	r.want(0, notServing)
	g.asked.Clear()
	g.closed.Store(false)
	r.reaches(21)
	r.want(0, "2 a b 2")
	if r.stop(); g.wasAsked("/snapshot/") {
		t.Error("it fetched a snapshot to go one statement on")
	}

	// A damaged one is replaced.
	data := must(os.ReadFile(file))
	data[len(data)-1]++
	os.WriteFile(file, data, 0o600)
	r = run(t, config)
	r.reaches(21)
	r.want(0, "2 a b 2")
}

func TestAge(t *testing.T) {
	l := testlog.New(testnet.New(4, 3))
	l.Age = 30 * time.Minute
	l.Publish(firstSOA)
	r := run(t, configFor(t, l, l.Serve(t)))
	r.reaches(1)
	r.want(0, "1 1")
	if ready := r.get("/readyz"); !strings.Contains(ready, string(ageing)) {
		t.Errorf("half-way to the maximum age: %s", ready)
	}

	// A new statement with an old certificate is history, not a zone to serve.
	l.Age = 2 * time.Hour
	r.reaches(l.Publish().Number)
	r.want(0, notServing)
	l.Age = 0
	r.reaches(l.Publish().Number)
	r.want(0, "1 1")
}

func TestNotifyIsRepeated(t *testing.T) {
	l, port := newLog(), must(dnsserver.Listen("127.0.0.1:0"))
	var heard, serial atomic.Uint32
	go port.Serve(t.Context(), dns.HandlerFunc(func(w dns.ResponseWriter, request *dns.Msg) {
		if request.Opcode == dns.OpcodeNotify && heard.Add(1) > 1 { // the first is lost
			serial.Store(request.Answer[0].(*dns.SOA).Serial)
			w.WriteMsg(new(dns.Msg).SetReply(request))
		}
	}), nil)
	config := configFor(t, l, l.Serve(t))
	config.Notify = []netip.AddrPort{port.Addr().AddrPort()}
	run(t, config)
	eventually(t, "serial 1", func() bool { return serial.Load() == 1 })
	l.Publish("advance .")
	eventually(t, "serial 2", func() bool { return serial.Load() == 2 })
	serial.Store(0) // it acknowledged that, and fetched nothing
	eventually(t, "serial 2 again", func() bool { return serial.Load() == 2 })
}

func TestAForkStopsItWithEvidence(t *testing.T) {
	l := newLog()
	config := configFor(t, l, l.Serve(t))
	r := run(t, config)
	r.reaches(1)
	r.stop()

	other := testlog.New(l.Network)
	other.Publish(firstSOA, "add forged. TXT x")
	other.Grow(3)
	config.Servers = []string{other.Serve(t)}
	r = run(t, config)
	<-r.done
	if _, cheated := errors.AsType[*CheatError](r.stop()); !cheated || r.current.Load() != nil {
		t.Fatalf("it ended with %v", r.stop())
	}
	if err := config.Roster.CheckEvidence(must(cosign.ParseEvidence(must(os.ReadFile(filepath.Join(config.Data, evidenceFile)))))); err != nil {
		t.Error(err)
	}

	// It stays stopped, also on a folder of the release that kept only the evidence.
	config.Servers = []string{l.Serve(t)}
	for _, name := range []string{stoppedFile, evidenceFile} {
		if _, err := Open(config); !errors.As(err, new(*CheatError)) {
			t.Fatalf("with the file %q, it opens with %v", name, err)
		}
		must(0, os.Remove(filepath.Join(config.Data, name)))
	}
}

func TestOnlyLoopback(t *testing.T) {
	config := configFor(t, newLog(), "http://127.0.0.1:1")
	config.Listen = netip.MustParseAddrPort("0.0.0.0:0")
	if _, err := Open(config); err == nil {
		t.Error("it would serve other machines")
	}
}
