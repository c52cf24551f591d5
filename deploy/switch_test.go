package deploy

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testport"
)

// restartAs restarts nodes one by one, as a package does. Without a commit they run this tree.
func (n *byHand) restartAs(commit string, names ...string) {
	was := n.program
	n.use(commit)
	for _, name := range names {
		n.stop(name)
		n.start(name)
		awaitPort(n.t, n.hosts[name].http)
	}
	n.program = was
}

func (n *byHand) use(commit string) {
	if n.program = ""; commit != "" {
		if out, err := earlierBuilds[commit](); err != nil {
			n.t.Fatalf("building %s: %v\n%s", commit, err, out)
		}
		n.program = filepath.Join(scratch, "halden-"+commit)
	}
}

// keepSubmitting has four clients add names, each repeating a change until it is confirmed. stop returns all that were.
func (n *byHand) keepSubmitting(token string) (stop func() []string) {
	ctx, cancel := context.WithCancel(n.t.Context())
	program, server := cmp.Or(n.program, "halden"), n.server()
	var clients sync.WaitGroup
	var confirmed [4][]string
	for c := range confirmed {
		clients.Go(func() {
			for ctx.Err() == nil {
				name := fmt.Sprintf("c%d-%d.load.", c, len(confirmed[c]))
				submit := exec.CommandContext(ctx, program, "submit", server, "--token-file", n.path(token), "--key", name, "--wait", "add "+name+" TXT x")
				if submit.Run() == nil {
					confirmed[c] = append(confirmed[c], name)
				} else {
					select {
					case <-ctx.Done():
					case <-time.After(200 * time.Millisecond):
					}
				}
			}
		})
	}
	n.t.Cleanup(clients.Wait)
	return func() []string {
		cancel()
		clients.Wait()
		return slices.Concat(confirmed[:]...)
	}
}

// The operators do it in the worst order, while clients of the earlier release submit changes.
func TestTheSwitchFromVersion6LosesNothingAndWaitsForTheWitnesses(t *testing.T) {
	const old = "a1858023"
	n := setUpEarlier(t, old, "abc", 3, "ann", "bob", "cat", "dan")
	n.halden("token", "add", "load", "--only", "load.", n.server())
	n.halden("token", "add", "revoked", n.server())
	n.copy(n.path("revoked.token"), n.path("stolen.token"))
	proposed := n.propose("--threshold", "3")
	stop := n.keepSubmitting("load.token")
	doctor := func(replica, want string) {
		t.Helper()
		n.use("")
		n.await(want, "doctor", n.as(replica))
		n.use(old)
	}

	t.Log("two witnesses are upgraded, and then one replica, which disturbs nobody")
	for _, name := range []string{"ann", "bob"} {
		n.restartAs("", name)
		n.awaitSigning(name)
	}
	doctor("b", "must not switch to version 7 yet: 2 more witnesses")
	n.restartAs("", "a")
	doctor("a", "must not switch to version 7 yet: 2 more witnesses")
	n.awaitSigning("ann", "bob", "cat", "dan")

	t.Log("orders are given that its folder lacks")
	others := "--server=" + strings.Join(n.servers[1:], ",")
	order := func(args ...string) { // with a replica away, version 6 calls none safe
		t.Helper()
		if said, err := onceCurrent(func() (string, error) {
			_, said, err := n.try(append(args, others)...)
			return said, err
		}); err != nil && !strings.Contains(said, "it is in effect") {
			t.Fatalf("%v: %v\n%s", args, err, said)
		}
	}
	order("token", "revoke", "revoked")
	order("token", "add", "late")
	order("roster", "approve", proposed, n.as("ann"))
	order("roster", "approve", proposed, n.as("cat"))

	t.Log("the other replicas are upgraded too early as well, and can go back")
	n.restartAs("", "b", "c")
	for _, name := range []string{"a", "b", "c"} {
		doctor(name, `waits for 1 more witnesses that speak version 7: start or upgrade those that "halden status --releases" names`+"\n")
	}
	if list, _, _ := n.try("status", "--releases", "--server", n.servers[1]); !strings.Contains(list, "protocol 6: 2\n  cat\n  dan\n") {
		t.Errorf("the status does not name the witnesses:\n%s", list)
	}
	n.restartAs(old, "b", "c")
	n.awaitSigning("ann", "bob", "cat", "dan")
	order("token", "add", "later")

	t.Log("with a third witness they switch, one by one")
	n.restartAs("", "cat")
	n.awaitSigning("cat")
	n.restartAs("", "b")
	doctor("b", "start or upgrade "+n.hosts["c"].address)
	n.restartAs("", "c")
	n.use("")
	n.awaitSigning("ann", "bob", "cat", "dan")
	n.restartAs("", "dan")
	n.awaitSigning("dan")

	confirmed := stop()
	n.awaitSigning("ann")
	log := n.awaitLog("a", n.head())
	for _, name := range confirmed {
		if times := strings.Count(log, " "+name); times != 1 {
			t.Errorf("%s was confirmed, and is published %d times", name, times)
		}
	}
	if len(confirmed) == 0 {
		t.Error("no change was confirmed")
	}
	hasOrders := func() {
		t.Helper()
		n.refused("has been revoked", "submit", n.server(), "--token-file", "stolen.token", "add x. TXT x")
		n.refused("the token load may not edit x.", "submit", n.server(), "--token-file", "load.token", "add x. TXT x")
		for _, token := range []string{"late", "later"} {
			n.halden("submit", n.server(), "--token-file", token+".token", "--wait", "add "+token+". TXT x")
		}
		n.await("approved by 2 operators", "roster", "proposal", n.server())
		for _, address := range n.authorities {
			n.await(address, "replica", "list", n.server())
		}
	}
	hasOrders()

	t.Log("the witnesses now hold all of that")
	n.kill("a", "b", "c")
	for _, name := range []string{"a", "b", "c"} {
		n.check(os.RemoveAll(n.hosts[name].path("data")))
		n.start(name)
	}
	n.awaitSigning("ann")
	hasOrders()
	n.approve(proposed, "bob")
	n.awaitHandover()
}

