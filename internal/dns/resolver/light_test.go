package resolver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

type runningLight struct {
	*Light
	stop func() error // returns what Run did
}

func runLight(t *testing.T, config Config) runningLight {
	return startLight(t, must(OpenLight(config)))
}

func startLight(t *testing.T, l *Light) runningLight {
	done := make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { done <- l.Run(ctx) }()
	stop := sync.OnceValue(func() error { cancel(); return <-done })
	t.Cleanup(func() { stop() })
	return runningLight{l, stop}
}

// text returns a name's first TXT record, or else the answer's code.
func (l runningLight) text(name string) string {
	m, _, err := (&dns.Client{Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion(name, dns.TypeTXT), l.Addr())
	if must(m, err); len(m.Answer) > 0 {
		return m.Answer[0].(*dns.TXT).Txt[0]
	}
	return dns.RcodeToString[m.Rcode]
}

func (l runningLight) want(t *testing.T, name, want string) {
	t.Helper()
	if got := l.text(name); got != want {
		t.Errorf("%s: got %s, want %s", name, got, want)
	}
}

func bodyOf(h http.Handler, path string) []byte {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, httptest.NewRequest("GET", path, nil))
	return recorder.Body.Bytes()
}

func (l runningLight) says(t *testing.T, path, want string) {
	t.Helper()
	if got := string(bodyOf(l.Handler(), path)); !strings.Contains(got, want) {
		t.Errorf("%s says %q, without %q", path, got, want)
	}
}

func TestALightAnswerTakesOneRequest(t *testing.T) {
	t.Parallel()
	log := newLog()
	var requests atomic.Int64
	honest := testlog.Handler(log.Config())
	l := runLight(t, configFor(t, log, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		honest.ServeHTTP(w, r)
	}))))
	for i, name := range []string{"b.", `\.\..`, "a/b.", `\000%41?#.`, "*.", "X.y."} {
		log.Grow(log.Publish(fmt.Sprint("add ", name, " TXT t", i)).Number + uint64(i*i))
		if l.want(t, name, fmt.Sprint("t", i)); requests.Swap(0) != 1 {
			t.Errorf("%d statements on, it took more than one request", i*i+1)
		}
	}
	log.HandOver(testnet.Generation(2, 3, 2))
	log.Publish("add later. TXT new")
	l.want(t, "later.", "new")
	l.says(t, "/readyz", "--notify")
	l.says(t, "/metrics", fmt.Sprint("halden_resolver_statement ", log.Ledger.Head().Number))
}

// F2517: the zone is unsigned. Its other names keep the one below co. out of the proof of co.
func TestAnEmptyNameExistsOnlyWhileOneBelowItIsProved(t *testing.T) {
	t.Parallel()
	log := newLog()
	edits := []string{"add shop.co. TXT x"}
	for i := range 1000 {
		edits = append(edits, fmt.Sprintf("add n%d. TXT x", i))
	}
	log.Publish(edits...)
	l := runLight(t, configFor(t, log, log.Serve(t)))
	l.want(t, "absent.", "SERVFAIL")
	l.want(t, "co.", "SERVFAIL")
	l.want(t, "shop.co.", "x")
	l.recent.mu.Lock()
	l.recent.cache.Empty()
	l.recent.mu.Unlock()
	l.want(t, "co.", "NOERROR")

	log.Publish("remove shop.co.")
	must(l.prove(t.Context(), "\x00"))
	l.want(t, "co.", "SERVFAIL")
}

func TestALiarGetsOnlySERVFAIL(t *testing.T) {
	t.Parallel()
	log := newLog()
	log.Publish("add b. TXT before", "add below.d. TXT hidden", "add d. NS ns.")
	honest := testlog.Handler(log.Config())
	old := bodyOf(honest, "/answer/0/b")
	log.Publish("replace b. TXT honest")
	for how, lie := range map[string][]byte{
		"altered":      bytes.ReplaceAll(bodyOf(honest, "/answer/0/b"), []byte("honest"), []byte("forged")),
		"replayed":     old,
		"another name": bodyOf(honest, "/answer/0/a"),
		"no proof":     bodyOf(honest, "/head"),
		"too long":     make([]byte, 1<<20),
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			liar := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "/b") {
					w.Write(lie)
				} else {
					honest.ServeHTTP(w, r)
				}
			}))
			config := configFor(t, log, liar, log.Serve(t))
			l := runLight(t, config)
			l.want(t, "a.", "x")
			l.want(t, "b.", "honest")
			l.want(t, "below.d.", "NOERROR")
			l.stop()
			config.Servers = []string{liar} // the mark is on disk
			runLight(t, config).want(t, "b.", "SERVFAIL")
		})
	}
}

