package alert

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// F5060
func TestTheBareNewsArrivesIfTheWholeIsRefused(t *testing.T) {
	padding := strings.Repeat("<", 100<<10)
	a := New(Change, "1", "bank. changed\n"+padding)
	a.Events = []monitor.Event{{Added: []string{padding}}}
	for _, status := range []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusBadGateway, http.StatusTooManyRequests} {
		arrived := make(chan Alert, 1)
		url := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var got Alert
			body, _ := io.ReadAll(r.Body)
			json.Unmarshal(body, &got)
			if len(body) > 16<<10 || len(got.Text) > 2000 {
				w.WriteHeader(status)
				return
			}
			arrived <- got
		}))
		o := testnet.Must(Open(t.TempDir(), testnet.Must(Post(url))))
		testnet.Must(0, errors.Join(o.Add(a, nil), o.Flush(t.Context())))
		if got := <-arrived; got.ID != a.ID || got.Summary != "bank. changed" {
			t.Errorf("%+v", got)
		}
	}
	script := filepath.Join(t.TempDir(), "page")
	testnet.Must(0, os.WriteFile(script, []byte("#!/bin/sh\n[ $(wc -c) -le 2000 ]\n"), 0o755))
	testnet.Must(0, testnet.Must(Program(script)).send(t.Context(), &saved{Alert: *a}))
}

// F5071
func TestAlertsArriveInOrder(t *testing.T) {
	for story, refusal := range map[string]func(sinceStart, sinceLast time.Duration) error{
		"one in 3 s": func(_, sinceLast time.Duration) error {
			if sinceLast < 3*time.Second {
				return &statusError{status: http.StatusTooManyRequests, retryAfter: retryAfter(fmt.Sprint((3*time.Second - sinceLast).Seconds()))}
			}
			return nil
		},
		"an outage": func(sinceStart, _ time.Duration) error {
			if sinceStart < 20*time.Second {
				return errors.New("it is down")
			}
			return nil
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			taken, refused, start, last := "", 0, time.Now(), time.Time{}
			o := testnet.Must(Open(t.TempDir(), Channel{"post", func(_ context.Context, a *saved) error {
				err := refusal(time.Since(start), time.Since(last))
				if err == nil {
					taken, last = taken+a.Summary, time.Now()
				} else if _, busy := errors.AsType[*statusError](err); busy {
					refused++
				}
				return err
			}}))
			go o.Run(t.Context(), func(error) {})
			for _, letter := range "abcdefghijkl" {
				testnet.Must(0, o.Add(New(Change, string(letter), string(letter)), nil))
				time.Sleep(time.Second)
			}
			time.Sleep(48 * time.Second)
			synctest.Wait()
			if taken != "abcdefghijkl" || refused > 12 {
				t.Errorf("%s: %s arrive, after %d refusals", story, taken, refused)
			}
		})
	}
}

// F5380: the receiver says that it is busy, but only ever to the first alert.
func TestAnAlertThatIsAlwaysToldToWaitHoldsUpNoOther(t *testing.T) {
	for want, refuses := range map[string]func(*saved) bool{
		"[one two]": func(a *saved) bool { return len(a.json) > 10<<10 },
		"[two]":     func(a *saved) bool { return a.Summary == "one" },
	} {
		synctest.Test(t, func(t *testing.T) {
			var taken []string
			o := testnet.Must(Open(t.TempDir(), Channel{"post", func(_ context.Context, a *saved) error {
				if refuses(a) {
					return &statusError{status: http.StatusTooManyRequests, retryAfter: 5 * time.Second}
				}
				taken = append(taken, a.Summary)
				return nil
			}}))
			testnet.Must(0, errors.Join(o.Add(New(Change, "1", "one\n"+strings.Repeat("x", 10<<10)), nil), o.Add(New(Change, "2", "two"), nil)))
			go o.Run(t.Context(), func(error) {})
			time.Sleep(time.Minute)
			synctest.Wait()
			if fmt.Sprint(taken) != want {
				t.Errorf("%v arrive in place of %s", taken, want)
			}
		})
	}
}

// F5380: each run from cron begins with the same alert.
func TestASingleRunGetsPastAnAlertThatIsToldToWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var taken []string
		o := testnet.Must(Open(t.TempDir(), Channel{"post", func(_ context.Context, a *saved) error {
			if len(a.json) > 10<<10 {
				return &statusError{status: http.StatusTooManyRequests}
			}
			taken = append(taken, a.Summary)
			return nil
		}}))
		testnet.Must(0, errors.Join(o.Add(New(Change, "1", "one\n"+strings.Repeat("x", 10<<10)), nil), o.Add(New(Change, "2", "two"), nil)))
		if err := o.Flush(t.Context()); err != nil || fmt.Sprint(taken) != "[one two]" {
			t.Error(taken, err)
		}
	})
}

// F5387: the rest is longer than a run waits, and the first alert is refused even in short.
func TestRunsFromCronGetPastAnAlertThatIsToldToWaitLong(t *testing.T) {
	folder := t.TempDir()
	var taken []string
	channel := Channel{"post", func(_ context.Context, a *saved) error {
		if a.Summary == "one" {
			return &statusError{status: http.StatusTooManyRequests, retryAfter: 5 * time.Minute}
		}
		taken = append(taken, a.Summary)
		return nil
	}}
	o := testnet.Must(Open(folder, channel))
	first := New(Change, "1", "one")
	testnet.Must(0, errors.Join(o.Add(first, nil), o.Add(New(Change, "2", "two"), nil)))
	testnet.Must(0, os.Chtimes(filepath.Join(folder, "outbox", first.ID+".post"), time.Time{}, time.Now().Add(-time.Hour)))
	for range 5 {
		testnet.Must(Open(folder, channel)).Flush(t.Context())
	}
	if fmt.Sprint(taken) != "[two]" {
		t.Error(taken)
	}
}
