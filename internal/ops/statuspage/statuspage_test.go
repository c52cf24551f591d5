package statuspage

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/full"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// A pair is a leader and a standby, with the pages real and the replicas made up.
type pair struct {
	mu              sync.Mutex // stands for the machines' goroutines
	log             *testlog.Log
	leader, standby *replica
	states          []tree.State
	stalledMS       int64
	batch           *authority.BatchProgress
	primary         atomic.Pointer[primary.Status]
	cut             bool
}

type replica struct {
	*pair
	*http.ServeMux
	page     *Page
	evidence []*cosign.Evidence
	calls    int // to its machine
}

func newPair() *pair {
	n := testnet.New(20, 14)
	listings := n.Roster.Listings()
	for i := 15; i < len(listings); i++ {
		listings[i].Country = "JP"
		listings[i] = n.Keys[i].Listing(listings[i].Witness)
	}
	n.Roster = testnet.Must(cosign.ParseRoster(cosign.FormatRoster(testnet.Origin, 1, n.Authority.Verifier(), 14, listings)))
	p := &pair{log: testlog.New(n)}
	p.states = append(slices.Repeat([]tree.State{tree.Signed}, 14), tree.Late, tree.Late, tree.Late, tree.Absent, tree.Absent, tree.Lying)
	p.log.Publish(`add example. 60 TXT "<img src=x>"`)
	p.log.Grow(2)
	p.log.Close(0, 20)
	p.log.Grow(3)
	p.log.Close(0, 17)
	p.leader, p.standby = p.newReplica("@leader:1"), p.newReplica("@standby:1")
	return p
}

func (p *pair) newReplica(self core.Peer) *replica {
	r := &replica{pair: p, ServeMux: http.NewServeMux()}
	r.page = New(Config{
		Self: self, Replica: r, Primary: p.primary.Load,
		Do: func(_ context.Context, f func()) error {
			p.change(func() { r.calls++; f() })
			return nil
		},
		Send: func(m wire.Message, to ...core.Peer) {
			for _, other := range []*replica{p.leader, p.standby} {
				if !p.cut && slices.Contains(to, other.page.Self) {
					other.page.Receive(self, testnet.Must(wire.Decode(wire.Encode(m))))
				}
			}
		},
	})
	r.page.Register(r.ServeMux)
	return r
}

func (p *pair) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (r *replica) Ledger() *ledger.Ledger { return r.log.Ledger }

func (r *replica) Full() *full.Store { return r.log.Full }

// Evidence is called with and without the machines' lock, as the real one is.
func (r *replica) Evidence() []*cosign.Evidence {
	if e := r.log.Evidence.Load(); e != nil {
		return append([]*cosign.Evidence{e}, r.evidence...)
	}
	return r.evidence
}

func (r *replica) Status() authority.Status {
	s := authority.Status{
		Leading: r == r.leader, Leader: r.leader.page.Self, Head: r.Ledger().Head().Number,
		Generation: r.Ledger().Head().Roster.Generation, Threshold: 14, StalledMS: r.stalledMS, Batch: r.batch,
		Full: r.Full().Summarize(r.Ledger().Head().Roster),
	}
	for _, state := range r.states {
		if state == tree.Signed || state == tree.Late {
			s.Witnesses.Able++
		}
	}
	for n := range s.Head {
		s.Counters.Recent = append(s.Counters.Recent, authority.Publication{Number: n + 1, WaitMS: float64(201 + n), Signers: 14})
	}
	return s
}

func (r *replica) View() (v tree.View) {
	if r == r.leader {
		v.Groups = []tree.GroupView{{Members: []int{0, 1, 19}, Relays: []int{1}}}
		for i, state := range r.states {
			v.Witnesses = append(v.Witnesses, tree.WitnessView{State: state, RoundTripMS: int64(100 + i)})
		}
	}
	return v
}

func (r *replica) get(path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	r.ServeHTTP(w, httptest.NewRequest("GET", path, nil))
	return w
}

func (r *replica) live() *live {
	l := new(live)
	return testnet.Must(l, json.Unmarshal(r.get("/page/live").Body.Bytes(), l))
}

const states = "sssssssssssssslllaax"

