package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

func TestUnboundStopsAndResumesWithOneWitness(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "dig", "nginx")
	t.Parallel()
	n, unbound, health := startNetwork(t), testport.Free(), testport.Free()
	ours := must(config.ReadRoster(n.roster())).Witnesses[3].Name
	policy := write(t, filepath.Join(t.TempDir(), "policy"), "begin\nquorum "+ours+"\nend\n")
	cache := startNginx(t, n.urls("authority"))
	s := n.startResolver(testport.Free(), []string{cache}, "--notify", unbound, "--policy", policy, "--http", health)
	startUnbound(t, unbound, s.address, "")
	setAnswer(n, "before")
	awaitText(t, "before", ask(unbound))

	n.replace(witness3)
	setAnswer(n, "unwitnessed")
	n.awaitAtEachReplica("*.halden.", "unwitnessed")
	missing := "line 2 asks for " + ours + ", which is absent"
	out, err := onceCurrent(func() (string, error) {
		return output("halden", "lookup", "*.halden.", "--roster", n.roster(), "--server", cache, "--policy", policy)
	})
	if err == nil || !strings.Contains(out, missing) {
		t.Errorf("a lookup under the policy: %v\n%s", err, out)
	}
	awaitText(t, missing, s.log)
	awaitText(t, "halden_resolver_policy_unmet 1", func() string { return fetch("http://" + health + "/metrics") })
	if answer := ask(unbound)(); !strings.Contains(answer, "before") {
		t.Fatalf("Unbound did not stay where it was:\n%s", answer)
	}

	n.restart(witness3, "halden")
	awaitText(t, "unwitnessed", ask(unbound))
	setAnswer(n, "after")
	awaitText(t, "after", ask(unbound))
}

func TestEveryReplicaServesFullCertificates(t *testing.T) {
	need(t)
	t.Parallel()
	n := startNetwork(t)
	roster, dir := must(config.ReadRoster(n.roster())), t.TempDir()
	everyone := write(t, filepath.Join(dir, "policy"), "begin\nsigners 4\nend\n")
	reading := []string{"--roster", n.roster(), "--policy", everyone}
	var number uint64
	var file string
	eventually(t, func() error {
		file = fetch(n.nodes[replica0].URL + "/full/checkpoint")
		if out, err := output(append([]string{"halden", "verify", write(t, filepath.Join(dir, "full"), file)}, reading...)...); err != nil {
			return fmt.Errorf("%v: %s", err, out)
		}
		number = must(roster.OpenCertificate([]byte(file))).Number
		return nil
	})
	path := fmt.Sprint("/full/certificate/", number)
	for _, url := range n.urls("authority") {
		awaitText(t, file, func() string { return fetch(url + path) })
		awaitText(t, roster.Witnesses[3].Name, func() string { out, _ := output("halden", "status", "--shares", "--server", url); return out })
	}
	for url, want := range map[string]string{
		n.nodes[replica1].URL + path:                       "200 public, max-age=31536000, immutable",
		n.nodes[replica1].URL + "/full/checkpoint":         "200 public, max-age=1",
		n.nodes[replica1].URL + "/full/certificate/999999": "404 no-store",
		n.nodes[witness0].URL + path:                       "404 no-store",
	} {
		var response *http.Response
		eventually(t, func() error {
			response = must(http.Get(url))
			defer response.Body.Close()
			if said := string(must(io.ReadAll(response.Body))); strings.Contains(said, "this node is catching up") {
				return fmt.Errorf("%s: %s", url, said)
			}
			return nil
		})
		if got := fmt.Sprint(response.StatusCode, " ", response.Header.Get("Cache-Control")); got != want {
			t.Errorf("%s: got %s, want %s", url, got, want)
		}
	}

	// A witness, which has none, is passed over.
	reading = append(reading, "--server", n.nodes[witness0].URL+","+n.nodes[replica2].URL)
	for command, want := range map[string]string{"lookup": "signed by 4 of 4", "monitor": "watching halden."} {
		awaitText(t, want, func() string {
			out, _ := output(append([]string{"halden", command, "halden.", "--state", t.TempDir()}, reading...)...)
			return out
		})
	}

	n.replace(replica1, "halden")
	awaitText(t, file, func() string { return fetch(n.nodes[replica1].URL + path) })
}

