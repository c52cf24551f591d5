//go:build !race

package seats

import (
	"reflect"
	"testing"
)

// A mutant is a scene with one thing changed, which must break a promise.
type mutant struct {
	name, scene string
	breaks      breach
	change      func(w *world)
}

var mutants = []mutant{
	// Rules 1 to 3.
	{"no-seats", "together", signsTwice, func(w *world) { w.afterLoss = func(*world) record { return record{} } }},
	{"a-copy-keeps-its-name", "copy-together", signsTwice, func(w *world) { w.afterCopy = func(r record) record { return r } }},
	{"a-name-outlasts-a-restart", "back-and-forth", signsTwice, func(w *world) { w.afterRestart = func(record) bool { return false } }},
	{"asks-at-once", "lost-disk", deadEnd, func(w *world) { w.mayAsk = func(_ *state, f *folder) bool { return f.sampled } }},
	{"the-seat-is-read-from-the-head", "together", signsTwice, func(w *world) { w.bar = func(_ *world, seat uint8) uint8 { return seat } }},
	{"the-lag-is-one-less", "together", signsTwice, func(w *world) { w.bar = func(w *world, seat uint8) uint8 { return bar(w, seat) - 1 } }},
	{"only-the-top-number-needs-the-seat", "together", signsTwice, func(w *world) {
		w.isPastBar = func(f *folder, number uint8) bool { return number > f.barred }
	}},

	// Rules 4 and 5.
	{"nobody-is-displaced", "together", signsTwice, func(w *world) { w.displaces = func(name, name) bool { return false } }},
	{"a-forged-request-counts", "thief", deadEnd, func(w *world) {
		w.displaces = func(shown, own name) bool { return shown == forged || displaces(shown, own) }
	}},
	{"a-replayed-request-counts", "thief", deadEnd, func(w *world) {
		w.displaces = func(shown, own name) bool { return shown != forged && shown != own }
	}},
	{"nobody-keeps-the-seats", "old-signers", signsTwice, func(w *world) { w.isKept = func(name, name) bool { return true } }},

	// Rule 6. The first design had an heir sign on under its source's name.
	{"a-mended-copy-waits-for-a-seat", "mirror", deadEnd, func(w *world) { w.afterMending = afterCopy }},
	{"an-import-waits-for-a-seat", "exports", deadEnd, func(w *world) { w.afterImport = afterCopy }},
	{"a-mended-copy-signs-at-once", "mirror", signsTwice, signAtOnce},
	{"an-import-signs-at-once", "exports", signsTwice, signAtOnce},
	{"a-mistaken-start-tells-the-mirror", "mirror-and-lost-disk", deadEnd, func(w *world) { w.isMirrored = func(*folder) bool { return true } }},
	{"an-earlier-mirror-vouches", "mirror-and-lost-disk", signsTwice, func(w *world) { w.vouches = func(name, name) bool { return true } }},
	{"an-heir-does-not-ask-again", "exports", signsTwice, func(w *world) { w.asksAgain = func() bool { return false } }},

	// Rules 7 and 8.
	{"keeps-before-it-is-seated", "keeper", twoStamps, func(w *world) { w.mayKeep = func(f *folder) bool { return f.sampled } }},
	{"an-heir-keeps-at-once", "keeper-and-mirror", twoStamps, func(w *world) { w.mayKeep = func(f *folder) bool { return f.sampled } }},
	{"a-displaced-folder-answers-a-claim", "keeper", twoStamps, func(w *world) { w.mayKeep = func(f *folder) bool { return !f.untold } }},
	{"a-seat-just-after-a-handover", "handover", twoStamps, func(w *world) { w.maySeat = func(*state) bool { return true } }},
	{"a-handover-to-a-roster-without-seats", "handover", deadEnd, func(w *world) { w.mayHandOver = func(*state, *folder) bool { return true } }},

	// Rule 9.
	{"only-a-seat-ends-a-sit-out", "old-leader", staysOut, func(w *world) { w.clockEnds = func(*state, *folder) bool { return false } }},
	{"the-last-release-sees-no-sit-out", "rollback", signsTwice, func(w *world) { w.oldMaySign = func(f *folder) bool { return f.sampled } }},
}

// signAtOnce also gives the world the first design's table, to show that a table does not help.
func signAtOnce(w *world) {
	w.maySign = func(f *folder) bool { return f.sampled && !f.sitsOut }
	w.rootInEveryStatement = true
}

// limits are what the rules as they stand cannot do. The threat model lists them under L1.
var limits = []mutant{
	{"a-silent-snapshot", "together", signsTwice, func(w *world) { w.faults = faults{snapshots: 1} }},
	{"a-second-import-that-no-peer-shows", "exports", signsTwice, func(w *world) { w.peersFail, w.rootInEveryStatement = true, true }},
	{"a-mended-copy-that-no-peer-shows", "mirror", signsTwice, func(w *world) { w.peersFail, w.rootInEveryStatement = true, true }},
	{"a-jump-that-no-peer-corrects", "together", signsTwice, func(w *world) { w.jumps = true }},
	{"a-sit-out-by-the-clock-that-no-peer-shows", "together", signsTwice, func(w *world) { w.noClock = false }},
	{"a-folder-that-stopped-before-it-was-known", "mirror", signsTwice, func(w *world) { w.boots = 2 }},
	{"a-sit-out-that-stopped-before-it-was-known", "back-and-forth", signsTwice, func(w *world) { w.noClock = false }},
	{"a-displaced-keeper-that-no-peer-corrects", "keeper", twoStamps, func(w *world) { w.peersFail = true }},
}

func mustBreak(t *testing.T, cases []mutant) {
	for _, m := range cases {
		t.Run(m.name, func(t *testing.T) {
			w := worldOf(t, m.scene)
			m.change(w)
			v := w.search(m.breaks)
			if v.broken == 0 {
				t.Fatalf("no promise is broken in %d states", v.states)
			}
			t.Logf("breaks after %d states:%s", v.states, tell(v.story))
		})
	}
}

func TestEachMutantBreaksAPromise(t *testing.T) { mustBreak(t, mutants) }

func TestEachLimitIsReal(t *testing.T) { mustBreak(t, limits) }

func TestEachRuleHasAMutant(t *testing.T) {
	original := reflect.ValueOf(design)
	for i := range original.NumField() {
		changed := false
		for _, m := range mutants {
			w := world{rules: design}
			m.change(&w)
			changed = changed || reflect.ValueOf(w.rules).Field(i).Pointer() != original.Field(i).Pointer()
		}
		if !changed {
			t.Errorf("no mutant changes %s", original.Type().Field(i).Name)
		}
	}
}
