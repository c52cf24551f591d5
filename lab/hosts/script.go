package hosts

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"halden.example/halden/lab/liar"
	"halden.example/halden/lab/load"
	"halden.example/halden/lab/scenario"
)

// A script is the scenario's own faults, as far as each host can cause them by itself. Every
// host works out the same one. No host can see the tree, so the relays are taken to be the
// witnesses nearest to the first replica, and that is taken to be the leader.
type script struct {
	strikes []*scenario.Strike
	cues    map[int][]cue // by node, in order
}

// A cue is something that happens to one process.
type cue struct {
	at     time.Duration
	signal syscall.Signal // if 0, it is given orders
	orders liar.Orders
}

// fixedStage implements [scenario.Stage].
type fixedStage struct{ leader int }

func (s fixedStage) Leader() int { return s.leader }
func (fixedStage) Relays() []int { return nil }

func (l *Layout) script() (*script, error) {
	director := scenario.NewDirector(l.Scenario, l.list.world(l.places))
	s := &script{cues: map[int][]cue{}}
	tell := func(nodes []int, c cue) {
		for _, node := range nodes {
			s.cues[node] = append(s.cues[node], c)
		}
	}
	for _, e := range l.Scenario.Timeline() {
		f := &e.Strike.Fault
		if f.Who.Pick == scenario.Relays {
			f.Who.Pick = scenario.Nearest
		}
		if e.Undo {
			director.Undo(e.Strike)
		} else {
			director.Begin(e.Strike, fixedStage{l.Scenario.Witnesses})
		}
		switch victims := e.Strike.Victims; {
		case f.Who.Pick == scenario.Continent, f.Do != scenario.Kill && f.Do != scenario.Pause && (f.Do != scenario.Lie || f.Who.Pick.Replicas()):
			return nil, fmt.Errorf("a host cannot cause %q for the pick %q: cause it yourself, and leave it out of the scenario", f.Do, f.Who.Pick)
		case f.Do == scenario.Kill && !e.Undo:
			tell(victims, cue{at: e.At, signal: syscall.SIGKILL})
		case f.Do == scenario.Pause && !e.Undo:
			tell(victims, cue{at: e.At, signal: syscall.SIGSTOP})
		case f.Do == scenario.Pause:
			tell(victims, cue{at: e.At, signal: syscall.SIGCONT})
		case f.Do == scenario.Lie:
			tell(victims, cue{at: e.At})
			gang, first := director.Gang(f)
			logbook := fmt.Sprintf("gang-%d.jsonl", slices.Index(director.Strikes, first))
			tell(gang, cue{at: e.At, orders: liar.Orders{How: f.How, Accomplices: gang, Strategy: f.Strategy, Tactics: f.Tactics, Logbook: logbook}})
		}
	}
	s.strikes = director.Strikes
	return s, nil
}

// lies reports whether a node needs the lab's build.
func (s *script) lies(node int) bool {
	return slices.ContainsFunc(s.cues[node], func(c cue) bool { return c.signal == 0 })
}

// deadUntil returns the end of the kill that hits a node at that time, if one does.
func (s *script) deadUntil(node int, at time.Duration) (time.Duration, bool) {
	for _, strike := range s.strikes {
		if strike.Fault.Do == scenario.Kill && strike.From <= at && at < strike.Until && slices.Contains(strike.Victims, node) {
			return strike.Until, true
		}
	}
	return 0, false
}

// play gives one life of a node's process the cues that are still to come. Schemers
// share what they know only with those on their own host.
func (s *script) play(life context.Context, node int, share Share, process *os.Process, orders io.Writer) {
	born := time.Since(share.Start)
	for _, c := range s.cues[node] {
		if c.at < born {
			continue
		}
		if load.SleepUntil(life, share.Start.Add(c.at)) != nil {
			return
		}
		if c.signal != 0 {
			process.Signal(c.signal)
			continue
		}
		if c.orders.Logbook != "" {
			c.orders.Logbook = filepath.Join(share.Records, c.orders.Logbook)
		}
		json.NewEncoder(orders).Encode(c.orders)
	}
}
