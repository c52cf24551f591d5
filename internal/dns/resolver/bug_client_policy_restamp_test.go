package resolver

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
)

// The adversary of a policy is the authority with a threshold of witnesses, here w0 to w2. It
// feeds a resolver the past, one statement at a time, each stamped afresh without w3. A true
// full certificate of a later statement vouches for each.
func TestBugAResolverWithAPolicyCallsThePastFresh(t *testing.T) {
	if knownbug.Open(t, "F31") {
		return
	}
	for name, restamp := range map[string]bool{"control: the true certificate": false, "stamped afresh": true} {
		t.Run(name, func(t *testing.T) {
			l := newLog()
			l.Close(0, 4)
			honest := testlog.Handler(l.Config())
			var lying atomic.Bool
			var second atomic.Pointer[[]byte]
			config := configFor(t, l, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch path := r.URL.Path; {
				case path == "/entry/2" && second.Load() != nil:
					w.Write(*second.Load())
				case path == "/entry/2" || lying.Load() && !slices.Contains([]string{"/full/checkpoint", "/entry/4", "/consistency/1/4", "/consistency/2/4"}, path):
					http.NotFound(w, r)
				default:
					honest.ServeHTTP(w, r)
				}
			})))
			config.Policy, config.MaxAge = must(cosign.ParsePolicy([]byte("quorum w3"))), 8*time.Second // fresh for 2 s
			r := run(t, config)
			r.reaches(1)
			lying.Store(true)

			old := l.Publish()
			l.Publish("remove a.", "advance .")
			time.Sleep(3 * time.Second)
			l.Publish()
			l.Close(0, 4)

			recorded := httptest.NewRecorder()
			honest.ServeHTTP(recorded, httptest.NewRequest("GET", "/entry/2", nil))
			x := must(cosign.ParseExcerpt(recorded.Body.Bytes()))
			if restamp {
				x.Certificate = l.Network.CertifyBy(old.Checkpoint, time.Now().UnixMilli(), 0, 3).Bytes()
			}
			second.Store(new(x.Bytes()))
			for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				if ready := r.get("/readyz"); strings.HasPrefix(ready, "serving") {
					t.Fatalf("the zone was replaced over 3 s ago, is fresh for 2 s, and the resolver's own mark is at %d; /readyz says: %s", r.client.Mark().Number, ready)
				}
			}
		})
	}
}
