package e2e

import (
	"os"
	"testing"
)

// declareNewest does what the guide asks of each witness of a stopped network.
func (n *byHand) declareNewest(names ...string) {
	for _, name := range names {
		n.halden("witness", "newest", n.as(name))
	}
}

// F2479, F2847. The log needs all four: two that move, one whose inodes have changed, and one that is started before it is declared.
func TestWitnessesOfAnEarlierCommitSitOutUntilTheyAreDeclared(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"8b69e1c", "a1858023", "2b0540e1"} {
		t.Run(commit, func(t *testing.T) {
			witnesses := []string{"ann", "bob", "cat", "dan"}
			n := setUpEarlier(t, commit, "a", 4, witnesses...)
			n.halden("submit", n.server(), "--token-file", "token", "--wait", "add before. TXT upgrade")
			n.stop("a")
			signed := must(n.hosts["ann"].status()).HighestSigned
			n.stop(witnesses...)
			for _, name := range witnesses[:2] {
				n.halden("witness", "export", name+".record", n.as(name))
				n.check(os.RemoveAll(n.hosts[name].path("data")))
			}
			must(output("sh", "-ec", `cd "$0"; cp -al data links; chown -R "$(id -u)" data`, n.hosts["cat"].dir))

			n.program = ""
			for _, name := range witnesses[:2] {
				n.halden("witness", "import", name+".record", n.as(name))
			}
			n.declareNewest("ann", "cat")
			for _, name := range n.all() {
				n.start(name)
			}
			n.awaitObstacle("bob", "sitting_out")
			n.awaitObstacle("dan", "sitting_out")
			awaitText(t, "halden witness newest", n.hosts["dan"].log)
			if now := must(n.hosts["ann"].status()).HighestSigned; now < signed {
				t.Errorf("ann had signed %d, and now remembers %d", signed, now)
			}

			n.stop("bob", "dan")
			n.declareNewest("bob", "dan")
			n.refused("nothing to declare", "witness", "newest", n.as("dan"))
			n.start("bob")
			n.start("dan")
			n.awaitSigning(witnesses...)
			n.await("upgrade", "lookup", "before.", "--roster", "roster", "--server", n.hosts["ann"].url())
		})
	}
}

// F2846. Three witnesses of four are a threshold, and under seven in eight.
func TestKeysOfAnEarlierCommitBeginALogOnceTheyAreDeclared(t *testing.T) {
	n := layOut(t, buildEarlier(t, "2b0540e1"), "a", 3, "ann", "bob", "cat", "dan")
	n.program = ""
	n.declareNewest("ann", "bob", "cat")
	for _, name := range []string{"a", "ann", "bob", "cat"} {
		n.start(name)
	}
	n.awaitSigning("ann", "bob", "cat")
}
