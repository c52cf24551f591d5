package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

func manyEdits(n int) (edits []string) {
	for i := range n {
		edits = append(edits, fmt.Sprintf("add name%d. NS ns.example.", i))
	}
	return edits
}

func TestCatchingUpTakesFewRequests(t *testing.T) {
	log := logOf(1)
	// These have no certificates of their own, as on a node that has caught up itself.
	for _, end := range []uint64{128, 256, 300} {
		tips := []*ledger.Tip{log.Ledger.Head()}
		for last := tips[0]; last.Number < end; last = tips[len(tips)-1] {
			tips = append(tips, must(last.Next(nil, testlog.Changes(fmt.Sprintf("add n%d. NS ns.example.", last.Number)), nil)))
		}
		log.Certify(tips[1:]...)
	}
	server := newSwitchable(t, log)
	expect(t, newClient(nil, server.url).FollowFrom(1), log, 1, 300)
	if n := server.requests.Load(); n != 4 {
		t.Errorf("%d requests, want one for the head and three for statements", n)
	}
}

func TestSnapshotThenFollow(t *testing.T) {
	log := logOf(5)
	c := newClient(nil, log.Serve(t))
	s, head, err := c.Snapshot(t.Context())
	follower := c.Follow(must(head, err).Checkpoint)
	log.Publish(moveExample)
	log.HandOver(second)
	log.PublishBatch(testlog.Changes(manyEdits(3000)...), testlog.Changes("remove name7."))
	for range 3 {
		s = must(must(follower.Next(t.Context())).Apply(s))
	}
	if s.Root() != log.Ledger.Head().Snapshot.Root() {
		t.Error("the copy differs")
	}
}

// The client has no mark, so only the caller's checkpoint can tell.
func TestFollowerStaysOnTheCallersLog(t *testing.T) {
	fork := logOf(1)
	fork.Publish(moveExample)
	fork.Publish()
	e, err := newClient(nil, fork.Serve(t)).Follow(logOf(2).Ledger.Head().Checkpoint).Next(t.Context())
	if _, ok := errors.AsType[*client.ForkError](err); !ok {
		t.Errorf("got %v, %v", e, err)
	}
}

// In virtual time: one server answers at once until it turns bad, one always has
// the next statement, and the follower must keep up with a statement a second.
func TestFollowerKeepsUp(t *testing.T) {
	for name, c := range map[string]struct {
		turn  func(w http.ResponseWriter, r *http.Request, honest http.Handler)
		worst time.Duration
	}{
		"honest":  {func(w http.ResponseWriter, r *http.Request, honest http.Handler) { honest.ServeHTTP(w, r) }, 0},
		"refuses": {func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }, 0},
		"hangs":   {func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }, 750 * time.Millisecond},
		"drags": {func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			time.Sleep(1100 * time.Millisecond)
			honest.ServeHTTP(w, r)
		}, 750 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			log, requests := logOf(1), new(atomic.Int64)
			honest := testlog.Handler(log.Config())
			both := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if requests.Add(1); r.Host == "first" && log.Ledger.Head().Number >= 5 {
					c.turn(w, r, honest)
				} else {
					honest.ServeHTTP(w, r)
				}
			})
			go func() {
				for range 29 {
					time.Sleep(time.Second)
					log.Publish()
				}
			}()
			config := client.Config{Roster: network.Roster, Servers: []string{"http://first", "http://second"}, HTTP: &http.Client{Transport: direct{both}}}
			follower := must(client.New(config)).FollowFrom(1)
			for n := range uint64(30) {
				e := must(follower.Next(t.Context()))
				if wait := time.Since(e.Time()); e.Number != n+1 || wait > c.worst {
					t.Errorf("%s: statement %d after %v", name, e.Number, wait)
				}
			}
			if name == "honest" && requests.Load() != 1+30 {
				t.Errorf("%d requests, want one for the head and one a statement", requests.Load())
			}
			time.Sleep(time.Minute) // for the requests that lost
		})
	}
}

// The first server loses its power as it is asked for a batch, which could take it over 3 s.
func TestASilentServerDoesNotKeepTheFieldForABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := logOf(1)
		log.PublishBatch(testlog.Changes(manyEdits(110_000)...), nil)
		honest := testlog.Handler(log.Config())
		both := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Host == "first" && strings.HasPrefix(r.URL.Path, "/payload/") {
				<-r.Context().Done()
			} else {
				honest.ServeHTTP(w, r)
			}
		})
		config := client.Config{Roster: network.Roster, Servers: []string{"http://first", "http://second"}, HTTP: &http.Client{Transport: direct{both}}}
		began := time.Now()
		e := must(must(client.New(config)).FollowFrom(2).Next(t.Context()))
		if size := e.Statement.PayloadSize(); size < 3e6 || time.Since(began) > 1100*time.Millisecond {
			t.Errorf("%d bytes took %v", size, time.Since(began))
		}
		time.Sleep(time.Hour) // for the request that lost
	})
}

func TestFollowerOutlastsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := logOf(1)
		config := client.Config{Roster: network.Roster, Servers: []string{"http://server"}, HTTP: &http.Client{Transport: direct{testlog.Handler(log.Config())}}}
		follower := must(client.New(config)).FollowFrom(2)
		time.AfterFunc(10*time.Minute+time.Second, func() { log.Publish() })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := follower.Next(ctx); err == nil {
			t.Fatal("a statement from nowhere")
		}
		if e := must(follower.Next(t.Context())); e.Number != 2 || time.Since(e.Time()) > 0 {
			t.Errorf("statement %d, after %v", e.Number, time.Since(e.Time()))
		}
		time.Sleep(time.Minute)
	})
}

