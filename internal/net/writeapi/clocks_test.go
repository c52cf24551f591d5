package writeapi

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

// A behindReplica's clock is behind the client's. It fails the test if a write is dated after its arrival,
// since that one could be held up for so long and still pass for new, or well before it was sent.
type behindReplica struct {
	t       *testing.T
	by      time.Duration
	precise bool // earlier releases give only Date
	writes  int
}

func (b *behindReplica) RoundTrip(r *http.Request) (*http.Response, error) {
	now, w := time.Now().Add(-b.by), httptest.NewRecorder()
	if w.Header().Set("Date", now.UTC().Format(http.TimeFormat)); b.precise {
		w.Header().Set("Halden-Time", strconv.FormatInt(now.UnixMilli(), 10))
	}
	if r.Method != "GET" {
		b.writes++
		sent, _ := strconv.ParseInt(r.Header.Get(sentHeader), 10, 64)
		if age := now.Sub(time.UnixMilli(sent)); age < 0 || age > time.Second || b.precise && age > 2*time.Millisecond {
			b.t.Errorf("the client is %v ahead, and %s %s seems %v old", b.by, r.Method, r.URL.Path, age)
		}
	}
	w.WriteString(`{"number": 1}`)
	return w.Result(), nil
}

func TestEvenAFirstCopyIsDatedByTheReplicasClock(t *testing.T) {
	for _, replica := range []behindReplica{
		{by: 5 * time.Minute, precise: true}, {by: 700 * time.Millisecond, precise: true}, {by: -time.Minute, precise: true}, {by: 5 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			replica.t = t
			c := &Client{Servers: []string{"http://replica"}, HTTP: &http.Client{Transport: &replica}}
			if err := c.RevokeToken(t.Context(), "a"); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Hour)
			replica.by += time.Second // the clocks drift
			if _, err := c.Submit(t.Context(), "k", nil); err != nil || replica.writes != 2 {
				t.Errorf("after %d writes: %v", replica.writes, err)
			}
			time.Sleep(retryPause) // for the last retry to end
		})
	}
}

func TestAReplicaTellsAnybodyTheTime(t *testing.T) {
	mux, w := http.NewServeMux(), httptest.NewRecorder()
	Register(mux, Server{})
	before := time.Now().UnixMilli()
	mux.ServeHTTP(w, httptest.NewRequest("GET", "/time", nil))
	response := w.Result()
	if told, _ := strconv.ParseInt(response.Header.Get("Halden-Time"), 10, 64); response.StatusCode != http.StatusOK || told < before || told > time.Now().UnixMilli() {
		t.Errorf("%s, %v", response.Status, response.Header)
	}
}
