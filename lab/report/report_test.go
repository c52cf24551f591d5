package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
)

// TestMeasure measures 200 ticks that each took 200 ms, but for an outage, one that
// was slow, one that was late, and the last, which was never served.
func TestMeasure(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"name": "<b>", "witnesses": 10, "duration_s": 200}`))
	if err != nil {
		t.Fatal(err)
	}
	world, _ := scenario.NewWorld(s, "")
	strikes := []*scenario.Strike{{Fault: scenario.Fault{Do: scenario.Pause}, From: 50 * time.Second, Until: 60 * time.Second, Victims: []int{0, 1, 2, 3}}}
	ticks := scenario.Ticks(s, world, strikes, func(time.Duration) int { return 10 })
	h := &history.History{Run: history.Run{Interval: 1000}}
	Annotate(h, s, time.Unix(1000, 0), strikes, ticks)

	found := &history.Findings{Published: []history.Publication{{Number: 1, At: h.Run.Start + 200, Signers: 1}}}
	for i, tick := range h.Ticks[:199] {
		wait := map[int]int64{100: 900, 150: 3001}[i+1]
		if at := int64(i + 1); 50 <= at && at <= 60 {
			wait = (60-at)*1000 + 700
		}
		wait = max(wait, 200)
		number := uint64(len(found.Published) + 1)
		found.Published = append(found.Published, history.Publication{Number: number, At: tick.At + wait, Signers: 7 + min(i, 1)})
		found.Waits, found.Numbers = append(found.Waits, wait), append(found.Numbers, number)
	}
	found.Waits, found.Numbers = append(found.Waits, history.Never), append(found.Numbers, 0)

	r := Measure(s, ticks, h, found)
	r.SetCosts([]Cost{{CPU: 199 * time.Millisecond, PSS: 8 << 20}, {Sent: 199 << 10}}, []Cost{{CPU: 199 * time.Second}, {}})
	for field, c := range map[string][2]any{
		"counts":  {[]int{r.Due, r.Covered, r.Late, r.Published}, []int{200, 185, 2, 199}},
		"publish": {r.Publish, Percentiles{200, 3001, Infinite}},
		"resume":  {[]*Millis{r.Resume, r.Recover, r.Batch}, []*Millis{new(Millis(200)), new(Millis(700)), nil}},
		"signers": {r.Signers, Signers{7, 8}},
		"costs":   {[]float64{r.WitnessCPU, r.WitnessKiB, r.WitnessPSS, r.AuthorityCPU}, []float64{0.5, 0.5, 8, 1000}},
		"failed":  {r.Failed(), true},
	} {
		got, _ := json.Marshal(c[0])
		if want, _ := json.Marshal(c[1]); string(got) != string(want) {
			t.Errorf("%s: got %s, want %s", field, got, want)
		}
	}

	dir := t.TempDir()
	if err := r.Save(dir); err != nil {
		t.Fatal(err)
	}
	page, _ := os.ReadFile(filepath.Join(dir, "report.html"))
	if text := string(page); strings.Count(text, `<circle class="late"`) != 2 || strings.Contains(text, "<b>") || strings.Contains(text, "NaN") {
		t.Errorf("the page is wrong:\n%s", page)
	}
}

// Wiped replicas count again after covered time, of which there is none without them.
func TestTicksAfterAllDisksAreLostAreNoted(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"witnesses": 10, "duration_s": 40, "replicas_needed": 1}`))
	if err != nil {
		t.Fatal(err)
	}
	world, _ := scenario.NewWorld(s, "")
	for wiped, want := range map[int]string{
		2: "",
		3: "No tick is covered from 8 s on, and lost disks count again only after covered time. The 15 ticks from 26 s on waited: p50 330 ms, max 400 ms.",
	} {
		strikes := []*scenario.Strike{{Fault: scenario.Fault{Do: scenario.Wipe}, From: 10 * time.Second, Until: 11 * time.Second, Victims: []int{10, 11, 12}[:wiped]}}
		ticks := scenario.Ticks(s, world, strikes, func(time.Duration) int { return 12 })
		h := &history.History{Run: history.Run{Interval: 1000}}
		Annotate(h, s, time.Unix(1000, 0), strikes, ticks)
		found := &history.Findings{Numbers: make([]uint64, len(ticks))}
		for i := range ticks {
			found.Waits = append(found.Waits, int64(10*(i+1)))
		}
		if got := strings.Join(Measure(s, ticks, h, found).Notes, "\n"); got != want {
			t.Errorf("with %d replicas wiped, the notes are %q, want %q", wiped, got, want)
		}
	}
}