func TestHandoversAreFollowed(t *testing.T) {
	log := logOf(20)
	log.HandOver(second)
	log.Grow(40)
	log.HandOver(third)
	log.Grow(43)
	url, store := log.Serve(t), client.Folder(t.TempDir())

	expect(t, newClient(nil, url).FollowFrom(1), log, 1, 43)
	if head := must(newClient(store, url).Head(t.Context())); head.Number != 43 {
		t.Errorf("jumped to %d", head.Number)
	}
	restarted := newClient(store, url)
	if got := restarted.Roster().Generation; got != 3 {
		t.Errorf("restarted in generation %d", got)
	}
	expect(t, restarted.FollowFrom(15), log, 15, 43)
}

func TestRetiredRosterCannotExtendTheLog(t *testing.T) {
	log := logOf(2)
	handover := *log.HandOver(second)
	store := client.Folder(t.TempDir())
	must(newClient(store, log.Serve(t)).Head(t.Context()))

	// The old roster carries on after its own handover, or as if there had been none.
	handover.Roster = network.Roster
	next := must(handover.Next(nil, testlog.Changes(moveExample), nil))
	after := cosign.Excerpt{Before: handover.Frontier, Certificate: network.Certify(next.Checkpoint, time.Now().UnixMilli()).Bytes(),
		Entries: []cosign.Entry{{Statement: next.Bytes}}}
	for _, url := range []string{testlog.Serve(t, offering(log, after.Bytes(), "/head", "/entry/4")), logOf(9).Serve(t)} {
		c := newClient(store, url)
		if head, err := c.Head(t.Context()); err == nil {
			t.Errorf("accepted statement %d", head.Number)
		}
		expectNothing(t, c.Follow(handover.Checkpoint))
	}
}

// Witnesses cosign a handover only with its approvals, but clients do not rely on it.
func TestAuthorityCannotInstallPuppets(t *testing.T) {
	log, puppets := logOf(2), second
	tip := log.Ledger.Head()
	message := cosign.ApprovalMessage(network.Roster.ID(), puppets.Roster.ID())
	for name, c := range map[string]struct {
		approvals cosign.Aggregate
		signers   *testnet.Network
	}{
		"too few approvals":    {network.Sign(message, 0, 2), network},
		"approved by puppets":  {puppets.Sign(message, 0, 3), network},
		"certified by puppets": {network.Sign(message, 0, 4), puppets},
	} {
		statement := *must(tip.Next(nil, nil, nil)).Statement
		statement.Batch, statement.Handover = cosign.DigestOf(puppets.Roster.Bytes()), &cosign.Handover{Roster: puppets.Roster.ID(), Approvals: c.approvals}
		checkpoint := cosign.Checkpoint{Origin: tip.Origin, Number: 3, Root: tip.Frontier.Append(cosign.LeafHash(statement.Bytes())).Root()}
		x := cosign.Excerpt{Before: tip.Frontier, Certificate: c.signers.Certify(checkpoint, time.Now().UnixMilli()).Bytes(),
			Entries: []cosign.Entry{{Statement: statement.Bytes(), Attachment: puppets.Roster.Bytes()}}}
		mux := http.NewServeMux()
		mux.Handle("/", offering(log, x.Bytes(), "/head", "/entry/3", "/handover/2"))
		mux.Handle("/roster/2", offering(log, puppets.Roster.Bytes(), "/roster/2"))

		client := newClient(nil, testlog.Serve(t, mux))
		_, err := client.Head(t.Context())
		if err == nil || client.Roster() != network.Roster || !strings.Contains(err.Error(), "not approved") && !errors.Is(err, cosign.ErrOtherRoster) {
			t.Errorf("%s: %v", name, err)
		}
		expectNothing(t, client.Follow(tip.Checkpoint))
	}
}

// offering serves a log, but body at those paths.
func offering(log *testlog.Log, body []byte, paths ...string) http.HandlerFunc {
	honest := testlog.Handler(log.Config())
	return func(w http.ResponseWriter, r *http.Request) {
		if slices.Contains(paths, r.URL.Path) {
			w.Write(body)
		} else {
			honest.ServeHTTP(w, r)
		}
	}
}

// A power cut closes no connection. In virtual time: every server has one while the
// follower waits, and comes back with the next statement.
func TestFollowerOutlivesPowerCut(t *testing.T) {
	for _, parallel := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			log := logOf(1)
			var cut atomic.Bool
			honest := testlog.Handler(log.Config())
			servers := direct{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if cut.Load() {
					<-r.Context().Done()
					return
				}
				honest.ServeHTTP(w, r)
			})}
			f := must(client.New(client.Config{
				Roster: network.Roster, Servers: []string{"http://a", "http://b", "http://c"},
				Parallel: parallel, HTTP: &http.Client{Transport: servers},
			})).FollowFrom(1)
			expect(t, f, log, 1, 1)

			const down = 2500 * time.Millisecond
			cut.Store(true)
			time.AfterFunc(down, func() {
				log.Publish()
				cut.Store(false)
			})
			began := time.Now()
			expect(t, f, log, 2, 2)
			if lag := time.Since(began) - down; lag > time.Second {
				t.Errorf("asking %d at once, it had the statement %v after the servers", parallel, lag)
			}
			time.Sleep(time.Minute) // for the requests that lost
		})
	}
}
