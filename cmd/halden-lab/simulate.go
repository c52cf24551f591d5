package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/lab/history"
	"halden.example/halden/lab/sim"
)

type simulateFlags struct {
	playFlags
	out, trace, with, profile string
	sendZone                  bool
	cores                     uint
	first, seeds              uint64
}

func init() {
	var f simulateFlags
	cmd := &cobra.Command{
		Use:   "simulate [FILE]",
		Short: "Run the real machines on virtual time, from seeds or from a scenario",
		Long: `Simulate runs the real witnesses and replicas in one process, on virtual time, with
fake signatures, and checks the promises and the signing rules.

Without a file it plays seeds. Each stands for a small network and a storm of faults,
and replays exactly. With a file it plays that scenario, to the same report as run.`,
		Example: `  halden-lab simulate --seeds 100000
  halden-lab simulate --seeds 10000 --with thinking
  halden-lab simulate --seed 4711 --trace 4711.txt
  halden-lab simulate lab/scenarios/steady.json --witnesses 10000 --duration 30 --out out/large`,
		Args: cobra.MaximumNArgs(1),
		RunE: f.run,
	}
	f.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.out, "out", "", "with a file: the `folder` for the report and the history")
	// Off by default, as in run.go, which says why and when to give it.
	flags.BoolVar(&f.sendZone, "send-zone", false, "with a file: have the leader send the first zone, instead of giving each witness a copy")
	// It replays overload that feeds itself: 800 witnesses on two processors showed waits of 2.7 s and rising. It is off
	// because real witnesses have a machine each. Give it to explain a run on a crowded machine. See
	// journal/overload-must-not-feed-itself.md.
	flags.UintVar(&f.cores, "cores", 0, "with a file: make the witnesses share `N` processors (default: one each)")
	flags.Uint64Var(&f.first, "seed", 1, "the first `seed`")
	flags.Uint64Var(&f.seeds, "seeds", 1, "how many seeds to play")
	flags.StringVar(&f.with, "with", "", "skip the seeds that have no such `fault`, such as wipe or equivocate; or play other storms: stories, relayed, paged, handover, fail_over, last_replica, or thinking")
	flags.StringVar(&f.trace, "trace", "", "write everything that happens in one run to this `file`")
	flags.StringVar(&f.profile, "cpuprofile", "", "write a profile of the simulator itself to this `file`")
	root.AddCommand(cmd)
}

func (f *simulateFlags) run(cmd *cobra.Command, args []string) (err error) {
	var trace io.Writer
	if f.trace != "" {
		if f.seeds != 1 {
			return errors.New("--trace is for one run: name it with --seed, and leave out --seeds")
		}
		file, failed := os.Create(f.trace)
		if failed != nil {
			return failed
		}
		buffered := bufio.NewWriter(file)
		defer func() { err = errors.Join(err, buffered.Flush(), file.Close()) }()
		trace = buffered
	}
	collectSeldom()
	if f.profile != "" {
		file, failed := os.Create(f.profile)
		if failed != nil {
			return failed
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if len(args) == 1 {
		return f.playFile(cmd, args[0], trace)
	}
	return f.playSeeds(cmd, trace)
}

// collectSeldom suits the simulator, which makes much garbage and keeps little.
func collectSeldom() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(400)
		debug.SetMemoryLimit(12 << 30)
	}
}

func (f *simulateFlags) playFile(cmd *cobra.Command, path string, trace io.Writer) error {
	if f.out == "" {
		return errors.New("name a folder for the report with --out")
	}
	s, err := f.load(path)
	if err != nil {
		return err
	}
	useHugePages()
	r, h, err := sim.Play(cmd.Context(), s, sim.Options{
		Data: f.data, SendZone: f.sendZone, Cores: int(f.cores), Trace: trace,
	})
	if err != nil {
		return err
	}
	if err := h.Save(filepath.Join(f.out, "history")); err != nil {
		return err
	}
	r.Notes = append(r.Notes, f.notes...)
	return conclude(cmd, r, f.out)
}

func (f *simulateFlags) playSeeds(cmd *cobra.Command, trace io.Writer) error {
	out, began := cmd.OutOrStdout(), time.Now()
	var played, failed, published, steps, excused int
	count := func(o sim.Outcome) {
		played, published, steps, excused = played+1, published+o.Published, steps+o.Steps, excused+o.Excused
		if played%10_000 == 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "%d seeds in %v\n", played, time.Since(began).Round(time.Second))
		}
		if len(o.Violations) == 0 {
			return
		}
		failed++
		said := map[history.Promise]int{}
		for _, v := range o.Violations {
			if said[v.Promise]++; said[v.Promise] <= 2 {
				fmt.Fprintf(out, "seed %d: %v\n", o.Seed, v)
			}
		}
	}
	if trace != nil {
		if outcome, played := sim.TryWith(f.first, f.with, trace); played {
			count(outcome)
		}
	} else {
		sim.TryMany(cmd.Context(), f.first, f.seeds, f.with, count)
	}
	fmt.Fprintf(out, "%d seeds from %d, with fake signatures, in %v: %d failed.\n", played, f.first, time.Since(began).Round(time.Millisecond), failed)
	fmt.Fprintf(out, "%d statements were published in %d steps; %d witnesses came under the known limit for old disks.\n", published, steps, excused)
	if failed > 0 {
		fmt.Fprintln(out, "To see why, play one again with --seed N --trace FILE, and any --with as before.")
		return errFailed
	}
	return cmd.Context().Err()
}
