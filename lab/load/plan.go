package load

import (
	"bytes"
	"os"
	"path/filepath"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

// ZoneFile is the name of the first zone's file in a plan's folder.
const ZoneFile = "first.zone"

// Plan writes the first zone into dir, and returns the plan of a network that the
// scenario's load can be played against, but for where its nodes run.
func Plan(s *scenario.Scenario, first *snapshot.Snapshot, dir string) (config.Plan, error) {
	plan := config.Plan{Dir: dir, Threshold: s.Threshold, Audit: true}
	plan.Replica = config.Replica{Zone: filepath.Join(dir, ZoneFile), Interval: s.Interval.D()}
	plan.Replica.Rebuild = s.MayRebuild()
	plan.Replica.Policy.Off = !s.Signed()
	var text bytes.Buffer
	if err := zone.Write(&text, first); err != nil {
		return plan, err
	}
	return plan, os.WriteFile(plan.Replica.Zone, text.Bytes(), 0o644)
}
