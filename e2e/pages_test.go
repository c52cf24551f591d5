package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// An earlier commit has written a snapshot of 36 MB whole.
func TestALargeSnapshotMovesToTheDiskAndOutlastsDamage(t *testing.T) {
	fromVersions5And6(t, func(t *testing.T, earlierCommit string) {
		witnesses := []string{"ann", "bob", "cat"}
		n := setUpEarlier(t, earlierCommit, "a", 3, witnesses...)
		submit := func(args ...string) {
			n.halden(append([]string{"submit", n.server(), "--token-file", "token", "--force", "--timeout", "5m"}, args...)...)
		}
		awaitName := func(host, name, want string) {
			n.await(want, "lookup", name, "--roster", "roster", "--server", n.hosts[host].url())
		}
		var large strings.Builder
		for i := range 9000 {
			fmt.Fprintf(&large, "add n%d.large. 60 TXT%s\n", i, strings.Repeat(fmt.Sprintf(" %0249d", i), 16))
		}
		submit("--file", write(t, n.path("large"), large.String()))
		for _, name := range n.all() {
			eventually(t, func() error {
				if state, err := os.Stat(n.hosts[name].path("data/ledger.state")); err != nil || state.Size() < 36e6 {
					return fmt.Errorf("%s has not saved the snapshot", name)
				}
				return nil
			})
		}
		n.stop(n.all()...)

		n.program = ""
		n.declareNewest(witnesses...)
		for _, name := range n.all() {
			n.start(name)
		}
		submit("add upgraded. TXT yes")
		for _, name := range n.all() {
			n.awaitFiles(name, "data/ledger.pages.*", true)
			awaitName(name, "n8999.large.", "0008999")
		}

		t.Log("ann's disk rots, and she finds out when a reader asks for the zone")
		ann := n.hosts["ann"]
		eventually(t, func() error {
			if must(os.Stat(ann.path("data/ledger.state"))).Size() > 1e6 {
				return fmt.Errorf("the state still holds the snapshot")
			}
			return nil
		})
		f := must(os.OpenFile(must(filepath.Glob(ann.path("data/ledger.pages.*")))[0], os.O_WRONLY, 0))
		must(f.WriteAt([]byte("rot"), 1e6))
		n.check(f.Close())
		awaitText(t, "the disk has lost some of the snapshot", func() string {
			fetch(fmt.Sprint(ann.url(), "/snapshot/", n.head()))
			return ann.log()
		})
		ann.stop(syscall.SIGTERM)
		n.start("ann")
		submit("add mended. TXT yes") // which takes her signature
		awaitName("ann", "mended.", "yes")
		export := func(host *host) string {
			_, records, _ := strings.Cut(n.halden("export", "--roster", "roster", "--server", host.url()), "\n") // the first line has a date
			return records
		}
		if got, want := export(ann), export(n.hosts["a"]); got != want || len(got) < 36e6 {
			t.Errorf("her zone has %d bytes, and the authority's %d", len(got), len(want))
		}
	})
}
