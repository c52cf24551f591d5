package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/lab/sim/thinker"
	"halden.example/halden/snapshot"
)

// An Outcome is what came of one seed.
type Outcome struct {
	Seed       uint64
	Violations []history.Violation
	Published  int
	Steps      int // times that a machine ran
	// Excused counts the witnesses that came under the design's known limit for
	// a disk that was silently rolled back.
	Excused int
	// Fingerprint depends on the time and the sender of every message delivered.
	Fingerprint uint64
}

// Try plays the storm that a seed stands for. If trace is not nil, it gets a line
// for everything that happens.
func Try(seed uint64, trace io.Writer) Outcome {
	return newStorm(seed).try(trace)
}

// Thinking names the authority of package thinker, which any seed can stand for in place of its storm.
const Thinking = "thinking"

// WithinABoot names the storms that have a rollback, played so that it leaves a witness the mirror of its
// signing record. Otherwise every rollback in a storm is across a boot.
const WithinABoot = "within_a_boot"

// Paged names the storms played so that each node keeps even their tiny zone in pages on its own disk.
const Paged = "paged"

// LastReplica names the storms that have several replicas, played so that all but one die for good. That one must keep the log going.
const LastReplica = "last_replica"

// Relayed names the storms played with just enough witnesses for drafts to go by the relays, who often lie about those.
const Relayed = "relayed"

// Stories names storms whose faults are aimed at the newest certificate, or at the draft that has a vote's changes.
const Stories = "stories"

// Handover names the storms that change the roster.
const Handover = "handover"

// FailOver names the storms that have several replicas, played so that the leader is killed too.
const FailOver = "fail_over"

// TryWith is [Try], but if with is not empty, it skips a storm that has no fault of that name.
func TryWith(seed uint64, with string, trace io.Writer) (o Outcome, played bool) {
	if with == Thinking {
		thought := thinker.Try(seed, trace)
		if o = (Outcome{Seed: seed, Published: thought.Certified}); thought.Broken != "" {
			o.Violations = []history.Violation{{Promise: history.OneStatement, Detail: thought.Broken}}
		}
		return o, true
	}
	st := stormWith(seed, with)
	if st == nil {
		return o, false
	}
	return st.try(trace), true
}

// stormWith returns the storm that [TryWith] plays, or nil if it skips that seed.
func stormWith(seed uint64, with string) *storm {
	if with == Relayed {
		st := newStormOf(seed, relayedWitnesses)
		if seed%5 == 0 {
			st.tell()
		}
		st.relay()
		return st
	}
	st := newStorm(seed)
	if with == Stories {
		st.tell()
		return st
	}
	if with == Paged {
		st.tuning.large = []int{100, 100, 400}[seed%3]
		return st
	}
	if with == LastReplica {
		if !st.leaveOneReplica() {
			return nil
		}
		return st
	}
	if with == WithinABoot {
		for i, f := range st.scenario.Faults {
			st.scenario.Faults[i].Reboot = f.Reboot && f.How == corrupt
		}
		if !st.scenario.RestoresWithinABoot() {
			return nil
		}
		return st
	}
	if with == Handover {
		if !st.handover {
			return nil
		}
		return st
	}
	if with == FailOver {
		if st.scenario.Authorities == 1 || st.rebuilds {
			return nil
		}
		st.add(st.fault(scenario.Kill, st.moment(), scenario.Leader, 1))
		return st
	}
	if with != "" && !slices.ContainsFunc(st.scenario.Faults, func(f scenario.Fault) bool { return string(f.Do) == with || f.How == with }) {
		return nil
	}
	return st
}

func (st *storm) try(trace io.Writer) Outcome {
	s := st.scenario
	p := plan{
		scenario: s, places: testnet.Must(scenario.NewWorld(s, "")), keys: keysFor(s), tuning: st.tuning,
		zone: tinyZone, names: testnet.Must(snapshot.Empty().Apply(tinyZone)),
		trace: trace, warmUp: pick[uint64](st, 0, 1, 1, 3), storm: st,
		noSeats: s.Seed%3 == 0,
	}
	if st.aimed {
		p.warmUp = uint64(untilNewestVersion / s.Interval.D())
	}
	if st.handover {
		p.succession = successionFor(s.Witnesses, s.Threshold)
		p.keys = p.succession.keys
	}
	w := newWorld(p)
	if trace != nil {
		w.note("SCENARIO %s", testnet.Must(json.Marshal(s)))
		w.note("STORM of %v, %+v %s", st.length, st.weather, st.variant)
	}
	defer w.dismiss() // a job that waits holds a goroutine
	w.play()
	_, _, found, err := w.check()
	if err != nil {
		found = &history.Findings{Violations: []history.Violation{{Promise: history.Incomplete, Detail: err.Error()}}}
	}
	return Outcome{uint64(s.Seed), found.Violations, len(found.Published), w.steps, len(w.observer.excused), w.fingerprint}
}

var tinyZone = func() []byte {
	const ns = 2
	var edits []snapshot.Edit
	for i := range 8 {
		edits = append(edits, snapshot.Edit{
			Op: snapshot.Add, Name: snapshot.Name(fmt.Sprintf("\x02t%d\x00", i)),
			Records: []snapshot.Record{{Type: ns, TTL: 3600, Data: []byte("\x02ns\x00")}},
		})
	}
	return snapshot.AppendChange(nil, snapshot.Change{Edits: edits})
}()

// networks holds the keys for each size of storm, which every seed shares.
var networks sync.Map

func keysFor(s *scenario.Scenario) *testnet.Network {
	size := [2]int{s.Witnesses, s.Threshold}
	keys, ok := networks.Load(size)
	if !ok {
		keys, _ = networks.LoadOrStore(size, fakebls.NewNetwork(s.Witnesses, s.Threshold))
	}
	return keys.(*testnet.Network)
}

// TryMany plays count seeds from first on every processor, and calls done with
// each outcome, one at a time and in no set order. with is as for [TryWith]. It stops
// early if ctx ends.
func TryMany(ctx context.Context, first, count uint64, with string, done func(Outcome)) {
	var (
		taken   atomic.Uint64
		mu      sync.Mutex
		workers sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1) - 1; i < count && ctx.Err() == nil; i = taken.Add(1) - 1 {
				if outcome, played := TryWith(first+i, with, nil); played {
					mu.Lock()
					done(outcome)
					mu.Unlock()
				}
			}
		})
	}
	workers.Wait()
}
