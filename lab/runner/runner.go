// Package runner plays a scenario with real processes on one Linux machine.
//
// Every node is a process of its own, with its own sockets and folder. What they
// send each other passes the switch of package emulator, and the clients of package
// load do the measuring. The nodes are told nothing of the scenario: faults reach
// them as signals, resource limits and changed folders, and only a node that must
// lie, keep a wrong clock or have a slow disk is not the released program.
//
// Begin at [Run]. faults.go causes the faults, and process.go starts the nodes.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"halden.example/halden/lab/emulator"
	"halden.example/halden/lab/liar"
	"halden.example/halden/lab/load"
	"halden.example/halden/lab/phases"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

// Options say how to play a scenario.
type Options struct {
	Out       string // gets history/, nodes.json, and nodes/ with each node's files and log
	Data      string // holds zones and matrices; empty for the built-in ones
	Halden    string // the program; empty to build it
	NewHalden string // the one that a scenario with upgrades goes to
	Profile   bool   // have the nodes serve /debug/pprof/
	SendZone  bool   // have the leader send the first zone, instead of handing it out
	NoTable   bool   // have the nodes keep no timelines
	Keep      bool   // leave the nodes' data folders
	Force     bool   // even if the machine seems too small
	Progress  io.Writer
}

type run struct {
	*scenario.Scenario
	Options
	world    *scenario.World
	zone     *snapshot.Snapshot
	timeline []scenario.Event
	director *scenario.Director

	network *emulator.Switch
	fleet   *fleet
	road    *road
	load    *load.Load

	start       time.Time          // time 0
	afflictions []*scenario.Strike // by node, under each process's lock: what has been done to it
	orders      []liar.Orders      // likewise: of the witnesses that lie
	vault       *vault
	rollbacks   map[*scenario.Strike]*rollback
	diskTurns   chan struct{} // bounds the threads that copy and restore folders
	background  sync.WaitGroup

	faultsPlayed chan struct{} // closed when the director's strikes are final

	before, after meter // at time 0 and at the end of the duration

	versions []report.Version // once the run has ended

	mu    sync.Mutex
	notes []string
}

// Run plays a scenario, saves its history and checks it. An error means that it
// could not be played; broken promises are in the report.
func Run(ctx context.Context, s *scenario.Scenario, o Options) (*report.Report, error) {
	began := time.Now()
	r := &run{
		Scenario: s, Options: o, timeline: s.Timeline(), afflictions: make([]*scenario.Strike, s.Nodes()),
		orders:    make([]liar.Orders, s.Nodes()),
		diskTurns: make(chan struct{}, max(1, runtime.NumCPU()/4)), faultsPlayed: make(chan struct{}),
	}
	if err := r.prepare(); err != nil {
		return nil, err
	}
	if err := r.withNodes(ctx); err != nil {
		return nil, err
	}

	r.say("checking the history")
	result, err := report.Check(phases.Run{
		Scenario: s, World: r.world, History: r.load.Recorder.History(), Start: r.start, Strikes: r.director.Strikes, Timelines: r.fleet.timelines(),
	}, r.load.Leaders().At, r.Out)
	if err != nil {
		return nil, err
	}
	result.Setup = math.Round(r.start.Sub(began).Seconds())
	r.account(result)
	result.Versions = r.versions
	return result, nil
}

func (r *run) prepare() (err error) {
	if r.world, err = scenario.NewWorld(r.Scenario, r.Data); err != nil {
		return err
	}
	var source string
	if r.zone, source, err = r.FirstZone(r.Data); err != nil {
		return err
	}
	r.note("delays: %s; zone: %s", r.world.Source, source)
	r.director = scenario.NewDirector(r.Scenario, r.world)
	r.planRollbacks()

	if r.Out, err = filepath.Abs(r.Out); err != nil {
		return err
	}
	if r.Halden != "" {
		if r.Halden, err = filepath.Abs(r.Halden); err != nil {
			return err
		}
	}
	if err = r.planUpgrades(); err != nil {
		return err
	}
	// A run that fails must not leave an earlier one's report to be taken for its own.
	for _, name := range []string{"nodes", "history", "draining", "nodes.json", "report.json", "report.html"} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(r.Out, name)))
	}
	if err = errors.Join(err, os.MkdirAll(r.nodesDir(), 0o755)); err != nil || r.Force {
		return err
	}
	return checkSize(r.Scenario, r.Out)
}

