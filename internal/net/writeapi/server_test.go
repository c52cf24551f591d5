package writeapi

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/snapshot"
)

// newAPI serves a replica that has one witness. Their time is virtual, and passes
// for as long as the test runs.
func newAPI(t *testing.T) (*Client, *testnet.Network) {
	return newLoggingAPI(t, slog.DiscardHandler)
}

func newLoggingAPI(t *testing.T, log slog.Handler) (*Client, *testnet.Network) {
	return newAPIWith(t, log, func() (string, error) { return "secret", nil })
}

func newAPIWith(t *testing.T, log slog.Handler, token func() (string, error)) (*Client, *testnet.Network) {
	mux, keys := newMux(t, log, token)
	return &Client{Servers: []string{serve(t, mux.ServeHTTP)}, Token: "secret"}, keys
}

func newMux(t *testing.T, log slog.Handler, token func() (string, error)) (*http.ServeMux, *testnet.Network) {
	s, keys := newServer(t, log, token)
	mux := http.NewServeMux()
	Register(mux, s)
	return mux, keys
}

func newServer(t *testing.T, log slog.Handler, token func() (string, error)) (Server, *testnet.Network) {
	return newServerWhile(t, log, token, func(Server) bool { return true })
}

// newServerWhile lets the replica work only while runs says so, which is asked on the machine's thread.
func newServerWhile(t *testing.T, log slog.Handler, token func() (string, error), runs func(Server) bool) (Server, *testnet.Network) {
	w, keys, replicas := testworld.New(1), testnet.New(1, 1), []core.Peer{"@r"}
	first := testnet.Must(zone.Load(strings.NewReader("test. 60 SOA ns.test. admin.test. 1 1 1 1 1\n"), "test"))
	var replica *authority.Replica
	w.Start("@r", new(core.BLS), func(env core.Env) core.Machine {
		replica = testnet.Must(authority.New(env, authority.Config{
			Roster: keys.Roster, FS: new(disk.Memory), Key: keys.Authority, Replicas: replicas, Interval: time.Second,
			Zone: func() ([]byte, error) { return zone.FirstChanges(first), nil },
		}))
		return replica
	})
	w.Start("w0", new(core.BLS), func(env core.Env) core.Machine {
		fs := new(disk.Memory)
		if err := witness.Create(fs, "w0"); err != nil {
			t.Fatal(err)
		}
		return testnet.Must(witness.New(env, witness.Config{
			Roster: keys.Roster, FS: fs, Signer: keys.Keys[0], TransportKey: keys.TransportKeys[0], Replicas: replicas, Address: "w0",
		}))
	})
	w.Run(10 * time.Second)

	s := Server{Token: token, Log: slog.New(log), Replica: replica}
	var thread sync.Mutex
	do := func(_ context.Context, f func()) error {
		thread.Lock()
		defer thread.Unlock()
		f()
		if runs(s) {
			w.Wake("@r")
		}
		return nil
	}
	s.Do = do
	var passing sync.WaitGroup
	t.Cleanup(passing.Wait)
	passing.Go(func() {
		for ctx := t.Context(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
			_ = do(ctx, func() {
				if runs(s) {
					w.Run(20 * time.Millisecond)
				}
			})
		}
	})
	return s, keys
}

func status(err error) int {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Status
	}
	return 0
}

func TestAReplicaThatCannotReadItsTokenCallsNoneWrong(t *testing.T) {
	c, _ := newAPIWith(t, slog.DiscardHandler, func() (string, error) { return "", io.ErrUnexpectedEOF })
	r := testnet.Must(http.NewRequest("GET", c.Servers[0]+"/tokens", nil))
	r.Header.Set("Authorization", "Bearer secret")
	response := testnet.Must(http.DefaultClient.Do(r))
	if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
		t.Error(response.Status)
	}
}

