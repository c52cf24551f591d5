package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// In these tests an earlier commit's programs write their folders and are killed, and this
// tree's go on from there.
var earlierBuilds = map[string]func() (string, error){
	"8b69e1c": buildOf("8b69e1c"), "a1858023": buildOf("a1858023"), "2b0540e1": buildOf("2b0540e1"), lastRelease: buildOf(lastRelease), release080: buildOf(release080),
}

// lastRelease is the oldest commit that can share a network with this tree.
const lastRelease = "cb358474"

// release080 speaks version 8.
const release080 = "38943846"

func buildOf(commit string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		return output("bash", "-eo", "pipefail", "-c", `mkdir $0/$1; git -C .. archive $1 | tar -x -C $0/$1
			go -C $0/$1 build -trimpath -buildvcs=false -o ../halden-$1 ./cmd/halden`, scratch, commit)
	})
}

// fromVersions5And6 is for what those do otherwise than later ones, such as not to notice a restore.
func fromVersions5And6(t *testing.T, test func(t *testing.T, earlierCommit string)) {
	t.Parallel()
	for _, commit := range []string{"8b69e1c", "a1858023"} {
		t.Run(commit, func(t *testing.T) { test(t, commit) })
	}
}

func setUpEarlier(t *testing.T, earlierCommit, replicas string, threshold int, witnesses ...string) *byHand {
	return setUpWith(t, buildEarlier(t, earlierCommit), replicas, threshold, witnesses...)
}

// buildEarlier returns the path of that commit's program.
func buildEarlier(t *testing.T, earlierCommit string) string {
	if prereq.Long(t); testing.Short() {
		t.Skip("it builds an earlier commit")
	}
	need(t, "git", "dig")
	t.Parallel()
	if exec.Command("git", "cat-file", "-e", earlierCommit).Run() != nil {
		prereq.Missing(t, "this checkout lacks the commit %s", earlierCommit)
	}
	if out, err := earlierBuilds[earlierCommit](); err != nil {
		t.Fatalf("building %s: %v\n%s", earlierCommit, err, out)
	}
	return filepath.Join(scratch, "halden-"+earlierCommit)
}

func (n *byHand) kill(names ...string) {
	for _, name := range names {
		n.hosts[name].stop(syscall.SIGKILL)
	}
}

// leaveWaiting sends edits as "halden submit" would, and returns once the replicas have taken them.
func (n *byHand) leaveWaiting(token, key, edits string) {
	eventually(n.t, func() error {
		r := must(http.NewRequest("POST", n.servers[0]+"/changes", strings.NewReader(edits+"advance .\n")))
		r.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(must(os.ReadFile(n.path(token))))))
		r.Header.Set("Idempotency-Key", key)
		r.Header.Set("Prefer", "respond-async")
		answer, err := http.DefaultClient.Do(r)
		if err != nil {
			return err
		}
		if answer.Body.Close(); answer.StatusCode != http.StatusAccepted {
			return fmt.Errorf("the change %s got %s", key, answer.Status)
		}
		return nil
	})
}

func (n *byHand) head() (number uint64) {
	eventually(n.t, func() error {
		e, err := n.client().Head(n.t.Context())
		if err == nil {
			number = e.Number
		}
		return err
	})
	return number
}

// awaitLog returns the log up to a number, with its changes, as one node has it.
func (n *byHand) awaitLog(name string, to uint64) (log string) {
	n.t.Helper()
	eventually(n.t, func() (err error) {
		log, _, err = n.try("follow", "--roster", "roster", "--server", n.hosts[name].url(), "--changes", "--from", "1", "--count", fmt.Sprint(to))
		return err
	})
	return log
}

// awaitFiles waits until there are some files that match a pattern in a node's folder, or none.
func (n *byHand) awaitFiles(name, pattern string, some bool) {
	n.t.Helper()
	eventually(n.t, func() error {
		if files := must(filepath.Glob(n.hosts[name].path(pattern))); len(files) > 0 != some {
			return fmt.Errorf("of %s, %s has %q", pattern, name, files)
		}
		return nil
	})
}

