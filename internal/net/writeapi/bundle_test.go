package writeapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func mainSecret() (string, error) { return "secret", nil }

func postBundle(t *testing.T, server, token, body string) *http.Response {
	r := testnet.Must(http.NewRequestWithContext(t.Context(), "POST", server+"/bundle", strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+token)
	response := testnet.Must(http.DefaultClient.Do(r))
	t.Cleanup(func() { response.Body.Close() })
	return response
}

// replies returns those to a bundle by their index, and checks that each line has one.
func replies(t *testing.T, server, token string, lines ...string) []reply {
	t.Helper()
	all := make([]reply, len(lines))
	for text := range bytes.Lines(testnet.Must(io.ReadAll(postBundle(t, server, token, strings.Join(lines, "\r\n")).Body))) {
		var r reply
		if err := json.Unmarshal(text, &r); err != nil || all[r.Index].Status != 0 {
			t.Fatalf("%q is no reply, or a second one", text)
		}
		all[r.Index] = r
	}
	return all
}

func TestEachRequestOfABundleIsAnsweredAsItWouldBeAlone(t *testing.T) {
	c, _ := newAPI(t)
	first := replies(t, c.Servers[0], "secret", "\uFEFF"+`{"key": "old", "edits": "add old.test. TXT a"}`)[0]
	if first.Status != 200 || first.Number == 0 {
		t.Fatal(first)
	}
	binary := testnet.Must(json.Marshal(snapshot.AppendEdits(nil, testnet.Must(zone.ParseEdits(strings.NewReader("add b.test. TXT b\n"))))))
	cases := []struct {
		line   string
		status int
		says   string
	}{
		{`{"key": "text", "edits": "add a.test. TXT a\nadd a.test. TXT b"}`, 200, ""},
		{`{"key": "binary", "binary": ` + string(binary) + `}`, 200, ""},
		{`{"key": "old", "edits": "add old.test. TXT a"}`, 200, fmt.Sprint("Number:", first.Number, " ")},
		{`{"key": "old", "ask": true}`, 200, fmt.Sprint("Number:", first.Number, " ")},
		{`{"key": "old", "edits": "add old.test. TXT other"}`, 409, "different change"},
		{`{"key": "old", "ask": true, "sum": "` + strings.Repeat("0", 32) + `"}`, 404, "different change"},
		{`{"key": "old", "ask": true, "sum": "0"}`, 400, "hexadecimal"},
		{`{"key": "never", "ask": true}`, 404, "no recent change"},
		{`{"key": "bad", "edits": "add a.test. A nonsense"}`, 400, "line 1"},
		{`{"key": "bad\u0001", "edits": "add a.test. TXT a"}`, 400, "printable"},
		{`{"key": "outside", "edits": "add a.example. TXT a"}`, 422, "outside the zone"},
		{`{"key": "miss", "edits": "remove missing.test."}`, 200, "Unmatched:[remove missing.test."},
		{`{"key": "late", "edits": "add late.test. TXT a", "sent": 1000000000000}`, 503, "cannot tell"},
		{`{"key": "seconds", "edits": "add late.test. TXT a", "first_sent": 1800000000}`, 400, "in seconds"},
		{`{"key": "ahead", "edits": "add late.test. TXT a", "sent": 99999999999999}`, 503, "ahead"},
	}
	var lines []string
	for _, c := range cases {
		lines = append(lines, c.line)
	}
	for i, got := range replies(t, c.Servers[0], "secret", lines...) {
		if want := cases[i]; got.Status != want.status || (got.Status == 200) != (got.Number != 0) || !strings.Contains(fmt.Sprintf("%+v", got), want.says) {
			t.Errorf("%s: got %+v, want %d and %q", want.line, got, want.status, want.says)
		}
	}

	if err := c.AddToken(t.Context(), "a", "limited", []string{"a.test."}); err != nil {
		t.Fatal(err)
	}
	got := replies(t, c.Servers[0], "limited", `{"key": "old", "ask": true}`, `{"key": "in", "edits": "add a.test. TXT c"}`,
		`{"key": "out", "edits": "add b.test. TXT c"}`, `{"key": "forced", "edits": "add a.test. TXT d", "force": true}`)
	if got[0].Status != 404 || got[1].Status != 200 || got[2].Status != 403 || got[3].Status != 403 {
		t.Errorf("a token for one name got %+v", got)
	}
}

func TestNothingOfAMalformedBundleIsDone(t *testing.T) {
	c, _ := newAPI(t)
	const good = `{"key": "k", "edits": "add a.test. TXT a"}` + "\n"
	for _, r := range []struct {
		token, rest string
		status      int
	}{
		{"guess", "", 401},
		{"secret", `{"key": "x", "edits": "add a.te`, 400},
		{"secret", `{"key": "x", "edits": "add a.test. TXT a", "forced": true}`, 400},
		{"secret", `{"key": "x"}`, 400},
		{"secret", `{"edits": "add a.test. TXT a"}`, 400},
		{"secret", `{"key": "x", "ask": true, "edits": "add a.test. TXT a"}`, 400},
		{"secret", "{\"key\": \"x\", \"edits\": \"add a.test. TXT caf\xe9\"}", 400},
		{"secret", strings.Repeat(" ", maxBundle), 413},
	} {
		if got := postBundle(t, c.Servers[0], r.token, good+r.rest).StatusCode; got != r.status {
			t.Errorf("%.80s: got %d, want %d", r.rest, got, r.status)
		}
	}
	if got := replies(t, c.Servers[0], "secret", `{"key": "k", "ask": true}`)[0]; got.Status != 404 {
		t.Errorf("its good line was taken: %+v", got)
	}
}

// The machine stands still until the first reply has been read.
func TestAReplyWaitsForNoOther(t *testing.T) {
	s, _ := newServer(t, slog.DiscardHandler, mainSecret)
	do, release := s.Do, make(chan struct{})
	s.Do = func(ctx context.Context, f func()) error {
		begun := make(chan struct{})
		go func() { _ = do(ctx, func() { f(); close(begun); <-release }) }()
		<-begun
		return nil
	}
	mux := http.NewServeMux()
	Register(mux, s)
	server, resume := serve(t, mux.ServeHTTP), sync.OnceFunc(func() { close(release) })
	defer resume()
	defer time.AfterFunc(20*time.Second, func() { t.Error("the first reply waited for the second"); resume() }).Stop()
	lines := bufio.NewScanner(postBundle(t, server, "secret", `{"key": "a", "edits": "add a.test. TXT a"} {"key": "b", "edits": "nonsense"}`).Body)
	for _, want := range []string{`"index":1,"status":400`, `"index":0,"status":200`} {
		if lines.Scan(); !strings.Contains(lines.Text(), want) {
			t.Errorf("got %q, want %s", lines.Text(), want)
		}
		resume()
	}
}

// No lone change gets through until a bundle has come, so the client is busy on any machine.
func TestABusyClientBundlesAndEveryReceiptIsTrue(t *testing.T) {
	const changes = 300
	for name, front := range map[string]func(w http.ResponseWriter, r *http.Request, replica http.Handler, first bool){
		"a replica":      func(w http.ResponseWriter, r *http.Request, replica http.Handler, _ bool) { replica.ServeHTTP(w, r) },
		"an old replica": func(w http.ResponseWriter, r *http.Request, _ http.Handler, _ bool) { http.NotFound(w, r) },
		"an answer that breaks off": func(w http.ResponseWriter, r *http.Request, replica http.Handler, first bool) {
			whole := httptest.NewRecorder()
			if replica.ServeHTTP(whole, r); first {
				whole.Body.Truncate(whole.Body.Len() / 2)
			}
			whole.Body.WriteTo(w)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := newServer(t, slog.DiscardHandler, mainSecret)
			mux := http.NewServeMux()
			Register(mux, s)
			var bundles, alone atomic.Int64
			busy := make(chan struct{})
			c := &Client{Token: "secret", Servers: []string{serve(t, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/bundle" {
					first := bundles.Add(1) == 1
					if front(w, r, mux, first); first {
						close(busy)
					}
					return
				}
				alone.Add(1)
				select {
				case <-busy:
					mux.ServeHTTP(w, r)
				case <-t.Context().Done():
				}
			})}}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var all sync.WaitGroup
			for i := range changes {
				all.Go(func() {
					key, owner := fmt.Sprint("k", i), "test."
					if i%100 == 99 {
						owner = "example."
					}
					edits := testnet.Must(zone.ParseEdits(strings.NewReader(fmt.Sprintf("add %s.%s TXT a\n", key, owner))))
					receipt, err := c.Submit(ctx, key, edits)
					payload, _ := s.Replica.Ledger().Payload(receipt.Number)
					published, _ := snapshot.FindChange(payload, snapshot.ChangeID(key))
					if owner != "test." && status(err) != 422 || owner == "test." && (err != nil || len(published) != 1 || published[0].Name != edits[0].Name) {
						t.Errorf("%s.%s got %+v, %v", key, owner, receipt, err)
					}
				})
			}
			if all.Wait(); bundles.Load() == 0 {
				t.Errorf("all %d requests went alone", alone.Load())
			}
		})
	}
}

