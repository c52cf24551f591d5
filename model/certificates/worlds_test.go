//go:build !race

package certificates

import (
	"flag"
	"maps"
	"reflect"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

var vast = flag.Bool("vast", false, "search the worlds that take a minute and gigabytes too")

// A scene is a world, and the promises that hold in it.
type scene struct {
	world
	promises breach
}

var scenes = map[string]scene{
	"sole":             {world{replicas: 1, length: 4, window: 2, leaders: 3, crashes: 2}, allPromises},
	"two":              {world{replicas: 2, length: 3, window: 2, leaders: 2}, allPromises},
	"two-that-crash":   {world{replicas: 2, length: 2, window: 2, leaders: 2, crashes: 2}, allPromises},
	"three":            {world{replicas: 3, length: 1, window: 1, leaders: 2, crashes: 1}, allPromises},
	"three-one-leader": {world{replicas: 3, length: 2, window: 1, leaders: 1, crashes: 1}, allPromises},
	"liars":            {world{replicas: 2, length: 2, window: 1, leaders: 2, liarsShow: true}, allPromises &^ losesOlder},
	"forgotten":        {world{replicas: 2, length: 1, window: 1, leaders: 2, crashes: 2, forgets: true}, replacesStatement},
}

var vastScenes = map[string]scene{
	"two-at-length":         {world{replicas: 2, length: 3, window: 2, leaders: 2, crashes: 1}, allPromises},
	"two-and-three-leaders": {world{replicas: 2, length: 2, window: 2, leaders: 3, crashes: 1}, allPromises},
	"three-at-length":       {world{replicas: 3, length: 2, window: 1, leaders: 2}, allPromises},
}

func TestThePromisesHold(t *testing.T) {
	prereq.Long(t)
	all := maps.Clone(scenes)
	if *vast {
		maps.Copy(all, vastScenes)
	}
	for name, s := range all {
		t.Run(name, func(t *testing.T) {
			s.rules = design
			states, story := s.search(s.promises)
			if story != nil {
				t.Fatalf("a promise is broken: %q", story)
			}
			t.Logf("holds in %d states", states)
		})
	}
}

// A mutant is a scene with one rule changed, which must break a promise.
type mutant struct {
	name, scene string
	breaks      breach
	change      func(r *rules)
}

var mutants = []mutant{
	{"one-disk-is-enough", "sole", losesNewest, func(r *rules) { r.enoughDisks = func(synced, all int) bool { return 2*synced > all } }},
	{"a-minority-is-enough", "three", losesNewest, func(r *rules) { r.enoughDisks = func(synced, _ int) bool { return synced > 0 } }},
	{"a-standby-that-lags-counts", "two", losesNewest, func(r *rules) {
		r.countsAsSynced = func(r, leader *replica) bool { return r.hasSynced(leader.head + 1) }
	}},
	{"the-next-does-not-wait", "two", losesOlder, serveAtOnce},
	{"no-hold-stops-the-log", "two", deadEnd, serveAtOnce},
	{"a-certificate-goes-alone", "two", losesOlder, func(r *rules) { r.goesWith = func(*replica, uint8) numbers { return 0 } }},

	// Rule 15.
	{"orders-name-an-unheld-head", "three", deadEnd, func(r *rules) { r.ordersHead = func(r *replica) uint8 { return r.head } }},
	{"a-new-leader-takes-its-head-for-held", "two", losesOlder, func(r *rules) { r.knownHeld = upTo }},
	{"no-certificate-is-made-again", "three", deadEnd, func(r *rules) { r.mayCertifyAgain = func(bool) uint8 { return 0 } }},
	{"a-claim-does-not-search", "three", replacesNeedlessly, func(r *rules) { r.mayCertifyAgain = func(bool) uint8 { return 1 } }},
	{"a-claim-needs-no-stamp", "forgotten", replacesStatement, func(r *rules) { r.coversKnown = func(_, _ uint8) bool { return true } }},
}

// limits are what the rules as they stand cannot do. docs/consensus.md has them.
var limits = []mutant{
	{"a-liar-shows-only-the-next-certificate", "liars", losesOlder, func(*rules) {}},
}

func serveAtOnce(r *rules) { r.mayServeNext = func(*replica) bool { return true } }

func TestEachMutantAndLimitBreaksAPromise(t *testing.T) {
	for _, m := range append(mutants, limits...) {
		t.Run(m.name, func(t *testing.T) {
			s := scenes[m.scene]
			s.rules = design
			m.change(&s.rules)
			states, story := s.search(m.breaks)
			if story == nil {
				t.Fatalf("no promise is broken in %d states", states)
			}
			for i, step := range story {
				t.Logf("%3d. %s", i+1, step)
			}
		})
	}
}

func TestEachRuleHasAMutant(t *testing.T) {
	changed := map[string]bool{}
	for _, m := range mutants {
		mutated := design
		m.change(&mutated)
		for field, rule := range reflect.ValueOf(mutated).Fields() {
			if rule.Pointer() != reflect.ValueOf(design).FieldByName(field.Name).Pointer() {
				changed[field.Name] = true
			}
		}
	}
	if len(changed) != reflect.TypeFor[rules]().NumField() {
		t.Errorf("the mutants change only %v", changed)
	}
}