// pruneAnn runs a quick log until ann has deleted her oldest statements.
func (n *byHand) pruneAnn(replicas, witnesses []string) {
	n.stop(append(replicas, "ann")...)
	settings := map[string]string{}
	for _, name := range replicas {
		settings[name] = adapt(n.t, n.hosts[name].config())
		write(n.t, n.hosts[name].config(), "interval = \"10ms\"\n"+settings[name])
		n.start(name)
	}
	write(n.t, n.hosts["ann"].config(), adapt(n.t, n.hosts["ann"].config())+"[keep]\ngb = 0.0001\narchive = \"http://127.0.0.1:1\"\n")
	n.start("ann")
	for n.awaitSigning("ann"); n.head() < 600; {
		n.awaitSigning("ann")
	}
	n.awaitFiles("ann", "data/ledger.history.0", false)
	n.stop(replicas...)
	for _, name := range replicas {
		write(n.t, n.hosts[name].config(), settings[name])
		n.start(name)
	}
	n.awaitSigning(witnesses...)
}

func TestTheFoldersOfAnEarlierCommitOpenWithNothingLost(t *testing.T) {
	t.Parallel()
	for commit := range earlierBuilds {
		t.Run(commit, func(t *testing.T) { openEarlierFolders(t, commit) })
	}
}

