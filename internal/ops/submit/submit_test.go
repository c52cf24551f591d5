package submit

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func TestAChangeWaitsForTheFirstStatement(t *testing.T) {
	l := testlog.New(testnet.New(4, 3))
	replica, begin := testlog.Handler(l.Config()), sync.OnceFunc(func() { l.Publish("add . SOA a. b. 1 1 1 1 1") })
	url := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		replica.ServeHTTP(w, r)
		begin()
	}))
	apex, err := FindApex(t.Context(), &writeapi.Client{Servers: []string{url}}, testnet.Must(snapshot.ParseName("hello.")))
	if err != nil || apex.Name.String() != "." {
		t.Errorf("got %v, %v", apex, err)
	}
}

// The replica gives its roster, and then is not current for 20 s, as in an election or a stall of its disk.
func TestAZoneIsReadOnceAReplicaIsCurrentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the requests that lost a race
		l, began := testlog.New(testnet.New(4, 3)), time.Now()
		l.Publish("add . SOA a. b. 1 1 1 1 1")
		replica := testlog.Handler(l.Config())
		stalled := direct(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/roster" && time.Since(began) < 20*time.Second {
				http.Error(w, "not current", http.StatusServiceUnavailable)
			} else {
				replica.ServeHTTP(w, r)
			}
		})
		read := testnet.Must(Published(t.Context(), &writeapi.Client{Servers: []string{"http://a"}, HTTP: &http.Client{Transport: stalled}}))
		brief, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, _, err := read(brief); err == nil || !strings.Contains(err.Error(), "503") {
			t.Errorf("when the time is up, it says %v", err)
		}
		if _, number, err := read(t.Context()); err != nil || number != 1 {
			t.Errorf("after %v: statement %d, %v", time.Since(began), number, err)
		}
	})
}

// A direct is an HTTP transport without a network.
type direct http.HandlerFunc

func (d direct) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	d(answer, r)
	return answer.Result(), nil
}

// F2021: the first replica has just been cut off, and still serves its head. The last is paused.
func TestAZoneIsNotReadFromAReplicaThatWasJustCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the requests that lost a race
		keys, began := testnet.New(4, 3), time.Now()
		stale, current := testlog.New(keys), testlog.New(keys)
		stale.Publish("add . SOA a. b. 1 1 1 1 1")
		current.Publish("add . SOA a. b. 1 1 1 1 1")
		current.Publish("add a. NS thief.")
		cutOff, leader := testlog.Handler(stale.Config()), testlog.Handler(current.Config())
		replicas := direct(func(w http.ResponseWriter, r *http.Request) {
			switch asks := strings.HasPrefix(r.URL.Path, "/changes/"); {
			case r.Host == "leader" && asks:
				http.Error(w, "no recent change has this key", http.StatusNotFound)
			case r.Host == "leader":
				time.Sleep(1100 * time.Millisecond) // too slow for a survey
				leader.ServeHTTP(w, r)
			case r.Host == "cut-off" && !asks && time.Since(began) < 8*time.Second:
				cutOff.ServeHTTP(w, r)
			case r.Host == "paused":
				<-r.Context().Done()
				fallthrough
			default:
				http.Error(w, "not current", http.StatusServiceUnavailable)
			}
		})
		c := &writeapi.Client{Servers: []string{"https://cut-off", "https://leader", "https://paused"}, Token: "secret", HTTP: &http.Client{Transport: replicas}}
		if _, number, err := testnet.Must(Published(t.Context(), c))(t.Context()); err != nil || number != 2 {
			t.Errorf("statement %d, %v", number, err)
		}
	})
}

// F5303.
func TestRemovingAnSOARecordSetsNoSerial(t *testing.T) {
	for verb, want := range map[string]bool{"replace": true, "remove": false} {
		edits, err := zone.ParseEdits(strings.NewReader(verb + " . 60 SOA a. b. 1 2 3 4 5\n"))
		if err != nil || SetsSerial(edits) != want {
			t.Errorf("%s: it does not give %v: %v", verb, want, err)
		}
	}
}

// F5095. A sender of whole zones reads the published one again each time that another change has come first.
func TestAZoneIsReadWholeOnceAndThenFollowed(t *testing.T) {
	for name, c := range map[string]struct {
		isPruned bool
		wholes   int32
	}{"the statements are served": {false, 1}, "they are pruned": {true, 2}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // for the requests that lost a race
				l := testlog.New(testnet.New(4, 3))
				l.Publish("add . SOA a. b. 1 1 1 1 1")
				replica := testlog.Handler(l.Config())
				var wholes atomic.Int32
				counted := direct(func(w http.ResponseWriter, r *http.Request) {
					if strings.HasPrefix(r.URL.Path, "/snapshot/") {
						wholes.Add(1)
					}
					if c.isPruned && r.URL.Path == "/entry/2" {
						http.Error(w, "pruned", http.StatusGone)
						return
					}
					replica.ServeHTTP(w, r)
				})
				read := testnet.Must(Published(t.Context(), &writeapi.Client{Servers: []string{"http://a"}, HTTP: &http.Client{Transport: counted}}))
				if _, number, err := read(t.Context()); err != nil || number != 1 {
					t.Fatalf("statement %d, %v", number, err)
				}
				l.Publish("add a. NS ns.example.")
				head := l.Publish("add b. NS ns.example.")
				got, number, err := read(t.Context())
				if err != nil || number != head.Number || got.Root() != head.Snapshot.Root() {
					t.Fatalf("statement %d, %v", number, err)
				}
				if wholes.Load() != c.wholes {
					t.Errorf("the whole zone was read %d times", wholes.Load())
				}
			})
		})
	}
}
