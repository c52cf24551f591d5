package writeapi

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/snapshot"
)

// The authority is busy, then an answer is lost, and then the change waits and is not found again.
func TestARepeatSaysWhenTheFirstCopyThatMayHaveBeenTakenWasSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statuses := []int{http.StatusTooManyRequests, 0, http.StatusServiceUnavailable, http.StatusNotFound, http.StatusOK}
		var sent, first []string
		c := &Client{Servers: []string{"http://replica"}}
		c.HTTP = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			status := statuses[0]
			if statuses = statuses[1:]; r.Method == "POST" {
				sent, first = append(sent, r.Header.Get(sentHeader)), append(first, r.Header.Get("Halden-First-Sent"))
			}
			if time.Sleep(time.Second); status == 0 {
				return nil, io.ErrUnexpectedEOF
			}
			body := fmt.Sprintf(`{"number": %d}`, map[int]int{http.StatusOK: 1}[status])
			response := &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}
			if status == http.StatusServiceUnavailable {
				response.Header = http.Header{queuedHeader: {"00"}}
			}
			return response, nil
		})}
		if _, err := c.Submit(t.Context(), "key", nil); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(first, []string{"", "", sent[1], sent[1]}) {
			t.Errorf("copies that were sent at %q give %q for the first", sent, first)
		}
		time.Sleep(retryPause) // for the last retry to end
	})
}

// A batch is queued for an hour, and is then dropped. By its first copy, its key could have been forgotten.
func TestARepeatAfterALongWaitIsDatedByTheLastWordThatItWasUnpublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dropped := time.Now().Add(time.Hour)
		c := &Client{Servers: []string{"http://replica"}}
		c.HTTP = &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
			time.Sleep(time.Second)
			isQueued := time.Now().Before(dropped)
			switch {
			case r.Method == "POST" && isQueued:
				return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{queuedHeader: {"00"}}, Body: http.NoBody}, nil
			case isQueued:
				return answerWith(http.StatusAccepted, "{}"), nil
			case r.Method == "GET":
				return answerWith(http.StatusNotFound, ""), nil
			}
			first, err := timeIn(r, firstSentHeader)
			if age := dropped.Sub(first); err != nil || age <= 0 || age > 5*time.Second {
				t.Errorf("the repeat is dated %v before the batch was dropped: %v", age, err)
			}
			return answerWith(http.StatusOK, `{"number": 1}`), nil
		})}
		if _, err := c.Submit(t.Context(), "key", nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(retryPause) // for the last retry to end
	})
}

// A replica takes a change over a connection that has been used before, and dies.
func TestACopyThatIsLostWithItsReplicaMayHaveBeenTaken(t *testing.T) {
	var dying *httptest.Server
	dying = httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == "POST" {
			io.Copy(io.Discard, r.Body)
			dying.Listener.Close()
			panic(http.ErrAbortHandler)
		}
	}))
	dying.Start()
	defer dying.Close()
	c := &Client{Servers: []string{dying.URL}, HTTP: dying.Client()}
	if _, err := c.Read(t.Context(), "/"); err != nil {
		t.Fatal(err)
	}
	req := request{method: "POST", path: "/changes", key: "key", body: snapshot.AppendEdits(nil, []snapshot.Edit{{Op: snapshot.Remove, Name: "\x00"}})}
	if _, err := c.attempt(t.Context(), dying.URL, req, time.Now()); err == nil || didNothing(err) {
		t.Errorf("the copy is held to have done nothing: %v", err)
	}
}
