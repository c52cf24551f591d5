package runner

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"halden.example/halden/lab/emulator"
	"halden.example/halden/lab/liar"
	"halden.example/halden/lab/load"
	"halden.example/halden/lab/scenario"
)

// playFaults follows the timeline to its end.
func (r *run) playFaults(ctx context.Context) {
	var behind time.Duration
	for _, e := range r.timeline {
		if load.SleepUntil(ctx, r.start.Add(e.At)) != nil {
			return
		}
		strike, verb := e.Strike, "undone"
		if e.Undo {
			r.director.Undo(strike)
			r.undo(strike)
		} else {
			r.director.Begin(strike, r.load)
			r.begin(strike)
			verb = "begins"
			if count := strike.Fault.Who.Count; len(strike.Victims) == 0 || count != nil && len(strike.Victims) < *count {
				r.note("the %s at %v found only %d victims free of other faults", strike.Fault.Do, strike.From, len(strike.Victims))
			}
		}
		if strike.Fault.Do == scenario.Lie {
			r.instructGang(&strike.Fault)
			r.instructAuthority()
		}
		behind = max(behind, time.Since(r.start)-e.At)
		if strike.Fault.Every == nil || *strike.Fault.Every >= 5 {
			r.say("%7.2f s  %s of %s %s", e.At.Seconds(), strike.Fault.Title(), r.describe(strike.Victims), verb)
		}
	}
	if behind > 100*time.Millisecond {
		r.note("a fault was applied %v late", behind.Round(time.Millisecond))
	}
}

func (r *run) describe(victims []int) string {
	if len(victims) == 1 {
		return r.fleet.processes[victims[0]].String()
	}
	return fmt.Sprintf("%d nodes", len(victims))
}

func (r *run) begin(strike *scenario.Strike) {
	f := strike.Fault
	condition := emulator.Condition{Down: f.Do.Kills(), Hears: f.OneWay, Delay: f.PathDelay(), Loss: f.LossPercent / 100}
	if f.Do == scenario.Cut {
		condition.Side = len(r.director.Strikes)
	}
	r.network.Set(condition, strike.Victims...)
	for _, node := range strike.Victims {
		r.road.set(node, &f)
	}
	for _, node := range strike.Victims {
		p := r.fleet.processes[node]
		r.fleet.do(p, func() error {
			r.afflictions[node] = strike
			return r.afflict(node)
		})
	}
}

// afflict does to a node's process what its fault, if any, says.
func (r *run) afflict(node int) error {
	p, strike := r.fleet.processes[node], r.afflictions[node]
	if strike == nil {
		return nil
	}
	switch f := strike.Fault; f.Do {
	case scenario.Kill:
		if p.kill(); f.Build != "" {
			p.Argv[0] = r.program(f.Build)
		}
	case scenario.Wipe, scenario.Rollback:
		p.kill()
		r.diskTurns <- struct{}{}
		defer func() { <-r.diskTurns }()
		if f.Do == scenario.Wipe || f.Reboot {
			if err := os.RemoveAll(p.mirror()); err != nil {
				return err
			}
		}
		if f.Do == scenario.Wipe {
			return backup{}.restore(p.Data)
		}
		if b := r.rollbacks[strike]; b != nil && b.backups[node] != nil {
			return b.backups[node].restore(p.Data)
		} else if b != nil && f.Age > 0 {
			return fmt.Errorf("%v was to be rolled back before its folder had been copied", p)
		}
	case scenario.Pause:
		p.signal(syscall.SIGSTOP)
	case scenario.DiskFull:
		return p.fillDisk(true)
	case scenario.Skew:
		p.order(liar.Orders{Skew: f.Offset.D()})
	case scenario.SlowDisk:
		p.order(liar.Orders{SlowDisk: f.Delay.D()})
	case scenario.Lie:
		if !r.IsReplica(node) {
			p.order(r.orders[node])
		}
	}
	return nil
}

// instructGang gives their orders to all the witnesses that tell the same lie as f's victims.
func (r *run) instructGang(f *scenario.Fault) {
	gang, first := r.director.Gang(f)
	if first == nil || f.Who.Pick.Replicas() {
		return
	}
	orders := liar.Orders{
		How: f.How, Accomplices: gang, Strategy: f.Strategy, Tactics: f.Tactics,
		Logbook: filepath.Join(r.nodesDir(), fmt.Sprintf("gang-%d.jsonl", slices.Index(r.director.Strikes, first))),
	}
	for _, node := range gang {
		p := r.fleet.processes[node]
		r.fleet.do(p, func() error {
			r.orders[node] = orders
			p.order(orders)
			return nil
		})
	}
}

// instructAuthority gives the lying replicas their orders, which name the
// witnesses that will sign anything.
func (r *run) instructAuthority() {
	var accomplices []int
	for node := range r.Witnesses {
		if strike := r.director.Hit(node); strike != nil && strike.Fault.How == liar.SignAnything {
			accomplices = append(accomplices, node)
		}
	}
	for node := r.Witnesses; node < r.Nodes(); node++ {
		if strike, p := r.director.Hit(node), r.fleet.processes[node]; strike != nil && strike.Fault.Do == scenario.Lie {
			r.fleet.do(p, func() error {
				p.order(liar.Orders{How: strike.Fault.How, Accomplices: accomplices})
				return nil
			})
		}
	}
}

func (r *run) undo(strike *scenario.Strike) {
	r.network.Set(emulator.Condition{}, strike.Victims...)
	for _, node := range strike.Victims {
		r.road.set(node, nil)
		p := r.fleet.processes[node]
		r.fleet.do(p, func() error {
			r.afflictions[node], r.orders[node] = nil, liar.Orders{}
			switch strike.Fault.Do {
			case scenario.Kill, scenario.Wipe, scenario.Rollback:
				return p.start(r.fleet.spawner)
			case scenario.Pause:
				p.signal(syscall.SIGCONT)
			case scenario.DiskFull:
				return p.fillDisk(false)
			case scenario.Skew, scenario.SlowDisk, scenario.Lie:
				p.order(liar.Orders{})
			}
			return nil
		})
	}
}

// revive starts a node that has crashed, under the fault that it had.
func (r *run) revive(node int) error {
	if err := r.fleet.processes[node].start(r.fleet.spawner); err != nil {
		return err
	}
	return r.afflict(node)
}
