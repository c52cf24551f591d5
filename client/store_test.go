package client_test

import (
	"cmp"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// Two commands that run at once with one --state, such as "halden follow" and "halden lookup".
// Refusing to open the folder a second time would be right too.
func TestBugASecondProcessTurnsTheMarkBack(t *testing.T) {
	lagging, current := logOf(5), logOf(9)
	current.Publish("remove example.")
	state := client.Folder(t.TempDir())
	open := func(server string) (*client.Client, error) {
		return client.New(client.Config{Roster: network.Roster, Servers: []string{server}, Store: state, Hedge: 20 * time.Millisecond})
	}
	slow := must(open(lagging.Serve(t)))
	quick, err := open(current.Serve(t))
	if err != nil {
		return
	}
	seen := must(quick.Lookup(t.Context(), example))
	if _, err := must(open(lagging.Serve(t))).Lookup(t.Context(), example); !errors.Is(err, client.ErrBehind) {
		t.Fatalf("control: the stored mark does not refuse the lagging server: %v", err)
	}

	slow.Head(t.Context())
	later := must(open(lagging.Serve(t)))
	if answer, err := later.Lookup(t.Context(), example); err == nil {
		t.Errorf("statement %d had shown the name to be gone; a later run with the same folder takes statement %d, and gives %q", seen.Head.Number, answer.Head.Number, answer)
	}
}

// docs/policies.md: "Check the new roster yourself, and make it the client's --roster."
func TestBugPinningTheNextRosterCostsTheMark(t *testing.T) {
	log, state := logOf(3), client.Folder(t.TempDir())
	must(newClient(state, log.Serve(t)).Head(t.Context()))
	log.HandOver(second)
	log.Grow(6)
	c, err := client.New(client.Config{Roster: second.Roster, Servers: []string{log.Serve(t)}, Store: state})
	if err != nil {
		t.Fatalf("the client does not start with the roster that its log was handed to: %v", err)
	}
	if head := must(c.Head(t.Context())); head.Number != 6 {
		t.Errorf("the head is %d", head.Number)
	}
}

// Each client has a server that is stuck at another number, and they all start at once.
func TestTheStoredMarkIsTheHighestOfAllClients(t *testing.T) {
	state := client.Folder(t.TempDir())
	var clients []*client.Client
	for n := range uint64(8) {
		clients = append(clients, newClient(state, logOf(8-n).Serve(t)))
	}
	var all sync.WaitGroup
	for _, c := range clients {
		all.Go(func() { c.Head(t.Context()) })
	}
	all.Wait()
	if mark := newClient(state, "http://unused").Mark(); mark.Number != 8 {
		t.Errorf("the mark is at %d", mark.Number)
	}
	if head, err := clients[7].Head(t.Context()); !errors.Is(err, client.ErrBehind) {
		t.Errorf("a client that was running all along got %v, %v", head, err)
	}
}

// A follower accepts no head, so it meets the other's mark only as it is about to store its own.
func TestAFollowerDoesNotTurnTheStoredMarkBack(t *testing.T) {
	log, state := logOf(9), client.Folder(t.TempDir())
	follower := newClient(state, logOf(5).Serve(t)).FollowFrom(1)
	follower.Patience = time.Nanosecond
	must(newClient(state, log.Serve(t)).Head(t.Context()))
	follower.Next(t.Context())
	if mark := newClient(state, "http://unused").Mark(); mark.Number != 9 {
		t.Errorf("the mark is at %d", mark.Number)
	}
}

func TestAPinnedRosterKeepsTheMarkAndAFollowersPlace(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log, fork, state := logOf(3), logOf(2), client.Folder(t.TempDir())
		fork.Publish(moveExample)
		open := func(roster *cosign.Roster, h http.Handler) *client.Client {
			return must(client.New(client.Config{Roster: roster, Servers: []string{"http://a"}, Store: state, HTTP: &http.Client{Transport: direct{h}}}))
		}
		honest := testlog.Handler(log.Config())
		place := must(open(network.Roster, honest).Head(t.Context())).Checkpoint
		for _, l := range []*testlog.Log{log, fork} {
			l.Grow(5)
			l.HandOver(second)
			l.Grow(9)
		}
		if _, err := open(second.Roster, testlog.Handler(fork.Config())).Head(t.Context()); err == nil {
			t.Error("it took a log that does not extend its mark")
		}
		expect(t, open(second.Roster, honest).Follow(place), log, 4, 9)

		mixed := http.NewServeMux()
		mixed.Handle("/", honest)
		for _, path := range []string{"/entry/", "/entries/"} {
			mixed.Handle(path, testlog.Handler(fork.Config()))
		}
		expectNothing(t, open(second.Roster, mixed).FollowFrom(3))
	})
}

