package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// In these tests the first certificate of a statement is signed by w0 to w2, and the
// policy demands w3. They run on virtual time.
const demandW3 = "quorum w3"

func under(policy string, store client.Store, h http.Handler) *client.Client {
	return must(client.New(client.Config{
		Roster: network.Roster, Policy: must(cosign.ParsePolicy([]byte(policy + "\n"))), Store: store, MaxAge: 30 * time.Minute,
		Servers: []string{"http://replica.example"}, HTTP: &http.Client{Transport: direct{h}},
	}))
}

func virtually(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the requests that lost a race
		test(t)
	})
}

// stays checks that neither a follower nor a lookup gets past a number, and that each says why.
func stays(t *testing.T, c *client.Client, f *client.Follower, at uint64, missing string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, following := f.Next(ctx)
	_, looking := c.Lookup(t.Context(), example)
	for _, err := range []error{following, looking, c.Unmet()} {
		if !errors.Is(err, cosign.ErrPolicy) || !strings.Contains(err.Error(), missing) {
			t.Fatalf("got %v, want the policy to be missing %q", err, missing)
		}
	}
	if mark := c.Mark(); mark.Number != at {
		t.Fatalf("the mark is at %d, not %d", mark.Number, at)
	}
}

// A lookup that one's own witness has signed for.
func ExampleConfig_policy() {
	published := logOf(1) // stands in for the network
	published.Close(0, 4)

	policy, err := cosign.ParsePolicy([]byte("quorum w3\n"))
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(client.Config{
		Roster: network.Roster, Policy: policy, Servers: []string{"https://cache.example"},
		HTTP: &http.Client{Transport: direct{testlog.Handler(published.Config())}},
	})
	if err != nil {
		log.Fatal(err)
	}
	answer, err := c.Lookup(context.Background(), example)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("signed by", network.Roster.Names(answer.Head.Certificate.Aggregate.Signers))
	// Output: signed by [w0 w1 w2 w3]
}

func TestAPolicyWaitsStaysAndResumes(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log, store := logOf(1), client.Folder(t.TempDir())
		server := testlog.Handler(log.Config())
		c := under(demandW3, store, server)
		f := c.FollowFrom(1)
		time.AfterFunc(time.Second, func() { log.Close(0, 4) })
		if e := must(f.Next(t.Context())); !e.Certificate.Aggregate.Signers.Has(3) {
			t.Fatal("statement 1 did not wait for its full certificate")
		}

		log.Publish(moveExample)
		stays(t, c, f, 1, "no full certificate")
		log.Close(0, 3)
		stays(t, c, f, 1, "line 1 asks for w3, which is absent")
		c = under(demandW3, store, server) // a restart changes nothing
		f = c.FollowFrom(2)
		stays(t, c, f, 1, "w3")

		// Its signature of statement 40 covers those that it missed.
		log.Grow(40)
		log.Close(1, 4)
		expect(t, f, log, 2, 40)
		if err := c.Unmet(); err != nil {
			t.Error(err)
		}
		must(c.Head(t.Context()))
	})
}

func TestAPolicyIsNotMetByAnotherLog(t *testing.T) {
	// A threshold has forked the log, and shows the honest one's full certificates.
	for _, honestHead := range []uint64{2, 5} {
		virtually(t, func(t *testing.T) {
			honest, forged := logOf(honestHead), logOf(1)
			honest.Close(0, 4)
			forged.Publish(moveExample)
			mux := http.NewServeMux()
			mux.Handle("/", testlog.Handler(honest.Config()))
			for _, path := range []string{"/lookup/", "/entry/2"} {
				mux.Handle(path, testlog.Handler(forged.Config()))
			}
			c := under(demandW3, nil, mux)
			if answer, err := c.Lookup(t.Context(), example); err == nil {
				t.Errorf("accepted %v", answer)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if e, err := c.FollowFrom(2).Next(ctx); err == nil {
				t.Errorf("accepted statement %d", e.Number)
			}
		})
	}
}

func TestAPolicyJudgesAgeByTheCertificateThatMeetsIt(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log := logOf(1) // which a threshold has stamped again
		log.Age = time.Hour
		log.Close(0, 4)
		if _, err := under(demandW3, nil, testlog.Handler(log.Config())).Head(t.Context()); !errors.Is(err, client.ErrStale) {
			t.Errorf("got %v, want a stale head", err)
		}
	})
}

