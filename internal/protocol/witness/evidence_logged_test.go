package witness

import (
	"encoding/base64"
	"log/slog"
	"strings"
	"testing"

	"halden.example/halden/internal/store/disk"
)

// F185. The log may be on another disk, or another machine.
func TestOnlyEvidenceThatTheDiskRefusesGoesIntoTheLog(t *testing.T) {
	for _, fault := range []disk.Fault{disk.Works, disk.Lost} {
		n := newNetwork(t, 1, 1)
		w, m, log := n.nodes[0], twoStamps(n), new(strings.Builder)
		w.log = slog.New(slog.NewTextHandler(log, nil))
		n.restart(w, w.disk)
		w.disk.OnWrite(func(disk.Op) disk.Fault { return fault })
		if w.Receive(replica, m); strings.Contains(log.String(), base64.StdEncoding.EncodeToString(m.Text)) != (fault == disk.Lost) {
			t.Errorf("with the fault %v it logs:\n%s", fault, log)
		}
	}
}