// A client without a policy follows a handover, and one with a policy shares its folder.
func TestAStoredHandoverDoesNotGetAroundAPolicy(t *testing.T) {
	swapped := network.Edited(2, func(_ int, w *cosign.Witness) { w.Name = strings.NewReplacer("w0", "w3", "w3", "w0").Replace(w.Name) })
	for name, c := range map[string]struct {
		policy string
		next   *testnet.Network
		good   bool
	}{
		"control: w3 stays":       {demandW3, network.Edited(2, func(int, *cosign.Witness) {}), true},
		"w0 takes the name of w3": {demandW3, swapped, false},
		"new keys, in secret":     {"signers 4", testnet.Generation(2, 4, 3), false},
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, func(t *testing.T) {
				log, state := logOf(1), client.Folder(t.TempDir())
				log.Close(0, 4)
				server := testlog.Handler(log.Config())
				running := under(c.policy, state, server)
				must(running.Head(t.Context()))
				log.HandOver(c.next)
				log.Publish(moveExample)
				log.Close(0, 4)
				plain := client.Config{Roster: network.Roster, Servers: []string{"http://a"}, Store: state, HTTP: &http.Client{Transport: direct{server}}}
				must(must(client.New(plain)).Head(t.Context()))

				for which, reader := range map[string]*client.Client{"running": running, "new": under(c.policy, state, server)} {
					if answer, err := reader.Lookup(t.Context(), example); (err == nil) != c.good {
						t.Errorf("a %s client got %v, %v", which, answer, err)
					}
				}
			})
		})
	}
}

// w0 to w2 hand over to keys of their own, which is enough for a lax policy.
func TestAHandoverCountsOnlyForThePoliciesThatJudgedIt(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log, state := logOf(1), client.Folder(t.TempDir())
		log.HandOver(testnet.Generation(2, 4, 3))
		log.Publish(moveExample)
		log.Close(0, 4)
		server := testlog.Handler(log.Config())
		must(under("signers 3", state, server).Head(t.Context()))

		if answer, err := under("signers 4", state, server).Lookup(t.Context(), example); !errors.Is(err, cosign.ErrPolicy) {
			t.Errorf("a stricter policy got %v, %v", answer, err)
		}
		must(under("countries 1", state, server).Head(t.Context()))
		for _, policy := range []string{"\nsigners  3 # as before", "countries 1"} {
			if under(policy, state, server).Roster().Generation != 2 {
				t.Errorf("%q has lost the handover that it had judged", policy)
			}
		}
	})
}

// The policy names a witness that came with roster 2, and roster 3 gives that name to another key.
func TestAPolicyForALaterRosterJudgesTheHandoversAfterThat(t *testing.T) {
	virtually(t, func(t *testing.T) {
		named := func(generation uint64, ours int) *testnet.Network {
			return network.Edited(generation, func(i int, w *cosign.Witness) { w.Name = cmp.Or(map[int]string{ours: "ours"}[i], w.Name) })
		}
		log, state := logOf(1), client.Folder(t.TempDir())
		server := testlog.Handler(log.Config())
		plain := must(client.New(client.Config{Roster: network.Roster, Servers: []string{"http://a"}, Store: state, HTTP: &http.Client{Transport: direct{server}}}))
		for _, c := range []struct {
			next *testnet.Network
			good bool
		}{{named(2, 3), true}, {named(3, 0), false}} {
			log.HandOver(c.next)
			log.Publish()
			log.Close(0, 4)
			must(plain.Head(t.Context()))
			if _, err := under("quorum ours", state, server).Head(t.Context()); (err == nil) != c.good {
				t.Errorf("under roster %d: %v", c.next.Roster.Generation, err)
			}
		}
	})
}

// Thieves have all the keys of roster 1, and go on from the stored mark as if it had never retired.
func TestAHandoverThatAPolicyHasYetToJudgeRetiresTheOldRoster(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log, state := logOf(1), client.Folder(t.TempDir())
		handover := log.HandOver(second)
		config := client.Config{Roster: network.Roster, Servers: []string{"http://a"}, Store: state, HTTP: &http.Client{Transport: direct{testlog.Handler(log.Config())}}}
		must(must(client.New(config)).Head(t.Context()))

		if head, err := under("signers 4", state, thievesAfter(log, handover, network)).Head(t.Context()); err == nil {
			t.Errorf("it took statement %d from the retired roster", head.Number)
		}
	})
}

