package growth

import (
	"bytes"
	"encoding/xml"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

func saved(t *testing.T, name string, witnesses, processes int, p99 report.Millis) string {
	r := report.Report{
		Scenario:  testnet.Must(scenario.Parse([]byte(`{"name": "` + name + `", "witnesses": 10, "duration_s": 20}`))),
		Processes: processes, Covered: 20, Floor: 200, Publish: report.Percentiles{P50: 250, P99: p99, Max: p99},
	}
	r.Scenario.Resize(witnesses)
	if processes == 0 {
		r.LeaderMessages = &report.Messages{Sent: witnesses / 10, Received: witnesses / 5}
	}
	dir := t.TempDir()
	if err := r.Save(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestTableAndPlot(t *testing.T) {
	runs := testnet.Must(Load(saved(t, "a", 4000, 0, 320), filepath.Join(saved(t, "a", 250, 0, 300), "report.json"), saved(t, "a", 500, 500, 380)))
	var table strings.Builder
	Table(&table, runs)
	rows := strings.Split(table.String(), "\n")[2:]
	for i, want := range []string{
		"| processes | 500 | 20 | 250 / 380 / 200 | 1.90 |  |",
		"| simulated | 250 | 20 | 250 / 300 / 200 | 1.50 | 25 + 50 |",
		"| simulated | 4000 | 20 | 250 / 320 / 200 | 1.60 | 400 + 800 |",
	} {
		if !strings.HasPrefix(rows[i], want) {
			t.Errorf("got row %s, want %s", rows[i], want)
		}
	}
	for dots, runs := range map[int][]Run{5: runs, 1: runs[:1]} {
		plot := Plot(runs)
		if err := xml.Unmarshal(plot, new(struct{})); err != nil || bytes.Contains(plot, []byte("NaN")) || bytes.Count(plot, []byte("<circle")) != dots {
			t.Errorf("want %d dots, got error %v in\n%s", dots, err, plot)
		}
	}
}

func TestRunsThatCannotBeCompared(t *testing.T) {
	for _, other := range []string{saved(t, "b", 500, 0, 300), saved(t, "a", 500, 0, report.Infinite), t.TempDir()} {
		if _, err := Load(saved(t, "a", 250, 0, 300), other); err == nil {
			t.Errorf("%s was accepted", other)
		}
	}
}
