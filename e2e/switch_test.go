package e2e

import (
	"cmp"
	"context"
	"crypto/sha256"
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

// upgradeWitnesses is for those of a commit before the last release, whose replicas have stopped.
func (n *byHand) upgradeWitnesses(names ...string) {
	for _, name := range names {
		n.stop(name)
		n.declareNewest(name)
		n.start(name)
		awaitPort(n.t, n.hosts[name].http)
	}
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

// Clients of the last release submit changes meanwhile.
func TestAnUpgradeNodeByNodeAndARollbackLoseNothing(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{lastRelease, release080} {
		t.Run(commit, func(t *testing.T) { upgradeAndRollBack(t, commit) })
	}
}

// F5340, F5341. The replicas must send nothing that those witnesses cannot read.
func TestUpgradedReplicasWorkWithWitnessesOfVersion8(t *testing.T) {
	n := setUpEarlier(t, release080, "a", 3, "ann", "bob", "cat", "dan")
	n.restartAs("", "a")
	n.use("")
	n.awaitVersion(8)
	n.halden("token", "add", "late", n.server())
	var batch strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&batch, "add name%d. NS ns.example.\nadd name%[1]d. DS 1 13 2 %x\n", i, sha256.Sum256(fmt.Append(nil, i)))
	}
	n.halden("submit", n.server(), "--token-file", "late.token", "--file", write(t, n.path("batch"), batch.String()))
	for _, name := range []string{"ann", "bob", "cat", "dan"} {
		if log := n.hosts[name].log(); strings.Contains(log, "malformed") {
			t.Errorf("%s says:\n%s", name, log)
		}
	}
}

func upgradeAndRollBack(t *testing.T, earlierCommit string) {
	n := setUpEarlier(t, earlierCommit, "abc", 3, "ann", "bob", "cat", "dan")
	n.halden("token", "add", "load", "--only", "load.", n.server())
	n.halden("token", "add", "revoked", n.server())
	n.copy(n.path("revoked.token"), n.path("stolen.token"))
	proposed := n.propose("--threshold", "3")
	stop := n.keepSubmitting("load.token")

	t.Log("two witnesses and two replicas are upgraded, and orders are given")
	n.restartAs("", "ann", "a", "bob", "b")
	n.awaitSigning("ann", "bob", "cat", "dan")
	n.halden("token", "revoke", "revoked", n.server())
	n.use("") // an upgraded replica takes no secret of the last release's making
	n.halden("token", "add", "late", n.server())
	n.use(earlierCommit)
	n.approve(proposed, "ann", "cat")

	t.Log("they are rolled back")
	n.restartAs(earlierCommit, "b", "bob", "a", "ann")
	n.awaitSigning("ann", "bob", "cat", "dan")
	n.halden("token", "add", "later", n.server())
	n.halden("submit", n.server(), "--token-file", "late.token", "add early. TXT x")

	t.Log("all are upgraded")
	n.restartAs("", "c", "cat", "b", "bob", "a", "ann")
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
			n.upgradeWitnesses("ann", "cat")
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
	n.upgradeWitnesses("ann", "cat")
	n.start("a")
	n.awaitSigning("ann")
	n.hasOnlyToken("")
}
