package writeapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// serve leaves h all but the client's question for the time.
func serve(t *testing.T, h http.HandlerFunc) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/time" {
			tellTime(w)
		} else {
			h(w, r)
		}
	}))
	t.Cleanup(s.Close)
	return s.URL
}

// A roundTripper gets all but the client's question for the time.
type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/time" {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	return f(r)
}

// A wholeRoundTripper gets that question too.
type wholeRoundTripper func(*http.Request) (*http.Response, error)

func (f wholeRoundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// A thousand changes come in a second, and each waits a second for its statement.
func TestABusyClientDialsADeadReplicaTenTimesASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		c := &Client{Servers: []string{"http://dead", "http://live"}}
		live := roundTripper(func(*http.Request) (*http.Response, error) {
			time.Sleep(time.Second + retryPause/2) // so that no retry is cancelled under way
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"number": 1}`))}, nil
		})
		c.HTTP = &http.Client{Transport: wholeRoundTripper(func(r *http.Request) (*http.Response, error) {
			if r.Host == "dead" {
				dials.Add(1)
				return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
			}
			return live.RoundTrip(r)
		})}
		var all sync.WaitGroup
		began := time.Now()
		for i := range 1000 {
			all.Go(func() {
				if _, err := c.Submit(t.Context(), fmt.Sprint(i), nil); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond + time.Nanosecond) // so that no two retries are at one moment
		}
		all.Wait()
		time.Sleep(retryPause) // for the last retries to end
		if took := time.Since(began); dials.Load() > 1+int32(took/retryPause) {
			t.Errorf("%d dials in %v", dials.Load(), took)
		}
	})
}

// For 10 s changes wait for their statements, as while a replica is down. For 4 s more they
// do not, and then the replica is paused.
func TestOnlyAChangeThatIsSlowerThanTheOthersIsHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hedges atomic.Int32
		began := time.Now()
		c := &Client{Servers: []string{"http://first", "http://second"}}
		c.HTTP = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			now, wait := time.Since(began), 10*time.Millisecond
			if r.Host == "second" {
				hedges.Add(1)
				wait *= 2
			} else if now >= 14*time.Second {
				<-r.Context().Done()
				return nil, r.Context().Err()
			}
			if now < 10*time.Second {
				wait += (now + 1400*time.Millisecond).Truncate(time.Second) - now
			}
			time.Sleep(wait)
			if isProbe(r) {
				return answerWith(http.StatusNotFound, ""), nil
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"number": 1}`))}, nil
		})}
		for i := range 1400 {
			go c.Submit(t.Context(), fmt.Sprint(i), nil)
			time.Sleep(10 * time.Millisecond)
		}
		if n := hedges.Load(); n > 200 {
			t.Errorf("%d changes were hedged, where only those of the first two statements should be", n)
		}
		paused := time.Now()
		if _, err := c.Submit(t.Context(), "last", nil); err != nil || time.Since(paused) > 2*hedgeAfter {
			t.Errorf("passing a paused replica took %v: %v", time.Since(paused), err)
		}
		time.Sleep(time.Second)
	})
}

func TestTheClientGoesPastDeadPausedAndUnreadyReplicas(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	hang := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.ReadAll(r.Body); <-r.Context().Done() })
	paused := httptest.NewServer(hang)
	defer paused.Close()
	var asked atomic.Int32
	c := &Client{Servers: []string{
		dead.URL,
		paused.URL,
		serve(t, hang), // it is paused once it has told the time
		serve(t, func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) < 3 {
				http.Error(w, "no leader", http.StatusServiceUnavailable)
				return
			}
			fmt.Fprintf(w, `{"key": %q, "number": 1}`, r.Header.Get(keyHeader))
		}),
	}}
	if receipt, err := c.Submit(t.Context(), "k", nil); err != nil || receipt.Key != "k" {
		t.Fatal(receipt, err)
	}
	if c.favourite.Load() != 3 {
		t.Error("it will not begin with the replica that answered")
	}
}

func TestTheClientSaysWhyItGaveUp(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var asked atomic.Int32
	c := &Client{Servers: []string{serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 3 {
			cancel()
		}
		http.Error(w, "the backlog is full", http.StatusServiceUnavailable)
	})}}
	if _, err := c.Submit(ctx, "k", nil); !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "backlog is full") {
		t.Error(err)
	}
}

func TestTheClientWaitsWhenItIsToldTo(t *testing.T) {
	var asked atomic.Int32
	url := serve(t, handler(func(*http.Request) (any, error) {
		if asked.Add(1) == 1 {
			return nil, authority.ErrBusy
		}
		return Receipt{Key: "k", Number: 1}, nil
	}).ServeHTTP)
	var told []*Busy
	c, began := &Client{Servers: []string{url}, Waiting: func(b *Busy) { told = append(told, b) }}, time.Now()
	if _, err := c.Submit(t.Context(), "k", nil); err != nil || len(told) != 1 || told[0].Wait < time.Second || time.Since(began) < told[0].Wait {
		t.Errorf("after %v, and being told %v: %v", time.Since(began), told, err)
	}
}

func TestAnOldSlowAnswerDoesNotPutOffAHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p peak
		p.note(3 * time.Second)
		if time.Sleep(3 * lately); p.get() != 0 {
			t.Errorf("an idle client still allows %v", p.get())
		}
	})
}