func TestRequestsByHand(t *testing.T) {
	c, _ := newAPI(t)
	for _, r := range []struct {
		request, token, key, body string
		status                    int
		answer                    string
	}{
		{"POST /changes", "", "k", "add a.test. TXT a", 401, "Authorization"},
		{"POST /changes", "guess", "k", "add a.test. TXT a", 401, "Authorization"},
		{"POST /changes", "secret", "", "add a.test. TXT a", 400, "Idempotency-Key"},
		{"POST /changes", "secret", "k", "add a.test. A nonsense", 400, "line 1"},
		{"POST /changes", "secret", "k", "add a.example. TXT a", 422, "outside the zone"},
		{"GET /changes/k", "secret", "", "", 404, "no recent change"},
		{"POST /changes?wait=1", "secret", "k", "add a.test. TXT a", 200, `"number"`},
		{"POST /changes", "secret", "k", "add a.test. TXT a", 200, `"number"`},
		{"POST /changes", "secret", "k", "add a.test. TXT b", 409, "different change"},
		{"GET /changes/k", "secret", "", "", 200, `"number"`},
		{"GET /changes/k", "", "", "", 401, "Authorization"},
		{"GET /tree", "", "", "", 200, "{"},
		{"PUT /handover", "", "", "", 401, "Authorization"},
		{"DELETE /handover", "", "", "", 401, "Authorization"},
		{"DELETE /handover/history", "", "", "", 401, "Authorization"},
		{"DELETE /handover/history?roster=2", "secret", "", "", 400, "roster's id"},
		{"PUT /handover", "secret", "", "not a roster", 422, "roster"},
		{"POST /handover/approvals", "", "", "{}", 400, "an approval is"},
		{"POST /handover/approvals", "", "", strings.Repeat(" ", 2000), 413, "over"},
		{"PUT /replicas/other:1", "", "", "", 401, "Authorization"},
		{"DELETE /replicas/r", "", "", "", 401, "Authorization"},
		{"DELETE /replicas/r", "secret", "", "", 409, "no other replica is in touch"},
	} {
		method, path, _ := strings.Cut(r.request, " ")
		request := testnet.Must(http.NewRequest(method, c.Servers[0]+path, strings.NewReader(r.body)))
		request.Header.Set("Authorization", "Bearer "+r.token)
		request.Header.Set(keyHeader, r.key)
		if method == http.MethodDelete {
			request.Header.Set(sentHeader, fmt.Sprint(time.Now().Add(time.Second).UnixMilli()))
		}
		response := testnet.Must(http.DefaultClient.Do(request))
		answer := string(testnet.Must(io.ReadAll(response.Body)))
		response.Body.Close()
		if response.StatusCode != r.status || !strings.Contains(answer, r.answer) {
			t.Errorf("%s %q: %d %s", r.request, r.body, response.StatusCode, answer)
		}
	}
}

func TestADateInSecondsIsRefusedByItsCause(t *testing.T) {
	c, _ := newAPI(t)
	for _, target := range []string{"POST /changes", "PUT /replicas/other:1"} {
		method, path, _ := strings.Cut(target, " ")
		request := testnet.Must(http.NewRequest(method, c.Servers[0]+path, strings.NewReader("add a.test. TXT a")))
		request.Header = http.Header{"Authorization": {"Bearer secret"}, keyHeader: {"k"}, sentHeader: {fmt.Sprint(time.Now().Unix())}}
		response := testnet.Must(http.DefaultClient.Do(request))
		answer := string(testnet.Must(io.ReadAll(response.Body)))
		if response.Body.Close(); response.StatusCode != http.StatusBadRequest || !strings.Contains(answer, "in seconds") {
			t.Errorf("%s: %s: %s", target, response.Status, answer)
		}
	}
}