func openEarlierFolders(t *testing.T, earlierCommit string) {
	replicas, witnesses := []string{"a", "b", "c"}, []string{"ann", "bob", "cat", "dan"}
	n := setUpEarlier(t, earlierCommit, "abcd", 3, witnesses...)
	submit := func(token, key string, args ...string) string {
		return n.halden(append([]string{"submit", n.server(), "--token-file", token, "--key", key}, args...)...)
	}

	t.Log("a replica is removed, tokens are given and revoked, and the roster is handed over")
	eventually(t, func() error {
		_, said, err := n.try("replica", "remove", n.hosts["d"].address, n.server())
		if err != nil && !strings.Contains(said, "is not a replica") {
			return fmt.Errorf("%w: %s", err, said)
		}
		return nil
	})
	n.servers = n.servers[:3]
	n.awaitSigning("ann")
	n.kill("d")
	n.halden("token", "add", "kept", "--only", "kept.", n.server())
	n.halden("token", "add", "revoked", n.server())
	n.copy(n.path("revoked.token"), n.path("stolen.token"))
	n.halden("token", "revoke", "revoked", n.server())
	n.handOver(witnesses[:3], "--threshold", "3")
	receipt := submit("kept.token", "published", "--wait", "add kept. TXT published")

	if earlierCommit != lastRelease && earlierCommit != release080 { // which keeps ten minutes, whatever the limit
		t.Log("ann prunes")
		n.pruneAnn(replicas, witnesses)
	}

	t.Log("a roster is proposed, and clients remember where they are")
	proposed := n.propose("--threshold", "3")
	n.approve(proposed, "ann", "bob")
	monitor := []string{"monitor", "kept.", "--roster", "roster", "--state", "monitor", "--max-age", "1h", n.server()}
	follow := []string{"follow", "--roster", "roster", "--state", "follower", "--count", "1", "--json", n.server()}
	n.halden(monitor...)
	var followed uint64
	must(fmt.Sscanf(n.halden(follow...), `{"number":%d`, &followed))
	address := testport.Free()
	resolve := []string{"resolver", "--roster", n.path("roster"), "--data", n.path("resolver"), "--listen", address, n.server()}
	resolver := start(t, append([]string{n.program}, resolve...)...)
	awaitText(t, "published", func() string { return dig(address, ".", "AXFR") })
	resolver.stop(syscall.SIGTERM)
	published := n.head()
	lastPath := fmt.Sprint("/statement/", published)
	n.awaitSigning(witnesses...)
	n.awaitLog("a", published)
	last := fetch(n.hosts["a"].url() + lastPath)

	var large strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&large, "add n%d.large. TXT %0100d\n", i, i)
	}
	write(t, n.path("large"), large.String())
	if earlierCommit == release080 { // which stores no change that waits
		submit("kept.token", "small", "add kept. TXT small")
		submit("token", "large", "--file", "large")
	}

	t.Log("cat loses its disk and dan is away, so changes have to wait")
	n.kill("cat", "dan")
	n.check(os.RemoveAll(n.hosts["cat"].path("data")))
	n.start("cat")
	n.awaitObstacle("cat", "sitting_out")
	if earlierCommit != release080 {
		n.leaveWaiting("kept.token", "small", "add kept. TXT small\n")
		n.leaveWaiting("token", "large", large.String())
	}
	before := map[string]node.WitnessStatus{}
	for _, name := range witnesses[:3] {
		before[name] = must(n.hosts[name].status())
	}
	heads := map[string]uint64{}
	for _, name := range replicas {
		heads[name] = n.hosts[name].replicaStatus().Head
	}
	n.kill(n.all()...)

	t.Log("this tree starts on those folders, each node alone at first")
	n.program = ""
	if earlierCommit != lastRelease && earlierCommit != release080 {
		n.declareNewest("ann", "bob", "dan")
	}
	n.refused("nothing to declare", "witness", "newest", n.as("cat"))
	for name, was := range before {
		n.start(name)
		eventually(t, func() error {
			s, err := n.hosts[name].status()
			if err == nil && (s.Disk.Oldest > was.Disk.Oldest || s.HighestSigned < was.HighestSigned || name != "cat" && s.Head < was.Head) {
				err = fmt.Errorf("%s had %+v, and now has %+v", name, was, s)
			}
			return err
		})
		n.kill(name)
	}
	for _, name := range replicas {
		n.start(name)
		awaitPort(t, n.hosts[name].http)
		eventually(t, func() error {
			if s := n.hosts[name].replicaStatus(); s.Head < heads[name] {
				return fmt.Errorf("%s was at %d, and now has %+v", name, heads[name], s)
			}
			return nil
		})
		n.kill(name)
	}
	for _, name := range append(replicas, "ann", "bob", "cat", "d") {
		n.start(name)
	}
	n.awaitObstacle("cat", "sitting_out")
	n.start("dan")
	n.awaitSigning("ann", "bob", "dan")
	n.await("small", "lookup", "kept.", "--roster", "roster", n.server())
	n.await("2999", "lookup", "n2999.large.", "--roster", "roster", n.server())

	if again := submit("kept.token", "published", "--wait", "add kept. TXT published"); again != receipt {
		t.Errorf("the receipt %q has become %q", receipt, again)
	}
	submit("kept.token", "small", "add kept. TXT small")
	submit("token", "large", "--file", "large")
	n.awaitSigning("ann")
	all := n.awaitLog("a", n.head())
	if small, large := strings.Count(all, `small`), strings.Count(all, "n2999.large."); small != 1 || large != 1 {
		t.Errorf("the changes that waited were published %d and %d times", small, large)
	}
	for _, name := range append(replicas, "bob") {
		n.awaitLog(name, published)
		if now := fetch(n.hosts[name].url() + lastPath); now != last {
			t.Errorf("%s has not gone on from\n%s\nbut from\n%s", name, last, now)
		}
	}
	n.await("published", "lookup", "kept.", "--roster", "roster", "--server", n.hosts["ann"].url()) // past the handover, below its floor
	n.takesNoOldSecretBack("stolen.token")
	n.refused("has been revoked", "submit", n.server(), "--token-file", "stolen.token", "add x. TXT x")
	n.refused("the token kept may not edit x.", "submit", n.server(), "--token-file", "kept.token", "add x. TXT x")
	n.await("approved by 2 operators", "roster", "proposal", n.server())
	if list := n.halden("replica", "list", n.server()); strings.Contains(list, n.hosts["d"].address) {
		t.Errorf("the removed replica is back:\n%s", list)
	}

	if next := n.halden(follow...); !strings.HasPrefix(next, fmt.Sprintf(`{"number":%d,`, followed+1)) {
		t.Errorf("after %d the follower prints %s", followed, next)
	}
	n.refused("small", monitor...)
	n.halden(monitor...)
	resolver = start(t, append([]string{"halden"}, resolve...)...)
	awaitText(t, "small", func() string { return dig(address, ".", "AXFR") })
	if strings.Contains(resolver.log(), "fetched a certified snapshot") {
		t.Error("the resolver has not gone on from its own snapshot")
	}

	n.approve(proposed, "dan")
	n.awaitHandover()
}

