package archive

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

var network = testnet.New(5, 3)

func must[T any](v T, err error) T { return testnet.Must(v, err) }

func newLog() *testlog.Log {
	l := testlog.New(network)
	l.Publish("add a. TXT first")
	return l
}

type running struct {
	http.Handler
	t    *testing.T
	stop func()
}

func run(t *testing.T, data string, servers ...string) running {
	a, done := must(Open(Config{Roster: network.Roster, Servers: servers, Data: data})), make(chan error)
	a.index.partStatements = 2 // so that the index has files
	ctx, cancel := context.WithCancel(t.Context())
	go func() { a.Run(ctx); done <- a.Close() }()
	stop := sync.OnceFunc(func() { cancel(); must(0, <-done) })
	t.Cleanup(stop)
	return running{a.Handler(), t, stop}
}

// get returns the status, and then the body.
func get(h http.Handler, path string) string {
	answer := httptest.NewRecorder()
	h.ServeHTTP(answer, httptest.NewRequest("GET", path, nil))
	return fmt.Sprint(answer.Code, " ", answer.Body)
}

// await allows only 503 until the answer begins as it should.
func (r running) await(path, want string) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if got := get(r, path); strings.HasPrefix(got, want) {
			return
		} else if time.Now().After(deadline) || !strings.HasPrefix(got, "503") && path != "/readyz" && path != "/evidence" {
			r.t.Fatalf("%s gives %.300q, not %.300q", path, got, want)
		}
	}
}

func (r running) mirrors(l *testlog.Log, paths ...string) {
	r.t.Helper()
	origin := testlog.Handler(l.Config())
	for _, path := range paths {
		want := get(origin, path)
		if !strings.HasPrefix(want, "200") {
			r.t.Fatalf("the origin's %s gives %s", path, want)
		}
		r.await(path, want)
	}
}

func whole(head uint64) string {
	return fmt.Sprintf("200 serving the log up to statement %d; at most 0 statements and 0 certificates", head)
}

// tampering serves a log, but for what edit makes of each path and its answer.
func tampering(t *testing.T, l *testlog.Log, edit func(path, answer string) string) string {
	honest := testlog.Handler(l.Config())
	return testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, r)
		w.WriteHeader(answer.Code)
		fmt.Fprint(w, edit(r.URL.Path, answer.Body.String()))
	}))
}

func TestAnArchiveServesWhatAReplicaDoes(t *testing.T) {
	t.Parallel()
	l, random := newLog(), rand.New(rand.NewPCG(1, 1))
	l.PublishBatch(ledgertest.Changes(random, 100_000, 1000), nil) // over maxWaiting
	l.Grow(20)
	l.HandOver(testnet.Generation(2, 4, 3))
	for n := range 130 {
		l.Publish(fmt.Sprint("replace a. TXT honest", n))
		l.Close(0, 4)
	}
	liar := tampering(t, l, func(_, answer string) string { return strings.ReplaceAll(answer, "honest", "forged") })
	first := run(t, t.TempDir(), liar, l.Serve(t))
	second := run(t, t.TempDir(), testlog.Serve(t, first))
	for _, a := range []running{first, second} {
		a.mirrors(l, strings.Fields(`/head /checkpoint /roster /roster/1 /handover/2 /lookup/a /answer/7/a /entry/30 /entries/22/128 /payload/2 /statement/5
			/consistency/3/140 /snapshot/151/proven /tile/0/000.p/151 /tile/entries/000.p/151 /full/certificate/22 /full/certificate/151 /full/checkpoint`)...)
		a.await("/certificate/152", "503")
	}
	// Each gets a new head, since on a slow machine the last is over a minute old, and no archive is ready with such a one.
	for _, a := range []running{first, second} {
		l.Publish()
		l.Close(0, 4)
		head := l.Ledger.Head().Number
		a.await("/readyz", whole(head))
		a.mirrors(l, "/certificate/1", "/certificate/77", fmt.Sprint("/entry/", head), fmt.Sprint("/full/certificate/", head))
	}
}

func TestAnOldDiskServesNothingUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	l, data := newLog(), t.TempDir()
	a := run(t, data, l.Serve(t))
	a.await("/readyz", whole(1))
	a.stop()

	lagging := newLog().Serve(t)
	l.Publish("replace a. TXT second")
	var released atomic.Bool
	a = run(t, data, lagging, tampering(t, l, func(path, answer string) string {
		if strings.HasPrefix(path, "/entr") && !released.Load() {
			return ""
		}
		return answer
	}))
	a.await("/readyz", "503 catching up: it has 1 of at least 2")
	a.await("/lookup/a", "503")
	released.Store(true)
	a.mirrors(l, "/lookup/a")
}

// F5090. The log has been closed, and its servers are gone.
func TestAnArchiveWithoutServersServesWhatItHoldsByNumber(t *testing.T) {
	t.Parallel()
	l, data := newLog(), t.TempDir()
	l.HandOver(testnet.Generation(2, 4, 3))
	l.Publish()
	a := run(t, data, l.Serve(t))
	a.mirrors(l, "/statement/3")
	a.stop()

	a = run(t, data, testlog.Serve(t, http.NotFoundHandler()))
	a.mirrors(l, "/statement/1", "/entry/3", "/certificate/3", "/handover/2", "/roster/2")
	for _, path := range []string{"/head", "/lookup/a", "/statement/4"} {
		a.await(path, "503")
	}
}

func TestDamageIsMended(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	l, data := newLog(), t.TempDir()
	l.Publish("add b. TXT precious")
	l.Grow(650) // past a save, so that opening does not read the damage
	a := run(t, data, l.Serve(t))
	a.await("/readyz", whole(650))
	a.stop()
	damaged := false
	for _, file := range must(filepath.Glob(filepath.Join(data, "ledger.history*"))) {
		history := must(os.ReadFile(file))
		damaged = damaged || bytes.Contains(history, []byte("precious"))
		must(0, os.WriteFile(file, bytes.ReplaceAll(history, []byte("precious"), []byte("worthles")), 0o600))
	}
	if !damaged {
		t.Fatal("the payload was not found")
	}
	run(t, data, l.Serve(t)).mirrors(l, "/payload/2", "/entries/1/128")
}

func TestTheFullestCertificateIsKept(t *testing.T) {
	t.Parallel()
	honest, thin := newLog(), newLog()
	honest.Close(0, 4)
	thin.Close(0, 3)
	// The honest server answers second.
	sent := make(chan struct{})
	announce := sync.OnceFunc(func() { close(sent) })
	when := func(l *testlog.Log, do func()) string {
		return tampering(t, l, func(path, answer string) string {
			if strings.HasPrefix(path, "/full/") {
				do()
			}
			return answer
		})
	}
	run(t, t.TempDir(), when(thin, announce), when(honest, func() { <-sent; time.Sleep(20 * time.Millisecond) })).mirrors(honest, "/full/certificate/1")
}

func TestAForkIsNotTakenAndItsEvidenceIsKept(t *testing.T) {
	t.Parallel()
	l, fork, data := newLog(), newLog(), t.TempDir()
	l.Publish("add b. TXT honest")
	fork.Grow(5)
	a := run(t, data, l.Serve(t))
	a.await("/readyz", whole(2))
	a.stop()

	const evidence = "200 halden-evidence/v1\nkind two-certificates\n"
	a = run(t, data, fork.Serve(t))
	a.await("/evidence", evidence)
	a.await("/head", "503")
	a.stop()
	a = run(t, data, l.Serve(t))
	a.mirrors(l, "/head")
	run(t, t.TempDir(), testlog.Serve(t, a)).await("/evidence", evidence)
}

func TestAStaleLogIsServedButNotReady(t *testing.T) {
	t.Parallel()
	l := newLog()
	l.Age = time.Hour
	l.Publish()
	a := run(t, t.TempDir(), l.Serve(t))
	a.mirrors(l, "/head")
	a.await("/readyz", "503 stale head")
}

func TestOnlyTheFirstRosterWillDo(t *testing.T) {
	later := testnet.Generation(2, 3, 2).Roster
	if _, err := Open(Config{Roster: later, Data: t.TempDir()}); err == nil || !strings.Contains(err.Error(), "/roster/1") {
		t.Error(err)
	}
}