// thievesAfter serves log, but for a head that follows a handover and is signed by all of the roster that it retired.
func thievesAfter(log *testlog.Log, handover *ledger.Tip, retired *testnet.Network) http.Handler {
	changes := testlog.Changes(moveExample)
	statement := (&cosign.Statement{
		Origin: handover.Origin, Number: handover.Number + 1, History: handover.Root, Roster: retired.Roster.ID(),
		Snapshot: must(handover.Snapshot.Apply(changes)).Root(), Changes: cosign.DigestOf(changes),
	}).Bytes()
	at := cosign.Checkpoint{Origin: handover.Origin, Number: handover.Number + 1, Root: handover.Frontier.Append(cosign.LeafHash(statement)).Root()}
	return tampering(log, func(path string, body []byte) []byte {
		if path != "/head" {
			return body
		}
		x := must(cosign.ParseExcerpt(body))
		x.Before, x.Entries[0].Statement, x.Certificate = handover.Frontier, statement, retired.CertifyBy(at, time.Now().UnixMilli(), 0, 4).Bytes()
		return x.Bytes()
	})
}

// The same, where the handover is stored while the client runs, or is the second that it has to judge.
func TestEveryStoredHandoverRetiresItsRoster(t *testing.T) {
	for _, running := range []bool{true, false} {
		virtually(t, func(t *testing.T) {
			log, state, middle := logOf(1), client.Folder(t.TempDir()), network.Edited(2, func(int, *cosign.Witness) {})
			log.HandOver(middle)
			log.Publish()
			log.Close(0, 4)
			server := new(switchable)
			server.show(log)
			reader := under("signers 4", state, server)
			if running {
				must(reader.Head(t.Context()))
			}
			handover := log.HandOver(third)
			config := client.Config{Roster: network.Roster, Servers: []string{"http://a"}, Store: state, HTTP: &http.Client{Transport: direct{server}}}
			must(must(client.New(config)).Head(t.Context()))

			if server.handler.Store(new(thievesAfter(log, handover, middle))); !running {
				reader = under("signers 4", state, server)
			}
			if head, err := reader.Head(t.Context()); err == nil {
				t.Errorf("running %v: it took statement %d from the retired roster", running, head.Number)
			}
		})
	}
}

// Releases of version 5 wrote no judged-G, so nothing says whether their client had a policy.
func TestAHandoverStoredByAnEarlierReleaseDoesNotGetAroundAPolicy(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log, state := logOf(1), t.TempDir()
		log.HandOver(testnet.Generation(2, 4, 3))
		log.Publish(moveExample)
		log.Close(0, 4)
		server := testlog.Handler(log.Config())
		must(under("signers 3", client.Folder(state), server).Head(t.Context()))
		must(0, os.Remove(filepath.Join(state, "judged-2")))
		if answer, err := under("signers 4", client.Folder(state), server).Lookup(t.Context(), example); err == nil {
			t.Errorf("got %v", answer)
		}
	})
}

// The client keeps its mark, and goes on if the policy is met, or else says what to do.
func TestAHandoverStoredByAnEarlierReleaseIsJudgedAgain(t *testing.T) {
	for next, good := range map[*testnet.Network]bool{network.Edited(2, func(int, *cosign.Witness) {}): true, testnet.Generation(2, 4, 3): false} {
		virtually(t, func(t *testing.T) {
			log, state := logOf(1), t.TempDir()
			log.HandOver(next)
			log.Publish()
			server := testlog.Handler(log.Config())
			must(under("signers 3", client.Folder(state), server).Head(t.Context()))
			must(0, os.Remove(filepath.Join(state, "judged-2")))
			log.Publish()
			log.Close(0, 4)

			reader := under("signers 4", client.Folder(state), server)
			if mark := reader.Mark(); mark.Number != 3 {
				t.Errorf("the mark is at %d", mark.Number)
			}
			if _, err := reader.Head(t.Context()); good != (err == nil) || !good && !strings.Contains(err.Error(), "pin the new roster") {
				t.Errorf("the keys stay: %v; got %v", good, err)
			}
		})
	}
}

func TestAStoreIsSharedWithAClientThatHasPinnedTheNextRoster(t *testing.T) {
	virtually(t, func(t *testing.T) {
		log, state := logOf(3), client.Folder(t.TempDir())
		open := func(roster *cosign.Roster) *client.Client {
			return must(client.New(client.Config{Roster: roster, Servers: []string{"http://a"}, Store: state, HTTP: &http.Client{Transport: direct{testlog.Handler(log.Config())}}}))
		}
		place := must(open(network.Roster).Head(t.Context())).Checkpoint
		log.Grow(5)
		log.HandOver(second)
		log.Grow(9)
		must(open(second.Roster).Head(t.Context()))
		expect(t, open(network.Roster).Follow(place), log, 4, 9)
		log.HandOver(third)
		log.Grow(12)
		must(open(third.Roster).Head(t.Context()))
		if head := must(open(network.Roster).Head(t.Context())); head.Number != 12 {
			t.Errorf("the head is %d", head.Number)
		}
	})
}