func TestPoliciesAcrossAHandover(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 3, "ann", "bob", "cat", "dan")
	n.awaitSigning("ann", "bob", "cat", "dan")
	follow := func(policy string) *process {
		p := start(t, "halden", "follow", "--roster", n.path("roster"), n.server(), "--policy", write(t, filepath.Join(t.TempDir(), "policy"), "begin\n"+policy+"\nend\n"))
		awaitText(t, " signers ", p.log)
		return p
	}
	ann, dan := follow("quorum ann"), follow("quorum dan")

	// Ann approves her own new key, and dan is replaced.
	lines := []string{n.save("ann.line", "keygen", "next", n.as("ann")), n.keygen("eve")}
	n.restart("ann")
	n.copy(n.path("roster"), n.hosts["eve"].dir)
	n.start("eve")
	n.handOver([]string{"ann", "bob", "cat"}, append(lines, "--remove", "dan")...)
	n.awaitSigning("ann", "eve")
	awaitText(t, fmt.Sprintf("statement %d ", n.head()+1), ann.log)
	awaitText(t, "roster 2 cannot meet the policy", dan.log)
}

// All who wait for a full certificate ask for the same URL, so a cache asks only once.
// A replica answers 404 to each that asks too early, so the round must be on time.
// Run it with -benchtime 1x.
func BenchmarkFullCertificatesBehindNginx(b *testing.B) {
	const readers, allowed = 300, 5
	need(b, "nginx")
	n := startNetwork(b)
	origins, arrived := startCounter(b, n.urls("authority"))
	cache := startNginx(b, origins)
	// With a witness away, a round stays open for its whole second, and the readers must wait.
	n.replace(witness3)
	number := must(cosign.PeekCheckpoint([]byte(fetch(cache+"/checkpoint")))).Number + 2
	path := fmt.Sprint("/full/certificate/", number)
	awaitText(b, "halden-excerpt", func() string { return fetch(fmt.Sprint(cache, "/entry/", number)) })
	var crowd sync.WaitGroup
	for range readers {
		crowd.Go(func() {
			// A replica may not have heard of the statement yet.
			for deadline := time.Now().Add(waitLimit); !strings.Contains(fetch(cache+path), "/witnesses "); time.Sleep(time.Second) {
				if time.Now().After(deadline) {
					b.Error("a reader got no full certificate")
					return
				}
			}
		})
	}
	crowd.Wait()
	if got := len(slices.DeleteFunc(arrived(), func(p string) bool { return p != path })); got == 0 || got > allowed {
		b.Errorf("%d of %d requests reached a replica", got, readers)
	}
}

// The only replica loses its disk, and an archive has the full certificates.
func TestALeaderRefillsItsFullCertificatesFromAnArchive(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n, archive := layOut(t, "", "a", 2, "ann", "bob", "cat"), testport.Free()
	replica := n.hosts["a"]
	write(t, replica.config(), fmt.Sprintf("keep.archive = \"http://%s\"\n", archive)+adapt(t, replica.config()))
	for _, name := range n.all() {
		n.start(name)
	}
	n.awaitSigning("ann", "bob", "cat")
	start(t, "halden", "archive", "--roster", n.path("roster"), "--data", t.TempDir(), "--http", archive, n.server())
	roster := must(config.ReadRoster(n.path("roster")))
	var path, want string
	eventually(t, func() error { // cat is late for a first certificate, so that cannot pass for the full one
		n.hosts["cat"].cmd.Process.Signal(syscall.SIGSTOP)
		number := n.head() + 1
		path = fmt.Sprint("/certificate/", number)
		awaitText(t, fmt.Sprintf("number %d\n", number), func() string { return fetch(fmt.Sprint(replica.url(), "/entry/", number)) })
		n.hosts["cat"].cmd.Process.Signal(syscall.SIGCONT)
		eventually(t, func() error {
			want = fetch("http://" + archive + "/full" + path)
			_, err := roster.OpenCertificate([]byte(want))
			return err
		})
		if want == fetch(replica.url()+path) {
			return fmt.Errorf("statement %d has no better certificate than its first", number)
		}
		return nil
	})

	n.stop("a")
	n.check(os.RemoveAll(replica.path("data")))
	n.start("a")
	awaitText(t, want, func() string { return fetch(replica.url() + "/full" + path) })
}
