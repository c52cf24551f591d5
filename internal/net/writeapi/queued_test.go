package writeapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// A stalled is a replica whose clock stands still from the moment that it has queued a change with the key "k".
type stalled struct {
	*http.ServeMux
	resumed atomic.Bool
}

func newStalled(t *testing.T) *stalled {
	s := &stalled{ServeMux: http.NewServeMux()}
	server, _ := newServerWhile(t, slog.DiscardHandler, mainSecret, func(server Server) bool {
		_, queued := server.Replica.Receipt(snapshot.ChangeID("k"))
		return !queued || s.resumed.Load()
	})
	Register(s.ServeMux, server)
	return s
}

func (s *stalled) ask(method, path string, body io.Reader, length int) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, path, body)
	r.ContentLength = int64(length)
	r.Header = http.Header{"Authorization": {"Bearer secret"}, keyHeader: {"k"}, "Prefer": {"respond-async"}}
	w := httptest.NewRecorder()
	s.ServeHTTP(w, r)
	return w
}

func (s *stalled) post(text string) *httptest.ResponseRecorder {
	return s.ask("POST", "/changes", strings.NewReader(text), len(text))
}

func batchText(mark string) string {
	var text strings.Builder
	for i := range 200 {
		fmt.Fprintf(&text, "add n%d.test. 60 TXT %s%0100d\n", i, mark, i)
	}
	return text.String()
}

func TestAChangeThatAsksForAnEarlyAnswerGetsItsReceipt(t *testing.T) {
	for _, text := range []string{"add a.test. TXT a", batchText("a")} {
		synctest.Test(t, func(t *testing.T) {
			s := newStalled(t)
			s.resumed.Store(true)
			if w := s.post(text); w.Code != http.StatusOK || !strings.Contains(w.Body.String(), `"number"`) {
				t.Errorf("%d bytes: %d %s", len(text), w.Code, w.Body)
			}
		})
	}
	c, _ := newAPI(t)
	if got := replies(t, c.Servers[0], "secret", `{"key": "k", "edits": "add a.test. TXT a", "async": true}`)[0]; got.Status != http.StatusOK {
		t.Errorf("in a bundle: %+v", got)
	}
}

func TestAQueuedBatchKeepsItsPlaceWithoutARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, batch := newStalled(t), batchText("a")
		began := time.Now()
		first := s.post(batch)
		sum := first.Header().Get(queuedHeader)
		if first.Code != http.StatusServiceUnavailable || sum == "" || time.Since(began) > 15*time.Second {
			t.Fatalf("after %v: %d %v %s", time.Since(began), first.Code, first.Header(), first.Body)
		}
		for _, length := range []int{len(batch), -1} {
			w := s.ask("POST", "/changes", iotest.ErrReader(io.ErrUnexpectedEOF), length)
			if w.Code != http.StatusTooManyRequests || w.Header().Get("Retry-After") == "" {
				t.Errorf("a repeat that cannot be read: %d %v %s", w.Code, w.Header(), w.Body)
			}
		}
		if w := s.ask("GET", "/changes/k?sum="+sum, nil, 0); w.Code != http.StatusAccepted {
			t.Errorf("while it is queued: %d %s", w.Code, w.Body)
		}

		s.resumed.Store(true)
		receipt := s.ask("GET", "/changes/k?wait=1&sum="+sum, nil, 0)
		if repeat := s.post(batch); receipt.Code != http.StatusOK || repeat.Body.String() != receipt.Body.String() {
			t.Errorf("the receipt is %d %s, and a repeat gets %s", receipt.Code, receipt.Body, repeat.Body)
		}
		if other := s.post(batchText("b")); other.Code != http.StatusConflict {
			t.Errorf("another batch with its key: %d %s", other.Code, other.Body)
		}
	})
}

func TestARequestThatIsNotYetQueuedEndsWithItsConnection(t *testing.T) {
	for path, body := range map[string]string{"/changes": "add a.test. TXT a", "/bundle": `{"key": "k", "edits": "add a.test. TXT a"}`} {
		for _, hangsUp := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				s := &stalled{ServeMux: http.NewServeMux()}
				server, _ := newServerWhile(t, slog.DiscardHandler, mainSecret, func(Server) bool { return s.resumed.Load() })
				Register(s.ServeMux, server)
				ctx, hangUp := context.WithCancel(t.Context())
				defer hangUp()
				r := httptest.NewRequestWithContext(ctx, "POST", path, strings.NewReader(body))
				r.Header = http.Header{"Authorization": {"Bearer secret"}, keyHeader: {"k"}}
				go s.ServeHTTP(httptest.NewRecorder(), r)
				synctest.Wait()
				want := http.StatusOK
				if hangsUp {
					hangUp()
					synctest.Wait()
					want = http.StatusNotFound
				}
				s.resumed.Store(true)
				time.Sleep(time.Second) // which is 20 s to the replica
				if w := s.ask("GET", "/changes/k", nil, 0); w.Code != want {
					t.Errorf("%s, hung up: %v: %d %s", path, hangsUp, w.Code, w.Body)
				}
			})
		}
	}
}

func TestTheClientSendsAQueuedBatchOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, posts := newStalled(t), 0
		c := &Client{Servers: []string{"http://localhost"}, Token: "secret"}
		c.HTTP = &http.Client{Transport: wholeRoundTripper(func(r *http.Request) (*http.Response, error) {
			if r.Method == "POST" {
				posts++
			}
			w := httptest.NewRecorder()
			s.ServeHTTP(w, r)
			return w.Result(), nil
		})}
		time.AfterFunc(3*queuedWait, func() { s.resumed.Store(true) })
		receipt, err := c.Submit(t.Context(), "k", testnet.Must(zone.ParseEdits(strings.NewReader(batchText("a")))))
		if err != nil || receipt.Number == 0 || receipt.Key != "k" || posts != 1 {
			t.Errorf("after %d requests with the batch: %+v, %v", posts, receipt, err)
		}
		time.Sleep(retryPause) // for the last retry to end
	})
}

// Many HTTP libraries write the whole request before they read.
func TestARepeatIsToldToWaitWhetherOrNotItsSenderReadsEarly(t *testing.T) {
	s := newStalled(t)
	server := httptest.NewServer(s)
	defer server.Close()
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	go (&Client{Servers: []string{server.URL}, Token: "secret"}).Submit(ctx, "k", openEdits("add a.test. TXT a"))
	for s.ask("GET", "/changes/k?sum=", nil, 0).Code != http.StatusAccepted {
		time.Sleep(time.Millisecond)
	}

	const length = 32 << 20
	for _, written := range []int{0, length} {
		conn := testnet.Must(net.Dial("tcp", server.Listener.Addr().String()))
		fmt.Fprintf(conn, "POST /changes HTTP/1.1\r\nHost: r\r\nAuthorization: Bearer secret\r\n%s: k\r\nContent-Length: %d\r\n\r\n", keyHeader, length)
		testnet.Must(conn.Write(make([]byte, written)))
		response := testnet.Must(http.ReadResponse(bufio.NewReader(conn), nil))
		reason := testnet.Must(io.ReadAll(response.Body))
		conn.Close()
		if response.StatusCode != http.StatusTooManyRequests || !strings.Contains(string(reason), "queued") {
			t.Errorf("after %d bytes: %s: %s", written, response.Status, reason)
		}
	}
}
