package succession_test

import (
	"net/http"
	"testing"
	"time"

	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// "halden roster fetch" prints the roster in office, "trusting no server", and one good server in the
// list is enough. But a head of any age wins if no other has been verified a second later, and that
// takes three requests for each handover. A server that merely stopped a year ago is enough.
func TestBugAStaleServerChoosesThePresentRoster(t *testing.T) {
	if knownbug.Open(t, "F48") {
		return
	}
	first := testnet.New(4, 3)
	stale, log := testlog.New(first), testlog.New(first)
	stale.Age = 365 * 24 * time.Hour
	stale.Publish()
	log.Publish()
	log.HandOver(testnet.Generation(2, 4, 3))
	log.HandOver(testnet.Generation(3, 4, 3))
	log.Publish()

	for name, trip := range map[string]time.Duration{"control: 20 ms away": 20 * time.Millisecond, "250 ms away": 250 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			handler := testlog.Handler(log.Config())
			honest := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(trip)
				handler.ServeHTTP(w, r)
			}))
			present, err := succession.Present(t.Context(), first.Roster, []string{stale.Serve(t), honest})
			if err == nil && present.Generation != 3 {
				t.Errorf("roster %d is said to be in office, on the word of a head that is a year old; the other server has roster 3", present.Generation)
			}
		})
	}
}