func TestARequestThatIsOlderThanTheMemoryComesToNothing(t *testing.T) {
	c, _ := newAPI(t)
	for _, target := range []string{"POST /changes", "PUT /replicas/other:1"} {
		for _, age := range []time.Duration{time.Hour, -time.Hour} {
			method, path, _ := strings.Cut(target, " ")
			request := testnet.Must(http.NewRequest(method, c.Servers[0]+path, strings.NewReader("add a.test. TXT a")))
			request.Header = http.Header{"Authorization": {"Bearer secret"}, keyHeader: {"k"}, sentHeader: {fmt.Sprint(time.Now().Add(-age).UnixMilli())}}
			response := testnet.Must(http.DefaultClient.Do(request))
			if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("%s, %v old: %s", target, age, response.Status)
			}
		}
	}
	if _, err := c.Wait(t.Context(), "k"); status(err) != http.StatusNotFound || len(testnet.Must(c.Replicas(t.Context()))) != 1 {
		t.Errorf("one of them was taken: %v", err)
	}

	// A client whose clock is wrong learns the replica's.
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		c.clocks.Store(c.Servers[0], reading{said: time.Now().Add(wrong), at: time.Now(), precise: true})
		testnet.Must(c.Submit(t.Context(), wrong.String(), nil))
	}
}

func TestSubmitAndWait(t *testing.T) {
	c, _ := newAPI(t)
	edits := testnet.Must(zone.ParseEdits(strings.NewReader("add a.test. TXT a")))
	for _, key := range []string{"plain", "a/b?c d%", ".."} {
		testnet.Must(c.Submit(t.Context(), key, edits))
		if number, err := c.Wait(t.Context(), key); number == 0 || err != nil {
			t.Errorf("%q: %d, %v", key, number, err)
		}
	}
	edits[0].Records[0] = snapshot.Record{Type: 1, Data: []byte("no address")}
	if _, err := c.Submit(t.Context(), "bad", edits); status(err) != http.StatusBadRequest {
		t.Errorf("a record that no DNS server could load: %v", err)
	}
}

func TestOperators(t *testing.T) {
	c, keys := newAPI(t)
	ctx := t.Context()
	if _, err := c.Handover(ctx); status(err) != http.StatusNotFound {
		t.Fatal(err)
	}
	if err := c.ProposeRoster(ctx, withNewcomer(keys)); err != nil {
		t.Fatal(err)
	}
	stranger := &Client{Servers: c.Servers}
	next := testnet.Must(keys.Roster.ParseSuccessor(testnet.Must(stranger.ProposedRoster(ctx, keys.Roster))))
	if err := stranger.Approve(ctx, "w0", keys.Keys[0].Sign([]byte("anything else"))); status(err) != http.StatusUnprocessableEntity {
		t.Errorf("a wrong approval: %v", err)
	}
	if err := stranger.Approve(ctx, "w0", keys.Keys[0].Sign(cosign.ApprovalMessage(keys.Roster.ID(), next.ID()))); err != nil {
		t.Fatal(err)
	}
	if h := testnet.Must(stranger.Handover(ctx)); h.Roster != next.ID() || !slices.Equal(h.Approved, []string{"w0"}) || h.Ready != 1 {
		t.Errorf("%+v", h)
	}
	if other, proposed := c.AbandonHistory(ctx, cosign.Hash{0xfb}), c.AbandonHistory(ctx, next.ID()); status(other) != http.StatusConflict || proposed != nil {
		t.Errorf("to abandon the history gives %v, and for another roster %v", proposed, other)
	}
	if err := errors.Join(c.WithdrawRoster(ctx), c.AddReplica(ctx, "[::1]:7000")); err != nil {
		t.Fatal(err)
	}
	if all := testnet.Must(c.Replicas(ctx)); len(all) != 2 || all[1] != (authority.ReplicaInfo{Address: "[::1]:7000"}) {
		t.Errorf("%+v", all)
	}
	if err := c.RemoveReplica(ctx, "[::1]:7000"); err != nil {
		t.Error(err)
	}
	if err := errors.Join(c.AddReplica(ctx, "[::1]:7000"), c.ExpelReplica(ctx, "[::1]:7000")); err != nil || len(testnet.Must(c.Replicas(ctx))) != 1 {
		t.Errorf("a replica is not expelled: %v", err)
	}
}