func TestALightResolverRefusesAStaleHead(t *testing.T) {
	t.Parallel()
	log := newLog()
	log.Age = 2 * time.Hour
	log.Publish()
	l := runLight(t, configFor(t, log, log.Serve(t)))
	l.want(t, "a.", "SERVFAIL")
	l.says(t, "/readyz", "stale head")
	log.Age = 2 * time.Minute
	log.Publish()
	l.want(t, "a.", "x")
	l.says(t, "/readyz", "growing old")
}

func TestALightResolverKeepsItsPolicy(t *testing.T) {
	t.Parallel()
	log := newLog()
	log.Close(0, 3)
	config := configFor(t, log, log.Serve(t))
	config.Policy = must(cosign.ParsePolicy([]byte("quorum w3\n")))
	l := runLight(t, config)
	l.want(t, "a.", "SERVFAIL")
	l.says(t, "/readyz", "w3")
	log.Publish()
	log.Close(0, 4)
	l.want(t, "a.", "x")
}

func TestAForkStopsALightResolver(t *testing.T) {
	t.Parallel()
	log, fork := newLog(), newLog()
	log.Grow(log.Publish("add b. TXT honest").Number + 2)
	fork.Grow(fork.Publish("add b. TXT forged").Number + 20)
	config := configFor(t, log, log.Serve(t))
	l := runLight(t, config)
	l.want(t, "b.", "honest")
	l.stop()

	config.Servers = []string{fork.Serve(t)}
	l = runLight(t, config)
	if proof, err := l.prove(t.Context(), "\x01b\x00"); err == nil {
		t.Errorf("it took statement %d of the fork", proof.Head.Number)
	}
	l.says(t, "/readyz", "has cheated")
	ended := l.stop()
	_, reopened := OpenLight(config)
	for _, err := range []error{ended, reopened} {
		if _, cheated := errors.AsType[*CheatError](err); !cheated {
			t.Errorf("not stopped: %v", err)
		}
	}
	if err := config.Roster.CheckEvidence(must(cosign.ParseEvidence(must(os.ReadFile(filepath.Join(config.Data, evidenceFile)))))); err != nil {
		t.Error(err)
	}
}

// Otherwise a whole copy could later serve its old zone under an unmet policy, after newer answers.
func TestALightResolverClearsTheMirror(t *testing.T) {
	t.Parallel()
	log := newLog()
	config := configFor(t, log, log.Serve(t))
	config.Mirror = t.TempDir()
	r := run(t, config)
	r.reaches(1)
	r.stop()
	if runLight(t, config).base.mirror.names(r.current.Load().snapshot) {
		t.Error("the mirror still names the whole copy")
	}
}

func TestALightResolverTruncatesAndRefuses(t *testing.T) {
	t.Parallel()
	log := newLog()
	log.Publish("add long. TXT" + strings.Repeat(" "+strings.Repeat("x", 250), 6))
	l := runLight(t, configFor(t, log, log.Serve(t)))
	for network, records := range map[string]int{"udp": 0, "tcp": 1} {
		c := dns.Client{Net: network, Timeout: time.Minute}
		if m, _, err := c.Exchange(new(dns.Msg).SetQuestion("long.", dns.TypeTXT).SetEdns0(1232, true), l.Addr()); err != nil || len(m.Answer) != records || m.Truncated != (records == 0) {
			t.Error(network, m, err)
		}
		for _, request := range []*dns.Msg{new(dns.Msg).SetAxfr("."), new(dns.Msg).SetNotify(".")} {
			if m, _, err := c.Exchange(request, l.Addr()); err != nil || m.Rcode != dns.RcodeRefused {
				t.Error(network, m, err)
			}
		}
	}
}

// F1140: on a thin link or a slow processor, a new roster takes longer than any question waits.
func TestASlowHandoverOutlastsItsQuestion(t *testing.T) {
	t.Parallel()
	log := newLog()
	honest := testlog.Handler(log.Config())
	l := runLight(t, configFor(t, log, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/roster/2" {
			time.Sleep(proofTimeout + time.Second/2)
		}
		honest.ServeHTTP(w, r)
	}))))
	log.HandOver(testnet.Generation(2, 3, 2))
	log.Publish()
	for try := 1; l.text("a.") != "x"; try++ {
		if try == 4 {
			t.Fatal("it never gets past the handover")
		}
	}
}
