package writeapi

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func answerWith(status int, body string) *http.Response {
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}
}

// The first replica needs 3.5 s for each change, and the second none.
func TestTheClientTellsASlowReplicaFromASlowStatement(t *testing.T) {
	const statement, changes = 3500 * time.Millisecond, maxAlone
	for name, c := range map[string]struct {
		probesEnd time.Duration // from then on the first replica answers no probe with 404
		cutOff    bool          // but with 503, and otherwise not at all
		hedged    int32
		within    time.Duration
	}{
		"a slow statement":          {probesEnd: time.Hour, within: statement},
		"a paused replica":          {hedged: changes, within: 2 * hedgeAfter},
		"one that is cut off":       {cutOff: true, hedged: changes, within: 2 * hedgeAfter},
		"one that is paused, later": {probesEnd: time.Second, hedged: changes, within: time.Second + trustFor},
	} {
		synctest.Test(t, func(t *testing.T) {
			var probes, hedged atomic.Int32
			began := time.Now()
			client := &Client{Servers: []string{"http://first", "http://second"}}
			client.HTTP = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
				wait := time.Hour
				switch {
				case r.Host == "second":
					hedged.Add(1)
					wait = 0
				case r.Method == "POST":
					wait = statement
				case time.Since(began) < c.probesEnd:
					probes.Add(1)
					return answerWith(http.StatusNotFound, ""), nil
				case c.cutOff:
					return answerWith(http.StatusServiceUnavailable, ""), nil
				}
				select {
				case <-time.After(wait):
					return answerWith(http.StatusOK, `{"number": 1}`), nil
				case <-r.Context().Done():
					return nil, r.Context().Err()
				}
			})}
			var all sync.WaitGroup
			for i := range changes {
				all.Go(func() {
					if _, err := client.Submit(t.Context(), fmt.Sprint(i), nil); err != nil {
						t.Error(err)
					}
				})
			}
			all.Wait()
			took := time.Since(began)
			time.Sleep(time.Minute)
			if hedged.Load() != c.hedged || took > c.within || probes.Load() > 1+int32(took/probeEvery) {
				t.Errorf("%s: %d changes went to the second replica, all took %v, and there were %d probes", name, hedged.Load(), took, probes.Load())
			}
		})
	}
}

func TestNewChangesDoNotWaitForAReplicaThatHasFallenSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const statement = time.Second
		client := &Client{Servers: []string{"http://paused", "http://second"}}
		client.HTTP = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			if r.Host == "paused" {
				<-r.Context().Done()
				return nil, r.Context().Err()
			}
			time.Sleep(statement)
			return answerWith(http.StatusOK, `{"number": 1}`), nil
		})}
		go client.Submit(t.Context(), "first", nil)
		time.Sleep(statement / 2)
		began := time.Now()
		if _, err := client.Submit(t.Context(), "next", nil); err != nil || time.Since(began) > statement {
			t.Errorf("the next change took %v: %v", time.Since(began), err)
		}
		time.Sleep(time.Minute)
	})
}
