package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/lab/race"
)

func TestASmallRaceAgainstKnot(t *testing.T) {
	prereq.Long(t)
	if _, err := os.Stat("/usr/sbin/knotd"); err != nil {
		prereq.Missing(t, "Knot is not installed")
	}
	t.Parallel()
	programs := build(t)
	for _, chain := range []string{"--nsec3=false", "--nsec3"} {
		t.Run(chain, func(t *testing.T) {
			t.Parallel()
			out := t.TempDir()
			if err := programs.lab(t, "race", chain, "--delegations=2000", "--duration=2s", "--patience=2m", "--out", out).Run(); err != nil {
				t.Fatal(err)
			}
			var result race.Result
			text, err := os.ReadFile(filepath.Join(out, "race.json"))
			if err == nil {
				err = json.Unmarshal(text, &result)
			}
			if err != nil || len(result.Phases) != 3 || result.Records < 4*2000 {
				t.Fatalf("%v\n%s", err, text)
			}
			for _, p := range result.Phases {
				if p.Versions == 0 || p.Knot.P99 <= 0 || p.Halden.P99 <= 0 || len(p.Costs) != 5 {
					t.Errorf("not all was measured: %+v", p)
				}
			}
		})
	}
}