// A fake answers each request but a probe with the next of its answers, and then with the last. One is a status and a body.
func fake(t *testing.T, delay time.Duration, answers ...string) string {
	var asked atomic.Int32
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		if isProbe(r) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		code, body, _ := strings.Cut(answers[min(int(asked.Add(1)), len(answers))-1], " ")
		time.Sleep(delay)
		if body == "queued" {
			w.Header().Set(queuedHeader, "00")
		}
		w.WriteHeader(testnet.Must(strconv.Atoi(code)))
		fmt.Fprint(w, body)
	})
}

func isProbe(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, "/changes/") && r.URL.RawQuery == ""
}

func TestSubmitSaysOnlyWhatIsTrue(t *testing.T) {
	const published, refused, unknown = "published", "refused", "not known"
	const queued, waiting, done = "503 queued", "202 {}", `200 {"number": 7}`
	for name, c := range map[string]struct {
		servers []string
		want    string
	}{
		"one has another main token": {[]string{fake(t, 4*hedgeAfter, done), fake(t, 0, "401 no")}, published},
		"all have":                   {[]string{fake(t, 4*hedgeAfter, "401 no"), fake(t, 0, "401 no")}, refused},
		"the token ends under way":   {[]string{fake(t, 0, "503 slow", "401 no")}, unknown},
		"it ends while it waits":     {[]string{fake(t, 0, queued, "401 no")}, unknown},
		"the gate refuses":           {[]string{fake(t, 0, "503 slow", "422 no")}, refused},
		"it is lost while it waits":  {[]string{fake(t, 0, queued, "404 lost", queued, waiting, done)}, published},
		"it is lost, and refused":    {[]string{fake(t, 0, queued, "404 lost", "422 no")}, refused},
		"a yes without a number":     {[]string{fake(t, 0, waiting)}, unknown},
	} {
		receipt, err := (&Client{Servers: c.servers}).Submit(t.Context(), "k", nil)
		got := unknown
		if status(err) != 0 {
			got = refused
		} else if err == nil && receipt.Number == 7 {
			got = published
		} else if err == nil {
			got = fmt.Sprint(receipt)
		}
		if got != c.want {
			t.Errorf("%s: %s (%v), want %s", name, got, err, c.want)
		}
	}
}

// One replica sees too few of the others to spare one, while another carries the order out.
func TestAnOrderIsNotCalledRefusedWhileACopyIsUnderWay(t *testing.T) {
	c := &Client{Servers: []string{fake(t, 4*hedgeAfter, "200 {}"), fake(t, 0, "409 no majority")}}
	if err := c.RemoveReplica(t.Context(), "r"); err != nil {
		t.Errorf("it was carried out, and the answer is: %v", err)
	}
}

// A change is waiting, and is lost. Another then takes its key, as all differences from one zone share theirs.
func TestAChangeIsNotConfirmedByAnotherThatGotItsKey(t *testing.T) {
	c, _ := newAPI(t)
	edits := func(text string) []snapshot.Edit { return testnet.Must(zone.ParseEdits(strings.NewReader(text))) }
	testnet.Must(c.Submit(t.Context(), "k", edits("add a.test. TXT other")))
	lost := edits("add a.test. TXT lost")
	sum := testnet.Must(authority.NewSubmission(core.Work{}, snapshot.Change{ID: snapshot.ChangeID("k"), Edits: lost}, false)).Sum()
	var asked atomic.Bool
	c.HTTP = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if asked.Swap(true) {
			return http.DefaultTransport.RoundTrip(r)
		}
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{queuedHeader: {fmt.Sprintf("%x", sum)}}, Body: http.NoBody}, nil
	})}
	if receipt, err := c.Submit(t.Context(), "k", lost); status(err) != http.StatusConflict {
		t.Errorf("%+v, %v", receipt, err)
	}
}

// The first replica's refusal is slow to come. The second must know that it may have been given before its own copy was sent.
func TestACopyCountsAsSentWithTheOldestThatIsUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := strconv.FormatInt(time.Now().UnixMilli(), 10)
		c := &Client{Servers: []string{"http://slow", "http://quick"}}
		c.HTTP = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			if isProbe(r) {
				return answerWith(http.StatusServiceUnavailable, ""), nil
			}
			if sent := r.Header.Get(sentHeader); sent != began {
				t.Errorf("a copy to %s was sent at %s, and the first at %s", r.Host, sent, began)
			}
			if r.Host == "quick" {
				return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
			}
			time.Sleep(time.Second + retryPause/5)
			return &http.Response{StatusCode: http.StatusUnprocessableEntity, Body: http.NoBody}, nil
		})}
		if _, err := c.Submit(t.Context(), "k", nil); status(err) != http.StatusUnprocessableEntity {
			t.Error(err)
		}
		time.Sleep(retryPause) // for the last retries to end
	})
}

func TestAProxysErrorPageIsReportedByItsStatus(t *testing.T) {
	c := &Client{Servers: []string{serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		w.WriteHeader(http.StatusForbidden)
		io.WriteString(w, "<html>\r\n<head><title>403 Forbidden</title></head>\r\n")
	})}}
	if _, err := c.Read(t.Context(), "/checkpoint"); err == nil || !strings.Contains(err.Error(), "403 Forbidden") {
		t.Error(err)
	}
}
