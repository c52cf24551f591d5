package deploy

import (
	"path/filepath"
	"strings"
	"testing"
)

// Version 5 is sent by hand, and Knot then has an older one that was never published. Its tag lists the zone that was sent.
func TestBugAVersionThatWasSentByHandIsPublishedAgain(t *testing.T) {
	need(t, "knotd", "knotc")
	n := startNetwork(t)
	replicas, reload, _ := zonesBugKnot(t, n, exampleWith(2, "first. TXT two"))
	first := func() string { return n.lookup("first.") }
	awaitText(t, "two", first)
	five := exampleWith(5, "first. TXT five")
	n.submit("--zone", write(t, filepath.Join(t.TempDir(), "root.zone"), five))
	reload(exampleWith(4, "first. TXT four"))
	awaitText(t, "four", first)

	n.submit("--wait", "add hand. TXT made")
	reload(five)
	awaitText(t, "refused", func() string {
		if strings.Contains(first(), "five") {
			t.Fatal("version 5 was published again")
		}
		for _, r := range replicas {
			if !strings.Contains(r.log(), "its serial 5 is not above 7") {
				return ""
			}
		}
		return "refused"
	})
	reload(exampleWith(6, "first. TXT six"))
	awaitText(t, "six", first)
}
