package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/lab/search"
	"halden.example/halden/lab/strategy"
)

type attackFlags struct {
	search.Arena
	first, count int64
	tactics      []string
	seats        string
	search       time.Duration
	shrink, out  string
	limit        float64
	parallel     int
}

func init() {
	var f attackFlags
	cmd := &cobra.Command{
		Use:   "attack",
		Short: "Search, in the simulator, for the strategies with which liars do the most harm",
		Long: `Attack has a quarter of the witnesses collude, with one strategy after another, and prints
a line for each: the waits, what the busiest honest replica and witness did in a second,
how long the simulation took, and the strategy. With --search it then varies the worst.

Any number is a strategy. To share the work among machines, give each its own numbers.`,
		Example: `  halden-lab attack --strategy 1000 --strategies 50
  halden-lab attack --strategy 1000 --strategies 8 --search 30m --edge --out out/edge
  halden-lab attack --witnesses 400 --tactics 'ignore Piece peers=50; pester * to=leader rate=100'`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.Data, "data", "", "the `folder` with root-zone/ and rtt/ (default: a built-in zone and distance model)")
	flags.IntVar(&f.Witnesses, "witnesses", 2000, "play with `N` witnesses")
	flags.Float64Var((*float64)(&f.Duration), "duration", 30, "play each strategy for this many `seconds`")
	flags.Float64Var(&f.Changes, "changes", 20, "submit this `many` changes a second")
	flags.IntVar(&f.Burst, "burst", 0, "also submit one batch of this `many` delegations, 5 s in")
	// It tries the promise of time where it has least to spare: spoilers-at-the-edge took 2,954 ms against the first
	// stream. It is off because the slow paths then make most of the wait, and not the strategy. Give it after a change to
	// a round's timing. See journal/an-adversary-that-is-not-a-list-of-tricks.md.
	flags.BoolVar(&f.Edge, "edge", false, "put every honest witness at the limit of able: 300 ms and 10% each way")
	// It lets the liars attack a claim too, and with --edge it found a tick of 5.0 s. It is off because the promise
	// does not cover the ticks around the restart. Give it after a change to lodging or claims. See
	// journal/bugs/F443-a-restart-on-the-worst-paths.md.
	flags.BoolVar(&f.Sole, "sole", false, "play one replica, which restarts halfway")
	flags.Int64Var(&f.first, "strategy", 1, "the `number` of the first strategy, and the seed of the network for --tactics")
	flags.Int64Var(&f.count, "strategies", 0, "how many strategies to draw (default 1, or none with --tactics)")
	flags.StringArrayVar(&f.tactics, "tactics", nil, "first play this `strategy`, as a line of the output has it; may be repeated")
	flags.StringVar(&f.seats, "seats", "30% nearest", "with --tactics: `who` lies, besides those picked at random")
	flags.DurationVar(&f.search, "search", 0, "vary the worst strategies until this much `time` has passed")
	flags.StringVar(&f.shrink, "shrink", "", "at the end, take from the worst strategy all that this `harm` does not need, such as mean-wait")
	flags.Float64Var(&f.limit, "limit", 3000, "fail if a wait is over this many `milliseconds`")
	flags.IntVar(&f.parallel, "parallel", runtime.GOMAXPROCS(0), "play `N` strategies at a time; each takes about 1 MB a witness")
	flags.StringVar(&f.out, "out", "", "keep the worst strategies, and all that fail, as scenarios in this `folder`")
	root.AddCommand(cmd)
}

func (f *attackFlags) run(cmd *cobra.Command, _ []string) error {
	given, err := f.given()
	if err != nil {
		return err
	}
	if len(given) == 0 {
		f.count = max(f.count, 1)
	}
	shrinkFor := slices.IndexFunc(search.Harms, func(h search.Harm) bool { return h.Name == f.shrink })
	if f.shrink != "" && shrinkFor < 0 {
		return fmt.Errorf("--shrink: want one of %v", search.Harms)
	}

	out, began := cmd.OutOrStdout(), time.Now()
	var played, failed int
	s := search.Search{Arena: f.Arena, Given: given, First: f.first, Count: f.count}
	s.More = func() bool { return time.Since(began) < f.search }
	s.Played = func(r search.Result) {
		fmt.Fprintln(out, r)
		if played++; r.Violation != "" || r.Worst > report.Millis(f.limit) {
			failed++
			f.save(cmd, r.Name, r)
		}
	}
	worst, err := s.Run(cmd.Context(), max(f.parallel, 1))
	if err != nil {
		return err
	}
	for _, harm := range search.Harms {
		if f.save(cmd, harm.Name, worst[harm.Name]); f.search > 0 {
			fmt.Fprintf(out, "# %s: %v\n", harm, worst[harm.Name])
		}
	}
	fmt.Fprintf(out, "# %d strategies at %d witnesses in %v: the worst wait was %v, and %d failed.\n",
		played, f.Witnesses, time.Since(began).Round(time.Second), worst[search.Harms[0].Name].Worst, failed)
	if shrinkFor >= 0 {
		shrunk, err := f.Shrink(cmd.Context(), worst[f.shrink], search.Harms[shrinkFor], func(r search.Result) { fmt.Fprintln(out, "# shrunk:", r) })
		if err != nil {
			return err
		}
		f.save(cmd, "shrunk", shrunk)
	}
	if failed > 0 {
		return errFailed
	}
	return nil
}

// given returns the attacks that --tactics and --seats describe.
func (f *attackFlags) given() (attacks []search.Attack, err error) {
	var seats search.Seats
	if _, err := fmt.Sscanf(f.seats, "%d%% %s", &seats.Percent, &seats.Pick); err != nil {
		return nil, fmt.Errorf("--seats: want a share of the gang and a pick, such as \"30%% nearest\", not %q", f.seats)
	}
	for i, text := range f.tactics {
		tactics, err := strategy.Parse(text)
		if err != nil {
			return nil, fmt.Errorf("--tactics: %w", err)
		}
		attacks = append(attacks, search.Attack{Name: fmt.Sprint("given-", i+1), Seed: f.first, Seats: seats, Strategy: tactics})
	}
	return attacks, nil
}

// save writes r's scenario. A search is not given up because that fails: its line has all that is needed.
func (f *attackFlags) save(cmd *cobra.Command, name string, r search.Result) {
	if f.out == "" {
		return
	}
	s := f.Scenario(r.Attack)
	s.About, _, _ = strings.Cut(strings.TrimSpace(r.String()), " | ")
	if err := saveScenario(filepath.Join(f.out, name+".json"), s); err != nil {
		cmd.PrintErrln("halden-lab:", err)
	}
}

func saveScenario(path string, s *scenario.Scenario) error {
	data, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}