func TestWhatAnEarlierCommitKnewOfAForkIsKept(t *testing.T) {
	fromVersions5And6(t, keepAnEarlierFork)
}

func keepAnEarlierFork(t *testing.T, earlierCommit string) {
	n := setUpEarlier(t, earlierCommit, "a", 3, "ann", "bob", "cat", "dan")
	forkers := []string{"a", "ann", "bob", "cat"}
	n.stop(n.all()...)
	for name, h := range n.hosts {
		n.copy(h.path("data"), h.path("before"))
		n.start(name)
	}
	n.halden("submit", n.server(), "--token-file", "token", "--wait", "add fork. TXT first")
	n.awaitSigning("dan")
	lookup := []string{"lookup", "fork.", "--roster", "roster", "--state", "client", n.server()}
	monitor := []string{"monitor", "fork.", "--roster", "roster", "--state", "monitor", n.server()}
	n.halden(lookup...)
	n.halden(monitor...)
	address := testport.Free()
	resolve := []string{"resolver", "--roster", n.path("roster"), "--data", n.path("resolver"), "--listen", address, n.server()}
	resolver := start(t, append([]string{n.program}, resolve...)...)
	awaitText(t, "first", func() string { return dig(address, ".", "AXFR") })
	resolver.stop(syscall.SIGTERM)

	// All but dan go back, and sign a longer log.
	n.stop("a")
	seen := must(n.hosts["ann"].status()).HighestSigned + 2
	n.stop(n.all()...)
	for _, name := range forkers {
		h := n.hosts[name]
		n.check(os.RemoveAll(h.path("data")))
		n.check(os.Rename(h.path("before"), h.path("data")))
		n.start(name)
	}
	n.halden("submit", n.server(), "--token-file", "token", "--wait", "add fork. TXT second")
	for n.head() <= seen {
		n.awaitSigning("ann")
	}
	n.start("dan")
	var evidence []string
	eventually(t, func() error { // version 5 serves evidence before it has saved it
		evidence = strings.Split(fetch(n.hosts["dan"].url()+"/evidence"), "halden-evidence/")[1:]
		saved, _ := output("sh", "-c", `cat "$0"/data/evidence-*[0-9]`, n.hosts["dan"].dir)
		if len(evidence) == 0 || slices.ContainsFunc(evidence, func(piece string) bool { return !strings.Contains(saved, piece) }) {
			return fmt.Errorf("dan serves %q, and has saved %q", evidence, saved)
		}
		return nil
	})
	n.kill(n.all()...)

	n.program = ""
	n.start("dan")
	for _, piece := range evidence { // more may have come between them since
		awaitText(t, piece, func() string { return fetch(n.hosts["dan"].url() + "/evidence") })
	}
	n.kill("dan")
	for _, name := range forkers {
		if n.hosts[name].role == "witness" { // dan's evidence may have shown it that its disk is old, and a claim needs all three
			n.try("witness", "end-sit-out", "--accept-the-risk", n.as(name))
		}
		n.start(name)
	}
	n.await("kind two-certificates", lookup...)
	n.await("kind two-certificates", monitor...)
	resolver = start(t, append([]string{"halden"}, resolve...)...)
	awaitText(t, "forked", resolver.log)
}
