package e2e

import (
	"os"
	"strings"
	"testing"

	"halden.example/halden/internal/ops/config"
)

func TestTheUnitKeepsTheMirrorThroughAStop(t *testing.T) {
	for _, name := range []string{"halden-witness", "halden-resolver", "halden-authority"} {
		unit := string(must(os.ReadFile("../deploy/" + name + ".service")))
		for _, line := range []string{"RuntimeDirectory=" + name, "RuntimeDirectoryPreserve=yes", "Environment=" + config.MirrorVariable + "=%t/" + name} {
			if !strings.Contains(unit, "\n"+line+"\n") {
				t.Errorf("%s lacks %s", name, line)
			}
		}
	}
}

// F2625. The file must be outside the data folder, and the unit lets the witness write nowhere else that lasts.
func TestTheUnitHasAPlaceForTheAuditLog(t *testing.T) {
	if !strings.Contains(string(must(os.ReadFile("../deploy/halden-witness.service"))), "\nLogsDirectory=halden-witness\n") {
		t.Error("it has none")
	}
}

// The threshold needs both witnesses, so a sit-out would stop the log for good.
func TestWitnessesThatAreRestoredWithinABootGoOn(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob")
	ann, variable := n.hosts["ann"], config.MirrorVariable+"="+t.TempDir()
	startAnn := func() { ann.process = start(t, "env", variable, "halden", "witness", "--config", ann.config()) }
	n.stop("ann")
	n.copy(ann.path("data"), ann.path("backup"))
	startAnn()
	n.awaitSigning("ann")
	n.awaitSigning("ann")
	n.stop("ann")
	n.check(os.RemoveAll(ann.path("data")))
	n.copy(ann.path("backup"), ann.path("data"))
	startAnn()
	n.awaitSigning("ann")
	if log := ann.log(); !strings.Contains(log, "older than the mirror") || strings.Contains(log, "sitting out") {
		t.Error("it was not told what it had signed, or sat out")
	}
}
