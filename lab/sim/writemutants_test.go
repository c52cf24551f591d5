package sim

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const authorityDir = "protocol/authority/"

// Each of these takes out the fix of a loss that no storm had noticed.
var writeMutants = []mutant{
	{name: "F2006: a witness's drafts, promise and orders have marks", shows: "has not noticed", edits: []edit{returns("protocol/witness/acceptor/files.go", "MayBeOld", "false, nil")}},
	{name: "a queue ends with its leader", shows: "undoes that", edits: []edit{{authorityDir + "admission.go", `r.backlog.Begin\(g.term.Ballot\)`,
		"for _, c := range r.backlog.Waiting() { d.replay.changes = append(d.replay.changes, c.Change) }\n${0}"}}},
	{name: "F2009: a repeated order outranks a failed one", shows: "does not hold", edits: []edit{returns(authorityDir+"orderbook/struck.go", "Affirm", "false")}},
	{name: "F2010: a repeat keeps out earlier orders", shows: "does not hold", edits: []edit{{authorityDir + "order.go", `; !approves \{`, "; !approves && changed {"}}},
	{name: "F2016: a change is known whatever its TTLs", shows: "was refused", edits: []edit{returns(authorityDir+"intake/print.go", "IsOf", "p.Sum == sent.Sum")}},
	{name: "F2022: a removal counts once it is safe", shows: "denies it", edits: []edit{{authorityDir + "leader.go", `Checked\(r.leading.orderBook.MayLead\)`, "Checked(r.replicas())"}}},
}

// TestWriteMutants is [TestMutants] for the authority's storms on the write path. It plays the parted ones, until one fails.
func TestWriteMutants(t *testing.T) {
	if *mutantSeeds == 0 {
		t.Skip("run with -mutants 20000")
	}
	t.Parallel()
	for _, m := range writeMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			program := m.build(t, "test", "-c", "-vet=off", "../../internal/"+authorityDir)
			const first, atOnce, most = 4_000_000, 2, 400
			for seed := first; seed < first+min(most, *mutantSeeds); seed += atOnce {
				storms := exec.CommandContext(t.Context(), program, "-test.run", "HoldsThroughAStorm", "-first-write-storm", fmt.Sprint(seed), "-write-storms", fmt.Sprint(atOnce))
				storms.Dir, storms.Env = filepath.Join("../../internal", authorityDir), append(os.Environ(), "HALDEN_LONG=1")
				output, _ := storms.CombinedOutput()
				for line := range strings.Lines(string(output)) {
					if strings.Contains(line, m.shows) && strings.Contains(line, "writestorm_") && !strings.Contains(line, "map[") {
						t.Logf("caught by seed %d or the next: %s", seed, strings.TrimSpace(line))
						return
					}
				}
			}
			t.Error("not caught")
		})
	}
}

// A mutant that no longer fits the source would otherwise be found only in CI.
func TestMutantsFitTheSource(t *testing.T) {
	for _, m := range append(writeMutants, mutants...) {
		m.overlay(t)
	}
	for _, s := range shortcuts {
		s.overlay(t)
	}
}