func TestAPolicyAcrossHandovers(t *testing.T) {
	renamed := func(generation uint64, pairs ...string) *testnet.Network {
		return network.Edited(generation, func(_ int, w *cosign.Witness) { w.Name = strings.NewReplacer(pairs...).Replace(w.Name) })
	}
	for name, c := range map[string]struct {
		policy  string
		rosters []*testnet.Network
		signed  bool   // the first handover has a full certificate with w3
		signers int    // of the statement after the last
		missing string // "" if the client should follow
		stayAt  uint64
	}{
		"w3 stays":                    {demandW3, []*testnet.Network{renamed(2), renamed(3)}, false, 4, "", 0},
		"new keys, seen by the old":   {"signers 4", []*testnet.Network{testnet.Generation(2, 4, 3)}, true, 4, "", 0},
		"w0 approves its new key":     {"quorum w0", []*testnet.Network{testnet.Generation(2, 4, 3)}, false, 4, "", 0},
		"new keys, in secret":         {"signers 4", []*testnet.Network{testnet.Generation(2, 4, 3)}, false, 4, "whose keys are in roster 1", 1},
		"w0 takes the name of w3":     {demandW3, []*testnet.Network{renamed(2, "w0", "w3", "w3", "w0")}, true, 4, "a key that it has not approved", 1},
		"w3 is dropped":               {demandW3, []*testnet.Network{renamed(2, "w3", "w4")}, false, 4, "roster 2 cannot meet the policy", 1},
		"w3 signs that it is dropped": {demandW3, []*testnet.Network{renamed(2, "w3", "w4")}, true, 4, "roster 2 cannot meet the policy", 2},
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, func(t *testing.T) {
				log := logOf(1)
				log.Close(0, 4)
				reader := under(c.policy, nil, testlog.Handler(log.Config()))
				f := reader.FollowFrom(1)
				expect(t, f, log, 1, 1)
				for _, next := range c.rosters {
					old := log.Network
					if tip := log.HandOver(next); c.signed {
						log.Full.Add(old.CertifyBy(tip.Checkpoint, time.Now().UnixMilli(), 0, 4))
					}
				}
				head := log.Publish().Number
				log.Close(0, c.signers)
				if c.missing != "" {
					expect(t, f, log, 2, c.stayAt)
					stays(t, reader, f, c.stayAt, c.missing)
					return
				}
				expect(t, f, log, 2, head)
				must(under(c.policy, nil, testlog.Handler(log.Config())).Head(t.Context()))
			})
		})
	}
}

func TestAPolicyThatDoesNotFitIsRefused(t *testing.T) {
	_, err := client.New(client.Config{Roster: network.Roster, Policy: must(cosign.ParsePolicy([]byte("quorum w4\n"))), Servers: []string{"http://a.example"}})
	if err == nil || !strings.Contains(err.Error(), "line 1: roster 1 has no witness or country w4") {
		t.Errorf("got %v", err)
	}
}

// A threshold stamps old statements again, and vouches for them with a full certificate of an hour ago.
func TestAPolicyDatesNothingAfterTheCertificateThatVouchesForIt(t *testing.T) {
	for name, publish := range map[string]func(*testlog.Log){
		"a change":   func(log *testlog.Log) { log.Publish(moveExample) },
		"a handover": func(log *testlog.Log) { log.HandOver(network.Edited(2, func(int, *cosign.Witness) {})) },
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, func(t *testing.T) {
				log := logOf(1)
				publish(log)
				head := httptest.NewRecorder()
				testlog.Handler(log.Config()).ServeHTTP(head, httptest.NewRequest("GET", "/head", nil))
				log.Publish()
				log.Age = time.Hour
				log.Close(0, 4)
				server := tampering(log, func(path string, body []byte) []byte {
					if path == "/head" {
						return head.Body.Bytes()
					}
					return body
				})
				if e, err := under(demandW3, nil, server).Head(t.Context()); err == nil {
					t.Errorf("statement %d passes for a fresh head", e.Number)
				}
				if age := time.Since(must(under(demandW3, nil, server).FollowFrom(2).Next(t.Context())).Time()); age < time.Hour {
					t.Errorf("a follower takes it to be %v old", age)
				}
			})
		})
	}
}

// F3320: an outage leaves the last few statements without full certificates.
func TestALaterFirstCertificateVouchesInAnOutage(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log := logOf(1)
		log.Close(0, 4)
		f := under(demandW3, nil, testlog.Handler(log.Config())).FollowFrom(1)
		must(f.Next(t.Context()))
		log.Publish(moveExample)
		third := must(log.Ledger.Head().Next(nil, nil, nil))
		if err := log.Ledger.Publish([]*ledger.Tip{third}, network.CertifyBy(third.Checkpoint, time.Now().UnixMilli(), 0, 4)); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		if _, err := f.Next(ctx); err != nil {
			t.Errorf("statement 2 is held back, though w3 has signed statement 3: %v", err)
		}
	})
}

// F5321. An archive's /checkpoint has more signers than the certificate that comes with the statement.
func TestTheCheckpointMayVouchForItsOwnStatement(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log := logOf(1)
		honest := testlog.Handler(log.Config())
		fuller := network.CertifyBy(log.Ledger.Head().Checkpoint, time.Now().UnixMilli(), 0, 4)
		archive := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/checkpoint" {
				w.Write(fuller.Bytes())
			} else {
				honest.ServeHTTP(w, r)
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		if _, err := under(demandW3, nil, archive).FollowFrom(1).Next(ctx); err != nil {
			t.Errorf("statement 1 is held back, though w3 has signed it: %v", err)
		}
	})
}

// F5069: w3 has missed statement 2, and vouches for it by signing the next.
func TestAStatementThatALaterOneVouchesForHasAnExcerpt(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log := logOf(2)
		log.Close(0, 3)
		log.Publish()
		log.Close(1, 4)
		c := under(demandW3, nil, testlog.Handler(log.Config()))
		e := must(c.FollowFrom(2).Next(t.Context()))
		if _, own, err := c.Excerpt(t.Context(), e); err != nil || own.Number != 2 {
			t.Error(own, err)
		}
	})
}
