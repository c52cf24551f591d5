package monitor

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// The authority and a threshold, w0 to w2, offer a monitor that demands w3 a head below its
// mark, stamped afresh without w3. The hijack that came later is never reported.
func TestBugAMonitorWithAPolicyIsToldThatAllIsWell(t *testing.T) {
	if knownbug.Open(t, "F31") {
		return
	}
	for name, restamp := range map[string]bool{"control: the true certificate": false, "stamped afresh": true} {
		t.Run(name, func(t *testing.T) {
			log, store := testlog.New(network), client.Folder(t.TempDir())
			var events []Kind
			once := func(server string, now time.Time) error {
				events = nil
				return (&Monitor{
					Client: testnet.Must(client.New(client.Config{
						Roster: network.Roster, Policy: testnet.Must(cosign.ParsePolicy([]byte("quorum w3"))),
						Servers: []string{server}, Store: store, Now: func() time.Time { return now },
					})),
					Names: []snapshot.Name{testnet.Must(snapshot.ParseName("example"))}, Store: store,
					Report: func(e Event) { events = append(events, e.Kind) },
				}).Pass(t.Context())
			}
			honest, recorded := testlog.Handler(log.Config()), httptest.NewRecorder()
			first := log.Publish("add example. NS ns.example.")
			honest.ServeHTTP(recorded, httptest.NewRequest("GET", "/head", nil))
			log.Publish()
			log.Close(0, 4)
			if err := once(log.Serve(t), time.Now()); err != nil {
				t.Fatal(err)
			}
			log.Publish("replace example. NS ns.thief.")
			log.Close(0, 4)

			later, x := time.Now().Add(30*24*time.Hour), testnet.Must(cosign.ParseExcerpt(recorded.Body.Bytes()))
			if restamp {
				x.Certificate = network.CertifyBy(first.Checkpoint, later.UnixMilli(), 0, 3).Bytes()
			}
			liar := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/head" {
					w.Write(x.Bytes())
				} else {
					honest.ServeHTTP(w, r)
				}
			}))
			if err := once(liar, later); err == nil {
				t.Errorf("the newest certificate with w3 that the monitor has seen is 30 days old, and its pass succeeds with %q", events)
			}
		})
	}
}
