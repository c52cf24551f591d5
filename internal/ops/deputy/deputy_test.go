package deputy

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/consent"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// A scene is a witness whose operator has given consent, with a wait of ten hours. Each turn takes an hour.
type scene struct {
	*Deputy
	t         *testing.T
	log       *testlog.Log
	status    witness.Status
	proposed  []byte
	approvals atomic.Int32
	refusing  atomic.Bool // the authority takes no approval
	// failOnce, unless it holds nil, is called while the authority fails one request.
	failOnce atomic.Pointer[func()]
}

func (s *scene) Status() witness.Status        { return s.status }
func (s *scene) ProposedRoster() cosign.Digest { return cosign.DigestOf(s.proposed) }
func (s *scene) FetchProposedRoster() []byte   { return s.proposed }
func (s *scene) Ledger() *ledger.Ledger        { return s.log.Ledger }

func newScene(t *testing.T) *scene {
	network, dir := testnet.New(10, 7), t.TempDir()
	s := &scene{t: t, log: testlog.New(network)}
	s.log.Publish()
	file := filepath.Join(dir, "witness.toml")
	testnet.Must(0, config.Write(file, &config.Witness{Node: config.Node{Key: "k", Roster: "r", Data: ".", Listen: "a:1", HTTP: "a:2", Authorities: []string{"a:3"}}}))
	server := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); len(body) == 0 {
			http.NotFound(w, r)
		} else if meanwhile := s.failOnce.Swap(nil); meanwhile != nil {
			(*meanwhile)()
			http.Error(w, "catching up", http.StatusServiceUnavailable)
		} else if s.refusing.Load() {
			http.Error(w, "no roster is proposed", http.StatusConflict)
		} else if r.URL.Path == "/handover/approvals" {
			s.approvals.Add(1)
		}
	}))
	s.Deputy = New(Config{
		Settings: testnet.Must(config.ReadWitness(file)), Witness: s, Log: slog.New(slog.DiscardHandler),
		Keys: []*config.WitnessKey{{Name: "w0", Country: "NO", Signing: network.Keys[0], Transport: network.TransportKeys[0]}},
		Do:   func(_ context.Context, f func()) error { f(); return nil },
	})
	testnet.Must(0, consent.Decisions{Reviewed: consent.Name(network.Roster), Wait: 10 * time.Hour, Servers: []string{server}}.Write(s.Settings))
	return s
}

func (s *scene) proposeWithout(name string) {
	s.proposed = testnet.Must(succession.Draft(s.log.Network.Roster, succession.Amendment{Remove: []string{name}, Threshold: 7})).Bytes()
}

// pass plays some hours, after the turn at which the deputy reads the proposal. It demands a state, and so many approvals in all.
func (s *scene) pass(hours int, want State, approvals int32) {
	s.t.Helper()
	s.follow(s.t.Context(), s.ProposedRoster())
	s.proposal.fetchAt = time.Time{}
	for range hours {
		s.takeTurn(s.t.Context(), time.Hour)
	}
	if p := s.Report().Proposal; !p.Is(want) && (p != nil || want != "") || s.approvals.Load() != approvals {
		s.t.Fatalf("it has sent %d approvals, and reports %+v", s.approvals.Load(), p)
	}
}

func TestConsentWaitsItsWholeTimeForEachProposal(t *testing.T) {
	s := newScene(t)
	s.proposeWithout("w1")
	s.pass(9, Waiting, 0)
	s.proposed = nil
	s.pass(100, "", 0)
	s.proposeWithout("w1")
	s.pass(9, Waiting, 0)
	s.proposeWithout("w2")
	s.pass(10, Waiting, 0)
	s.pass(5, ApprovedByConsent, 1)
}

func TestTheWaitOutlastsARestartAndCountsNoOutage(t *testing.T) {
	s := newScene(t)
	s.proposeWithout("w1")
	s.pass(6, Waiting, 0)
	s.Deputy = New(s.Config)
	s.status.CutOff = true
	s.pass(100, Waiting, 0)
	s.status.CutOff = false
	s.pass(4, Waiting, 0)
	s.refusing.Store(true)
	s.pass(2, Waiting, 0)
	if s.Report().Proposal.Why == "" {
		t.Error("it does not say that the approval was refused")
	}
	s.refusing.Store(false)
	s.pass(1, ApprovedByConsent, 1)
}

// F5018.
func TestAnObjectionStopsAnApprovalThatIsBeingRepeated(t *testing.T) {
	s := newScene(t)
	s.proposeWithout("w1")
	s.pass(10, Waiting, 0)
	s.failOnce.Store(new(func() {
		decisions := testnet.Must(consent.Read(s.Settings))
		decisions.Objected = true
		testnet.Must(0, decisions.Write(s.Settings))
	}))
	s.pass(2, Wanted, 0)
}

func TestNothingIsApprovedOnEvidenceOrWithoutThisWitness(t *testing.T) {
	s := newScene(t)
	s.proposeWithout("w0")
	s.pass(100, Wanted, 0)
	s.proposeWithout("w1")
	s.pass(10, Waiting, 0)
	s.status.Evidence = 1
	s.pass(100, Wanted, 0)
	s.proposed = []byte("no roster")
	s.pass(100, "", 0)
}

// F5501
func TestReadersAreSentOnlyToAnAuthorityThatAnswers(t *testing.T) {
	s := newScene(t)
	servers := testnet.Must(consent.Read(s.Settings)).Servers
	form := application.Form{Servers: servers, Operator: application.Operator{Contact: "c", Organisation: "o", Hoster: "h"}}
	testnet.Must(0, form.Write(s.Settings))
	for _, refusing := range []bool{false, true, false} {
		s.refusing.Store(refusing)
		s.renewal.nextAt = time.Time{}
		s.takeTurn(t.Context(), time.Second)
		if got := s.Replica(); (got == servers[0]) == refusing {
			t.Errorf("the authority refuses: %t; readers are sent to %q", refusing, got)
		}
	}
}
