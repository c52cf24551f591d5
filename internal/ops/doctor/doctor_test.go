package doctor

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/store/ledger"
)

// The other checks are tried on real nodes, in package e2e.
func TestClock(t *testing.T) {
	for _, c := range []struct {
		replicaAhead time.Duration
		verdict      Verdict
		seen         string
	}{{0, Good, ""}, {time.Hour, Bad, "behind"}, {-time.Hour, Bad, "ahead of"}} {
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			now := time.Now().Add(c.replicaAhead)
			json.NewEncoder(w).Encode(writeapi.Reach{Began: now, Ended: now})
		}))
		defer replica.Close()
		e := &exam{config: &config.Node{Advertise: "alice.example:7400"}, replicas: &writeapi.Client{Servers: []string{replica.URL}}}
		if f := e.checkClock(t.Context()); f.Verdict != c.verdict || !strings.Contains(f.Seen, c.seen) {
			t.Errorf("with a replica that is %v ahead: %+v", c.replicaAhead, f)
		}
	}
}

func TestAReplicaIsAskedAboutItsOwnClock(t *testing.T) {
	for status, want := range map[string]Verdict{
		`{"leader":"@a:1"}`:                        Good,
		`{"leader":"@a:1","clock_offset_ms":-400}`: Bad,
		`{}`: Skipped,
	} {
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(status)) }))
		defer replica.Close()
		e := &exam{config: &config.Node{HTTP: replica.Listener.Addr().String()}, isReplica: true}
		if f := e.checkClock(t.Context()); f.Verdict != want {
			t.Errorf("with the status %s: %+v", status, f)
		}
	}
}

func TestForecast(t *testing.T) {
	for _, c := range []struct {
		usage ledger.Usage
		keep  config.Keep
		want  string
	}{
		{ledger.Usage{BytesPerDay: 200e6}, config.Keep{}, "at 200 MB a day the disk is full in 50 days"},
		{ledger.Usage{}, config.Keep{}, "if the zone is quiet the disk is full in 256 days"},
		{ledger.Usage{}, config.Keep{Days: 90}, "if the zone is quiet the log will stop at 3.9 GB, and fits"},
	} {
		if _, got := forecast(c.usage, c.keep, 10e9); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
