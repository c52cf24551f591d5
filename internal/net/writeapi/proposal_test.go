package writeapi

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/rosterdiff"
	"halden.example/halden/internal/testkit/testnet"
)

// withNewcomer returns a next roster whose second witness never starts, so that it stays a proposal.
func withNewcomer(keys *testnet.Network) []byte {
	listings := append(keys.Roster.Listings(), testnet.Generation(2, 2, 2).Roster.Listings()[1])
	return cosign.FormatRoster(testnet.Origin, 2, keys.Authority.Verifier(), 2, listings)
}

func TestTwoThousandOperatorsReadTheProposalAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, keys := newServer(t, slog.DiscardHandler, nil)
		mux, file := http.NewServeMux(), withNewcomer(keys)
		Register(mux, s)
		next := testnet.Must(keys.Roster.ParseSuccessor(file))
		testnet.Must(0, s.await(t.Context(), func(done func(error)) { s.Replica.ProposeRoster(next, done) }))

		wanted := map[string][]byte{
			"/handover":           []byte(`"approved":[]`),
			"/handover/approvals": []byte(`"proposed":true`),
			"/handover/roster":    file,
			"/handover/roster?from=" + url.QueryEscape(keys.Roster.ID().String()): rosterdiff.Make(keys.Roster.Bytes(), file),
		}
		began := time.Now()
		var operators sync.WaitGroup
		for path, want := range wanted {
			for range 500 {
				operators.Go(func() {
					answer := httptest.NewRecorder()
					mux.ServeHTTP(answer, httptest.NewRequest("GET", path, nil))
					if !bytes.Contains(answer.Body.Bytes(), want) {
						t.Errorf("%s: %d %q", path, answer.Code, answer.Body)
					}
				})
			}
		}
		operators.Wait()
		if took := time.Since(began); took > time.Second {
			t.Errorf("the last waited %v", took)
		}
	})
}

func TestAnOperatorWithAnotherRosterGetsTheWholeProposedOne(t *testing.T) {
	c, keys := newAPI(t)
	file := withNewcomer(keys)
	testnet.Must(0, c.ProposeRoster(t.Context(), file))
	if got := testnet.Must(c.ProposedRoster(t.Context(), testnet.Generation(2, 2, 2).Roster)); !bytes.Equal(got, file) {
		t.Errorf("it got %q", got)
	}
}