func (r *run) nodesDir() string { return filepath.Join(r.Out, "nodes") }

// withNodes does the part of a run for which there are processes. However it
// ends, none is left.
func (r *run) withNodes(parent context.Context) (err error) {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	if err := r.startSwitch(); err != nil {
		return err
	}
	defer r.network.Close()

	r.say("making %d witnesses and %d replicas", r.Witnesses, r.Authorities)
	network, err := r.layOut(ctx)
	if err != nil {
		return err
	}
	r.fleet = newFleet(network, fail)
	for _, p := range r.fleet.processes[:r.Witnesses] {
		p.mirrored = r.RestoresWithinABoot()
	}
	for _, p := range r.fleet.processes {
		p.timed = !r.NoTable
	}
	r.road = newRoad(r.Scenario, r.world, r.fleet)
	c := load.Config{Scenario: r.Scenario, Zone: r.zone, Roster: network.Roster, Token: network.Token, Road: r.road, Silent: r.road.silent, Draining: r.draining}
	for _, p := range r.fleet.processes {
		c.URLs = append(c.URLs, p.URL)
	}
	if r.load, err = load.New(c); err != nil {
		r.fleet.stop()
		return err
	}

	if err = r.play(ctx); ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	fail(nil)
	r.background.Wait()
	r.fleet.stop()
	if err == nil {
		err = r.fleet.readAudits(r.load.Recorder)
	}
	if !r.Keep {
		r.fleet.each(func(_ int, p *process) error { return os.RemoveAll(p.Data) })
		os.Remove(filepath.Join(r.nodesDir(), "halden"))
	}
	return err
}

func (r *run) play(ctx context.Context) error {
	if err := r.useLabBuild(); err != nil {
		return err
	}
	if r.Does(scenario.DiskFull) {
		if err := r.fleet.pipeAudits(r.load.Recorder); err != nil {
			return err
		}
	}
	r.copyEarly(ctx, load.WarmUp)
	r.fleet.each(func(_ int, p *process) error { return p.start(r.fleet.spawner) })
	r.background.Go(func() { r.fleet.supervise(ctx, r.revive) })
	r.background.Go(func() { r.load.Watch(ctx) })
	if err := r.fleet.list(r.Out, func(node int) string { return r.world.Site(node).Name }); err != nil {
		return err
	}
	if err := r.warmUp(ctx); err != nil {
		return err
	}

	r.start = load.NextTick(r.Interval.D(), time.Now().Add(200*time.Millisecond))
	r.say("time 0 is %s; %s lists the nodes", r.start.UTC().Format("15:04:05.000"), filepath.Join(r.Out, "nodes.json"))
	r.copyOnTime(ctx)
	var all sync.WaitGroup
	all.Go(func() { r.playFaults(ctx); close(r.faultsPlayed) })
	all.Go(func() { r.meterRun(ctx) })
	all.Go(func() { r.watchVersion(ctx) })
	r.load.Play(ctx, r.start, r.say)
	all.Wait()

	r.fleet.each(func(node int, p *process) error { r.after.costs[node].PSS = report.PSS(p.pid); return nil })
	r.say("fetching old and new statements from replicas and signers")
	r.load.Fetch(ctx, r.Settled(r.director.Strikes))
	return cmp.Or(ctx.Err(), r.network.Err())
}

// draining tells outside clients, by a file, that the load has ended. It returns for how long the log
// may now stand still: not long, if the run ends in an outage.
func (r *run) draining() time.Duration {
	if err := os.WriteFile(filepath.Join(r.Out, "draining"), nil, 0o644); err != nil {
		r.note("outside clients were not told that the load had ended: %v", err)
	}
	<-r.faultsPlayed
	leader := func(at time.Duration) int { return r.load.Leaders().At(r.start.Add(at)) }
	if ticks := scenario.Ticks(r.Scenario, r.world, r.director.Strikes, leader); len(ticks) > 0 && ticks[len(ticks)-1].Covered {
		return time.Minute
	}
	return 5 * time.Second
}

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", args...)
}

// note adds to the report.
func (r *run) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.notes) < 30 {
		r.notes = append(r.notes, fmt.Sprintf(format, args...))
	}
}