// A backup of version 5 has the token bob. Under version 6 that is revoked, and the witnesses get the token alice and a second replica.
func TestAnImportThatIsAtOddsWithTheEscrowStopsAndAsks(t *testing.T) {
	t.Parallel()
	for answer, token := range map[string]string{"folder": "bob", "witnesses": "alice"} {
		t.Run(answer, func(t *testing.T) {
			n := setUpEarlier(t, "8b69e1c", "a", 2, "ann", "cat")
			a := n.hosts["a"]
			n.halden("token", "add", "bob", n.server())
			n.stop("a")
			n.copy(a.path("data"), a.path("backup"))
			n.use("a1858023")
			n.restartAs("a1858023", "ann", "cat", "a")
			n.awaitSigning("ann")
			n.halden("token", "revoke", "bob", n.server())
			n.halden("token", "add", "alice", n.server())
			second := testport.Free()
			n.halden("replica", "add", second, n.server())
			n.stop("a")
			n.check(os.RemoveAll(a.path("data")))
			n.check(os.Rename(a.path("backup"), a.path("data")))

			n.use("")
			n.restartAs("", "ann", "cat")
			signed := must(n.hosts["ann"].status()).HighestSigned
			n.start("a")
			n.await("only the folder has the token bob", "doctor", n.as("a"))
			n.await(second, "doctor", n.as("a"))
			if must(n.hosts["ann"].status()).HighestSigned > signed {
				t.Fatal("the log has gone on")
			}
			for _, flags := range [][]string{{"--orders", answer}, nil} {
				n.stop("a")
				n.start("a", flags...)
				n.awaitSigning("ann")
				n.hasOnlyToken(token)
				if list := n.halden("replica", "list", n.server()); strings.Contains(list, second) != (answer == "witnesses") {
					t.Errorf("the replicas are:\n%s", list)
				}
				n.halden("token", "add", fmt.Sprint("other", len(flags)), n.server()) // once that is safe, so are the rest
				a.stop(syscall.SIGKILL)
				n.check(os.RemoveAll(a.path("data")))
			}
		})
	}
}

func (n *byHand) hasOnlyToken(name string) {
	n.t.Helper()
	list := n.halden("token", "list", n.server())
	for _, token := range []string{"alice", "bob"} {
		if strings.Contains(list, token) != (token == name) {
			n.t.Errorf("there should be the token %q alone:\n%s", name, list)
		}
	}
}

// The replica is rolled back to version 5 with its folder, which is so known to be newer than the escrow.
func TestAnImportThatHasGoneOnFromTheEscrowAsksNothing(t *testing.T) {
	n := setUpEarlier(t, "a1858023", "a", 2, "ann", "cat")
	n.halden("token", "add", "alice", n.server())
	n.use("8b69e1c")
	n.restartAs("8b69e1c", "a")
	n.awaitSigning("ann")
	n.halden("token", "revoke", "alice", n.server())
	n.use("")
	n.stop("a")
	n.restartAs("", "ann", "cat", "a")
	n.awaitSigning("ann")
	n.hasOnlyToken("")
}
