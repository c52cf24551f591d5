package sim

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
)

// longestSitOut is the threat model's 35 s, in statements.
const longestSitOut = 35

// The scenario restores 32 of 100 disks within one sit-out, and 30 can be spared. So whether the log may go on
// depends on whom it draws: L2 of the threat model. It must be on time whenever it may, and break no other promise.
func TestHandoversAndLostDisks(t *testing.T) {
	if t.Parallel(); !large(t) {
		t.Skip("it plays two minutes with the root zone: run with -large")
	}
	s := testnet.Must(scenario.Load("../../checker/findings/scenarios/handovers-and-lost-disks.json"))
	for i := range s.Faults {
		s.Faults[i].Reboot = s.Faults[i].Do == scenario.Rollback
	}
	w, _, err := worldFor(s, Options{Data: "../../../shared/data"})
	if err != nil {
		prereq.Missing(t, "this needs ../shared/data: %v", err)
	}
	watch := &sitOutWatch{world: w, began: map[*node]sitOut{}}
	w.every(0, 50*time.Millisecond, watch.look)
	w.play()
	_, ticks, found, err := w.check()
	if err != nil {
		t.Fatal(err)
	}
	for i, tick := range ticks {
		late := found.Waits[i] == history.Never || found.Waits[i] > history.DeadlineMS
		if tick.Covered && late && !watch.excuses(tick.At) {
			t.Errorf("a threshold may sign, and the tick at %v waits %d ms", tick.At, found.Waits[i])
		}
	}
	for _, v := range found.Violations {
		if v.Promise != history.OnTime && !(v.Promise == history.Stalled && watch.excuses(s.Duration.D())) {
			t.Error(v)
		}
	}
}

// A sitOutWatch notes when no threshold may sign, and fails the run for a sit-out that has no cause or lasts too long.
type sitOutWatch struct {
	*world
	began  map[*node]sitOut
	tooFew []time.Duration // since time 0
}

type sitOut struct {
	boot      int
	published uint64
}

func (w *sitOutWatch) look() bool {
	able := 0
	for _, n := range w.nodes {
		if running, ok := n.server.(*witness.Witness); ok && running.Status().Obstacle == witness.SittingOut {
			w.judge(n)
		} else if ok && n.diskFails == 0 {
			able++
		}
	}
	if w.zero > 0 && able < w.scenario.Threshold {
		w.tooFew = append(w.tooFew, w.now-w.zero)
	}
	return true
}

func (w *sitOutWatch) judge(n *node) {
	if w.began[n].boot != n.boot {
		w.began[n] = sitOut{n.boot, w.clients.probed}
	}
	if n.boot == 1 { // each restart of a witness in this scenario costs it its disk
		w.fail(Rules, "%s sits out, and has forgotten nothing", n)
	}
	if missed := w.clients.probed - w.began[n].published; missed > longestSitOut {
		w.fail(Rules, "%s has sat out %d statements", n, missed)
	}
}

func (w *sitOutWatch) excuses(tick time.Duration) bool {
	return slices.ContainsFunc(w.tooFew, func(at time.Duration) bool { return tick <= at && at < tick+scenario.Deadline })
}
