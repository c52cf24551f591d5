package runner

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/lab/emulator"
	"halden.example/halden/lab/load"
	"halden.example/halden/lab/scenario"
)

// Build builds the released program, from the source that the current folder is
// in or else from the lab's own.
func Build(ctx context.Context, path string) error {
	_, source, _, _ := runtime.Caller(0)
	var first error
	for _, dir := range []string{".", filepath.Dir(source)} {
		build := exec.CommandContext(ctx, "go", "build", "-o", path, "halden.example/halden/cmd/halden")
		build.Dir = dir
		out, err := build.CombinedOutput()
		if err == nil {
			return nil
		} else if first == nil {
			first = fmt.Errorf("building halden (or name a built one with --halden): %w\n%s", err, out)
		}
	}
	return first
}

func (r *run) startSwitch() (err error) {
	c := emulator.Config{Delays: r.world.Delays, Jitter: r.Network.Jitter.D(), Loss: r.Network.LossPercent / 100}
	hidden := r.BehindNAT()
	for node, site := range r.world.SiteOf {
		mbit := r.Network.WitnessMbit
		if r.IsReplica(node) {
			mbit = r.Network.AuthorityMbit
		}
		c.Nodes = append(c.Nodes, emulator.Node{Site: site, Mbit: mbit, NAT: hidden[node]})
	}
	r.network, err = emulator.Start(c)
	return err
}

// layOut makes the program, keys and configuration, all new.
func (r *run) layOut(ctx context.Context) (*config.Network, error) {
	dir := r.nodesDir()
	plan, err := load.Plan(r.Scenario, r.zone, dir)
	if err != nil {
		return nil, err
	}
	plan.Replica.Profile, plan.Witness.Profile = r.Profile, r.Profile
	if plan.Replica.Rebuild {
		r.note("the replicas ran with rebuild set, which stands for the operator's decision after a majority of their disks is lost")
	}
	for node := range r.Nodes() {
		listen := r.network.Listen(node).String()
		site := config.Site{Listen: listen, HTTP: listen, Advertise: r.network.Advertise(node).String(), Country: r.world.Site(node).Country}
		if r.IsReplica(node) {
			plan.Replicas = append(plan.Replicas, site)
		} else {
			plan.Witnesses = append(plan.Witnesses, site)
		}
	}

	built := make(chan error, 1)
	if plan.Program = r.Halden; r.Halden == "" {
		plan.Program = filepath.Join(dir, "halden")
		go func() { built <- Build(ctx, plan.Program) }()
	} else {
		r.note("the nodes ran the program given with --halden, whatever its commit")
		close(built)
	}
	network, err := config.LayOut(plan)
	if buildErr := <-built; buildErr != nil {
		return nil, buildErr
	}
	if err == nil && !r.SendZone {
		err = r.handOutZone(network)
	}
	return network, err
}

// handOutZone gives every witness the first statement's batch, as if it had been
// sent already. That is gigabytes through one switch and onto one disk, all before
// time 0. A witness that loses its folder has to fetch it like anything else.
func (r *run) handOutZone(network *config.Network) error {
	if err := network.HandOut(zone.FirstChanges(r.zone)); err != nil {
		return fmt.Errorf("handing out the first zone (--send-zone does without): %w", err)
	}
	r.note("the witnesses were given the first zone's batch as a file, before time 0")
	return nil
}

// useLabBuild swaps the program of the nodes that may have to lie, keep a wrong clock or have a slow disk.
func (r *run) useLabBuild() error {
	for _, replicas := range []bool{false, true} {
		if !slices.ContainsFunc(r.Faults, func(f scenario.Fault) bool {
			return f.Do.NeedsLabBuild() && f.Who.Pick.Replicas() == replicas
		}) {
			continue
		}
		self, err := os.Executable()
		if err != nil {
			return err
		}
		role := ""
		for node, p := range r.fleet.processes {
			if r.IsReplica(node) == replicas {
				p.labBuild, p.Argv, role = true, []string{self, "node", p.Role, p.Config}, p.Role
			}
		}
		r.note("each %s process was the lab's build, which can lie, keep a wrong clock and slow its disk", role)
	}
	return nil
}

// warmUpTimeout is how long the start may go without any progress.
const warmUpTimeout = 3 * time.Minute

// warmUp returns when all nodes are up and ten statements have been published.
func (r *run) warmUp(ctx context.Context) error {
	var up atomic.Int64
	var packets emulator.Stats
	progress, moved, said := 0, time.Now(), time.Now()
	for asking := false; ; {
		head, ready := int(r.load.Head()), int(up.Load())
		r.copyEarly(ctx, max(load.WarmUp-head, 0))
		if head >= load.WarmUp && ready == r.Nodes() {
			return nil
		}
		if head > 0 && !asking {
			asking = true
			r.countReady(ctx, &up)
		}
		if crashes := r.fleet.crashed(); len(crashes) > 0 {
			return fmt.Errorf("%s (see %s)", crashes[0], r.nodesDir())
		}
		if now := min(head, load.WarmUp) + ready; now > progress {
			progress, moved = now, time.Now()
		} else if time.Since(moved) > warmUpTimeout+r.Interval.D() {
			return fmt.Errorf("the network did not start: %d statements are published, and %d nodes are ready (see %s)", head, ready, r.nodesDir())
		}
		if time.Since(said) > 5*time.Second {
			total := r.network.Stats()
			lately := total.Since(packets)
			packets, said = total, time.Now()
			r.say("starting: %d statements, %d nodes ready; %d more packets, p99 late by %v",
				head, ready, lately.Packets, lately.Lateness(0.99).Round(time.Millisecond))
		}
		if err := load.SleepUntil(ctx, time.Now().Add(20*time.Millisecond)); err != nil {
			return err
		}
	}
}

// countReady counts each node once it says that it is ready, in the background.
func (r *run) countReady(ctx context.Context, up *atomic.Int64) {
	const askers = 32
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for first := range askers {
		r.background.Go(func() {
			for node := first; node < r.Nodes() && ctx.Err() == nil; {
				if _, err := load.Get(ctx, client, r.fleet.processes[node].URL+"/readyz", 10*time.Second); err != nil {
					load.SleepUntil(ctx, time.Now().Add(200*time.Millisecond))
					continue
				}
				up.Add(1)
				node += askers
			}
		})
	}
}