// A large change can take longer to come and be published than the server allows for an answer.
func TestALongWaitUsesUpNoTimeOfTheAnswer(t *testing.T) {
	mux, _ := newMux(t, slog.DiscardHandler, mainSecret)
	server := httptest.NewUnstartedServer(mux)
	server.Config.WriteTimeout = time.Nanosecond
	server.Start()
	defer server.Close()
	r := testnet.Must(http.NewRequest("POST", server.URL+"/changes", strings.NewReader("add a.test. TXT a")))
	r.Header = http.Header{"Authorization": {"Bearer secret"}, keyHeader: {"k"}}
	response, err := http.DefaultClient.Do(r)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatal(response, err)
	}
	response.Body.Close()
}

func FuzzBundle(f *testing.F) {
	f.Add([]byte(`{"key": "k", "edits": "add a. TXT a", "sent": 1} {"key": "k", "ask": true} {"key": "k", "binary": "AAAA"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		items, err := parseBundle(body)
		for _, it := range items {
			if !it.Ask {
				_, err = it.change(mainToken, "")
			}
			if err != nil && status(err) != http.StatusBadRequest && it.Sent == nil && it.FirstSent == nil {
				t.Errorf("%+v: %v is no refusal", it, err)
			}
			err = nil
		}
		if err != nil && status(err) != http.StatusBadRequest {
			t.Errorf("%v is no refusal", err)
		}
	})
}
