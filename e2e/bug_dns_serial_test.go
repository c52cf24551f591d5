package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

// Version 5 is sent by hand, and Knot then has an older one that was never published. Neither may undo a change by hand.
func TestBugAVersionThatWasSentByHandIsPublishedAgain(t *testing.T) {
	prereq.Long(t)
	need(t, "knotd", "knotc")
	t.Parallel()
	n := startNetwork(t)
	replicas, reload, _ := zonesBugKnot(t, n, exampleWith(2, "first. TXT two"))
	first := func() string { return n.lookup("first.") }
	awaitText(t, "two", first)
	five := exampleWith(5, "first. TXT five")
	n.submit("--zone", write(t, filepath.Join(t.TempDir(), "root.zone"), five))
	reload(exampleWith(4, "first. TXT four"))
	awaitText(t, "serial 4 is not above 5", replicas[0].log)

	n.submit("--wait", "add hand. TXT made")
	reload(five)
	for i := range replicas {
		n.awaitLook(i, 5)
	}
	if got := first() + n.lookup("hand."); !strings.Contains(got, "five") || !strings.Contains(got, `"made"`) {
		t.Fatalf("an old version was published:\n%s", got)
	}
	reload(exampleWith(6, "first. TXT six"))
	awaitText(t, "six", first)
}
