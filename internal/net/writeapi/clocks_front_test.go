package writeapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneFastClockBehindAFrontDatesNoWrite(t *testing.T) {
	var c clocks
	hear := func(ahead time.Duration) (datedAhead time.Duration) {
		c.note(&http.Response{Header: http.Header{timeHeader: {strconv.FormatInt(time.Now().Add(ahead).UnixMilli(), 10)}}}, "front")
		r, now := &http.Request{Header: http.Header{}}, time.Now()
		c.stamp(r, sentHeader, "front", now)
		ms, _ := strconv.ParseInt(r.Header.Get(sentHeader), 10, 64)
		return time.UnixMilli(ms).Sub(now)
	}
	for _, ahead := range []time.Duration{time.Hour, 0, 0, time.Hour, 0, time.Hour, time.Hour} {
		if got := hear(ahead); got > time.Minute {
			t.Fatalf("a write is dated %s ahead", got)
		}
	}
	if got := hear(time.Hour); got < 59*time.Minute {
		t.Errorf("all replicas are an hour ahead, and a write is dated %s ahead", got)
	}
}

// A front passes requests to its replicas in turn.
type front struct {
	behind []time.Duration // each replica's clock
	turn   int
}

func (f *front) RoundTrip(r *http.Request) (*http.Response, error) {
	f.turn++
	now, w := time.Now().Add(-f.behind[f.turn%len(f.behind)]), httptest.NewRecorder()
	w.Header().Set(timeHeader, strconv.FormatInt(now.UnixMilli(), 10))
	sent, _ := strconv.ParseInt(r.Header.Get(sentHeader), 10, 64)
	if r.Method != "GET" && (f.behind[f.turn%len(f.behind)] != 0 || now.Sub(time.UnixMilli(sent)).Abs() > time.Second) {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	w.WriteString("{}")
	return w.Result(), nil
}

func TestOneWrongClockBehindAFrontStopsNoWrite(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		for turn := range 5 {
			replicas := []time.Duration{wrong, 0, 0}[:3-turn/3] // or one is down
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
				defer cancel()
				c := &Client{Servers: []string{"http://front"}, HTTP: &http.Client{Transport: &front{replicas, turn}}}
				if err := c.RevokeToken(ctx, "a"); err != nil {
					t.Errorf("one is %v behind, turn %d: %v", wrong, turn, err)
				}
				time.Sleep(retryPause) // for the last retry to end
			})
		}
	}
}
