package client_test

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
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