func TestStandbyShowsTheLeadersViewWhileItHasOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair()
		expect := func(after time.Duration, from core.Peer, states string) {
			t.Helper()
			time.Sleep(after)
			if l := p.standby.live(); l.From != from || l.States != states || l.Self != "@standby:1" {
				t.Errorf("%s shows %q from %s; want %q from %s", l.Self, l.States, l.From, states, from)
			}
		}
		expect(0, "@leader:1", states)
		p.change(func() { p.cut = true })
		expect(time.Second, "@leader:1", states)
		expect(leadersWordLasts, "@standby:1", "")
		p.change(func() { p.cut = false })
		expect(time.Second, "@leader:1", states)
	})
}

func TestACrowdCostsTheMachinesNoMoreThanOneReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair()
		time.Sleep(time.Minute)
		if p.leader.calls+p.standby.calls != 0 {
			t.Error("a page that nobody watches troubles its machine")
		}
		const seconds = 10
		var crowd sync.WaitGroup
		for i := range 200 {
			crowd.Go(func() {
				time.Sleep(time.Duration(i) * 5 * time.Millisecond)
				for range seconds {
					r := []*replica{p.leader, p.standby}[i%2]
					if r.get("/page/live").Code != 200 || r.get("/page/witness?q=w3").Code != 200 {
						t.Error("a reader got no answer")
					}
					time.Sleep(time.Second)
				}
			})
		}
		crowd.Wait()
		// Each period, one call to look and one to send.
		if p.leader.calls > 3*seconds || p.standby.calls > 3*seconds {
			t.Errorf("in %d s, %d calls to the leader and %d to the standby", seconds, p.leader.calls, p.standby.calls)
		}
	})
}

func TestWitnessesAreNotHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair()
		p.leader.page.Receive("w1", new(wire.AskOverview))
		if synctest.Wait(); p.leader.calls != 0 {
			t.Error("a witness can make work for the leader")
		}
		p.cut = true
		forged := &wire.Overview{Body: testnet.Must(pack(report{From: "@leader:1", States: "forged"}))}
		time.AfterFunc(leaderTimeout/2, func() { p.standby.page.Receive("w1", forged) })
		if l := p.standby.live(); l.States != "" {
			t.Errorf("the standby shows %q", l.States)
		}
	})
}

func TestEvidenceShowsWhicheverReplicaHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair()
		p.log.Evidence.Store(&cosign.Evidence{Kind: cosign.Fork, Number: 2})
		p.leader.evidence = []*cosign.Evidence{{Kind: cosign.TwoStamps, Number: 3}}
		p.standby.evidence = []*cosign.Evidence{{Kind: cosign.HiddenChange, Number: 4}}
		if l := p.standby.live(); len(l.Evidence) != 3 {
			t.Errorf("the standby shows %v", l.Evidence)
		}
	})
}

func FuzzRequests(f *testing.F) {
	for _, q := range []string{"example.", "w3", "", `a\.b`, strings.Repeat("a.", 200), "../statuspage.go"} {
		f.Add(q)
	}
	p := newPair()
	f.Fuzz(func(t *testing.T, q string) {
		for _, path := range []string{"/page/name?q=", "/page/witness?q=", "/page/"} {
			if w := p.leader.get(path + url.QueryEscape(q)); w.Code >= 500 {
				t.Errorf("%s%q: %d %s", path, q, w.Code, w.Body)
			}
		}
	})
}

func FuzzUnpack(f *testing.F) {
	p := newPair()
	f.Add(testnet.Must(pack(p.leader.page.report())))
	f.Add(testnet.Must(pack(p.leader.page.placesNow())))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, v := range []any{new(report), new(places)} {
			if unpack(data, v) == nil {
				testnet.Must(pack(v))
			}
		}
	})
}

func TestTheCertificateSaysWhoSigned(t *testing.T) {
	p := newPair()
	p.states[0], p.states[14] = tree.Late, tree.Signed // as judged in the round before
	if got, want := p.leader.page.report().States, "sssssssssssssslllaax"; got != want {
		t.Errorf("the states are %s, not %s", got, want)
	}
	p.states[0], p.stalledMS = tree.Absent, 5000
	if got, want := p.leader.page.report().States, "assssssssssssssllaax"; got != want {
		t.Errorf("in an outage the states are %s, not %s", got, want)
	}
}
