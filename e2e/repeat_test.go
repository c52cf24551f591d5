package e2e

import (
	"os"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/testport"
)

// F1480
func TestARepeatedOrderSucceedsAndAMisspeltOneDoesNot(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob")
	never := testport.Free()
	n.halden("token", "add", "ops", n.server())
	revoke, remove := []string{"token", "revoke", "ops", n.server()}, []string{"replica", "remove", "--force", never, n.server()}

	n.stop("bob")
	if _, said, err := n.try(revoke...); err == nil || !strings.Contains(said, "Repeat the command") {
		t.Fatalf("without a threshold of witnesses: %v: %s", err, said)
	}
	n.start("bob")
	n.halden(revoke...)
	n.halden("replica", "add", never, n.server())
	n.halden(remove...)
	n.halden(remove...)

	n.stop("a")
	n.check(os.RemoveAll(n.hosts["a"].path("data")))
	n.start("a")
	n.halden(revoke...)
	n.halden(remove...)
	n.refused("there is no token called opz", "token", "revoke", "opz", n.server())
	n.refused("is not a replica", "replica", "remove", "127.0.0.1:1", n.server())
}
