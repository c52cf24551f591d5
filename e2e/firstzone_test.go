package e2e

import (
	"os"
	"testing"
)

func TestAnEmptyReplicaGoesOnThoughItsFirstZoneIsNoLongerValid(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob")
	n.stop("a")
	n.check(os.RemoveAll(n.hosts["a"].path("data")))
	write(t, n.path("zone"), "no zone")
	n.start("a")
	n.halden("token", "add", "ops", n.server())
}