// What the API accepts, witnesses must be able to apply.
func FuzzChangeBody(f *testing.F) {
	const text = "replace a.test. 60 NS ns.a.test.\nremove b.test."
	f.Add("text/plain", []byte(text))
	f.Add(binaryType, snapshot.AppendEdits(nil, testnet.Must(zone.ParseEdits(strings.NewReader(text)))))
	f.Fuzz(func(t *testing.T, contentType string, body []byte) {
		if edits, err := parseEdits(contentType, body, 0); err == nil {
			if _, err := snapshot.Empty().Apply(snapshot.AppendChange(nil, snapshot.Change{Edits: edits})); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// A watchedBody is a request's body that notes whether it is read, and then hangs.
type watchedBody struct {
	read chan<- struct{}
	end  <-chan struct{}
}

func (b watchedBody) Read([]byte) (int, error) {
	b.read <- struct{}{}
	<-b.end
	return 0, io.ErrUnexpectedEOF
}

func TestOneTokenHasOneLargestBodyInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux, read, end := http.NewServeMux(), make(chan struct{}, 10), make(chan struct{})
		s, _ := newServer(t, slog.DiscardHandler, mainSecret)
		Register(mux, s)
		for _, length := range []int64{cosign.MaxBatch / 2, cosign.MaxBatch / 2, cosign.MaxBatch, -1, heavyBody} {
			r := httptest.NewRequest("POST", "/changes", watchedBody{read, end})
			if length < 0 { // so much is read to learn its length
				r.Body = io.NopCloser(io.MultiReader(strings.NewReader(strings.Repeat("\n", measured+1)), r.Body))
			}
			r.ContentLength, r.Header = length, http.Header{"Authorization": {"Bearer secret"}, keyHeader: {"k"}}
			go mux.ServeHTTP(httptest.NewRecorder(), r)
			synctest.Wait()
		}
		if len(read) != 3 {
			t.Errorf("%d bodies are being read, want the two halves and the small one", len(read))
		}
		close(end)
		if synctest.Wait(); len(read) != 5 {
			t.Errorf("%d of 5 had their turn", len(read))
		}
	})
}

// Two differences from one zone must not both be made, whoever sends them.
func TestTokensThatMayEditAllShareTheKeysOfWholeZones(t *testing.T) {
	c, _ := newAPI(t)
	submit := func(token, key, edit string) error {
		client := &Client{Servers: c.Servers, Token: token}
		_, err := client.Submit(t.Context(), key, testnet.Must(zone.ParseEdits(strings.NewReader(edit))))
		return err
	}
	key := ZoneKey + "1"
	if err := errors.Join(
		c.AddToken(t.Context(), "signer", "signer", nil), c.AddToken(t.Context(), "a", "a", []string{"a.test."}),
		submit("a", key, "add a.test. TXT a"), submit("secret", key, "add b.test. TXT b"),
		submit("secret", "k", "add c.test. TXT c"), submit("signer", "k", "add d.test. TXT d"),
	); err != nil {
		t.Fatal(err)
	}
	if err := submit("signer", key, "add e.test. TXT e"); status(err) != http.StatusConflict {
		t.Errorf("a second difference from the same zone: %v", err)
	}
}

// Replicas that follow one primary often compete for a zone's key, and the loser starts again.
func TestAConflictIsAWarningUnlessItIsOverAZonesKey(t *testing.T) {
	for key, level := range map[string]string{"k": "WARN", ZoneKey + "1": "INFO"} {
		log := testnet.Must(os.Create(filepath.Join(t.TempDir(), "log")))
		defer log.Close()
		c, _ := newLoggingAPI(t, slog.NewTextHandler(log, nil))
		for _, edit := range []string{"add a.test. TXT a", "add b.test. TXT b"} {
			c.Submit(t.Context(), key, testnet.Must(zone.ParseEdits(strings.NewReader(edit))))
		}
		if lines := string(testnet.Must(os.ReadFile(log.Name()))); !strings.Contains(lines, "level="+level+` msg="a change is refused"`) {
			t.Errorf("with the key %q, want a refusal at %s in:\n%s", key, level, lines)
		}
	}
}

func TestStrangersTakeFewTurnsOfTheMachine(t *testing.T) {
	for _, path := range []string{"/tree", "/reach/w0", "/handover", "/handover/roster"} {
		synctest.Test(t, func(t *testing.T) {
			keys, mux, turns := testnet.New(1, 1), http.NewServeMux(), 0
			s := Server{Do: func(context.Context, func()) error { turns++; return io.EOF }}
			testworld.New(1).Start("@r", nil, func(env core.Env) core.Machine {
				s.Replica = testnet.Must(authority.New(env, authority.Config{
					Roster: keys.Roster, FS: new(disk.Memory), Key: keys.Authority, Replicas: []core.Peer{"@r"}, Interval: time.Second,
				}))
				return s.Replica
			})
			Register(mux, s)
			began := time.Now()
			for range 101 {
				mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", path, nil))
			}
			if took := time.Since(began); turns != 101 || took < 2*time.Second {
				t.Errorf("%s: %d turns in %v", path, turns, took)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestALimitedTokenAddsNothingThatADNSServerMightRefuse(t *testing.T) {
	c, _ := newAPI(t)
	if err := c.AddToken(t.Context(), "a", "a", []string{"a.test."}); err != nil {
		t.Fatal(err)
	}
	for edit, want := range map[string]int{
		"add *.a.test. NS ns.test.":     http.StatusForbidden,
		"replace a.test. MD ns.test.":   http.StatusForbidden,
		"remove *.a.test. NS ns.test.":  0,
		"add a.test. NS ns.test.":       0,
		"add *.b.a.test. A 203.0.113.1": 0,
	} {
		client := &Client{Servers: c.Servers, Token: "a"}
		if _, err := client.Submit(t.Context(), edit, testnet.Must(zone.ParseEdits(strings.NewReader(edit)))); status(err) != want {
			t.Errorf("%s: %v", edit, err)
		}
	}
}

func TestAnOrderIsNotBegunForASenderWhoHasHungUp(t *testing.T) {
	mux, _ := newMux(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	send := func(ctx context.Context, method, path, body string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(body))
		r.Header.Set("Authorization", "Bearer secret")
		r.Header.Set(sentHeader, fmt.Sprint(time.Now().Add(time.Second).UnixMilli()))
		mux.ServeHTTP(w, r)
		return w
	}
	c := &Client{Servers: []string{serve(t, mux.ServeHTTP)}, Token: "secret"}
	testnet.Must(0, c.AddToken(t.Context(), "ops", "ops", nil))
	closed, hangUp := context.WithCancel(t.Context())
	hangUp()
	send(closed, "DELETE", "/tokens/ops", "")
	testnet.Must(0, c.AddToken(t.Context(), "later", "later", nil))
	if listed := send(t.Context(), "GET", "/tokens", "").Body.String(); !strings.Contains(listed, `"ops"`) {
		t.Errorf("the token is gone: %s", listed)
	}
}

// The first copy is held up on a connection that stays open, and the sender is answered for a second.
func TestBugALateOrderWithoutADateUndoesALaterOne(t *testing.T) {
	c, _ := newAPI(t)
	held := testnet.Must(http.NewRequest("DELETE", c.Servers[0]+"/tokens/ops", nil))
	held.Header.Set("Authorization", "Bearer secret")
	testnet.Must(0, errors.Join(c.AddToken(t.Context(), "ops", "old", nil), c.RevokeToken(t.Context(), "ops"), c.AddToken(t.Context(), "ops", "new", nil)))
	testnet.Must(http.DefaultClient.Do(held)).Body.Close()
	if len(testnet.Must(c.Tokens(t.Context()))) != 1 {
		t.Error("the new token is gone")
	}
}

func TestAnOrderWithoutADateGets428(t *testing.T) {
	c, _ := newAPI(t)
	token := fmt.Sprintf(`{"name": "ops", "sha256": %q}`, base64.StdEncoding.EncodeToString(sha256.New().Sum(nil)))
	for _, order := range []string{"POST /tokens", "DELETE /tokens/ops", "PUT /replicas/a:1", "DELETE /replicas/a:1", "DELETE /handover",
		"PUT /serial/7", "DELETE /handover/history?roster=" + strings.Repeat("A", 43) + "%3D"} {
		method, path, _ := strings.Cut(order, " ")
		r := testnet.Must(http.NewRequest(method, c.Servers[0]+path, strings.NewReader(token)))
		r.Header.Set("Authorization", "Bearer secret")
		answer := testnet.Must(http.DefaultClient.Do(r))
		if answer.Body.Close(); answer.StatusCode != http.StatusPreconditionRequired {
			t.Errorf("%s: %s", order, answer.Status)
		}
	}
	if len(testnet.Must(c.Tokens(t.Context()))) != 0 || len(testnet.Must(c.Replicas(t.Context()))) != 1 {
		t.Error("one was carried out")
	}
}

func TestOnlyATokenWithThatRightForces(t *testing.T) {
	c, _ := newAPI(t)
	trusted := NewToken("trusted", "trusted", nil)
	trusted.MayForce = true
	testnet.Must(0, errors.Join(c.AddToken(t.Context(), "plain", "plain", nil), c.PostToken(t.Context(), trusted)))
	if err := c.AddToken(t.Context(), "trusted", "trusted", nil); status(err) != http.StatusConflict {
		t.Errorf("the same token without the right: %v", err)
	}
	edits := testnet.Must(zone.ParseEdits(strings.NewReader("add a.test. TXT a")))
	for token, want := range map[string]int{"plain": http.StatusForbidden, "trusted": 0, "secret": 0} {
		bearer := &Client{Servers: c.Servers, Token: token, Force: true}
		if _, err := bearer.Submit(t.Context(), "k", edits); status(err) != want {
			t.Errorf("%s: %v", token, err)
		}
	}
}

func TestATokenForANameInUnicodeCanEditIt(t *testing.T) {
	c, _ := newAPI(t)
	if err := c.AddToken(t.Context(), "ru", "its secret", []string{"рф.test."}); err != nil {
		t.Fatal(err)
	}
	bearer := &Client{Servers: c.Servers, Token: "its secret"}
	if _, err := bearer.Submit(t.Context(), "k", testnet.Must(zone.ParseEdits(strings.NewReader("add рф.test. TXT a")))); err != nil {
		t.Error(err)
	}
}

func TestALateOrderThatAFrontHasDatedUndoesNoLaterOne(t *testing.T) {
	c, _ := newAPI(t)
	testnet.Must(0, errors.Join(c.AddToken(t.Context(), "ops", "old", nil), c.RevokeToken(t.Context(), "ops")))
	sum := sha256.Sum256([]byte("old"))
	body := fmt.Sprintf(`{"name": "ops", "sha256": %q}`, base64.StdEncoding.EncodeToString(sum[:]))
	held := testnet.Must(http.NewRequest("POST", c.Servers[0]+"/tokens", strings.NewReader(body)))
	held.Header.Set("Authorization", "Bearer secret")
	held.Header.Set(sentHeader, fmt.Sprint(time.Now().Add(time.Second).UnixMilli()))
	held.Header.Set("Halden-Undated", "1")
	testnet.Must(http.DefaultClient.Do(held)).Body.Close()
	if len(testnet.Must(c.Tokens(t.Context()))) != 0 {
		t.Error("the revoked token is back")
	}
}
