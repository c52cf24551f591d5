package writeapi

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/testkit/testnet"
)

// F2551: a replica that cannot catch up may have missed a handover, or an order about a token.
func TestOnlyACurrentReplicaRefusesByItsRosterOrItsTokens(t *testing.T) {
	s, keys := newServer(t, slog.DiscardHandler, func() (string, error) { return "secret", nil })
	current, behind := http.NewServeMux(), http.NewServeMux()
	Register(current, s)
	s.Do = func(context.Context, func()) error { return authority.ErrUnavailable }
	Register(behind, s)
	currentURL, behindURL := serve(t, current.ServeHTTP), serve(t, behind.ServeHTTP)
	c := &Client{Servers: []string{currentURL}, Token: "secret"}
	testnet.Must(0, c.AddToken(t.Context(), "alice", "limited", []string{"a.test."}))
	for _, r := range []struct{ method, path, token, body, refused, unsure string }{
		{"PUT", "/handover", "secret", string(keys.Roster.Bytes()), "422 ", "503 "},
		{"POST", "/changes", "limited", "add b.test. TXT b", "403 ", "503 "},
		{"POST", "/bundle", "limited", `{"key": "k", "edits": "add b.test. TXT b"}`, `"status":403`, `"status":503`},
	} {
		for server, want := range map[string]string{currentURL: r.refused, behindURL: r.unsure} {
			request := testnet.Must(http.NewRequest(r.method, server+r.path, strings.NewReader(r.body)))
			request.Header = http.Header{"Authorization": {"Bearer " + r.token}, keyHeader: {"k"}, sentHeader: {fmt.Sprint(time.Now().UnixMilli())}}
			response := testnet.Must(http.DefaultClient.Do(request))
			answer := fmt.Sprintf("%s %s", response.Status, testnet.Must(io.ReadAll(response.Body)))
			if response.Body.Close(); !strings.Contains(answer, want) {
				t.Errorf("%s %s: got %s, want %s", r.method, r.path, answer, want)
			}
		}
	}
}
