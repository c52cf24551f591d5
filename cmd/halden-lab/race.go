package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/lab/race"
)

func init() {
	var o race.Options
	cmd := &cobra.Command{
		Use:   "race --out DIR",
		Short: "Race Halden against a Knot secondary, behind one Knot that signs",
		Long: `Have Knot sign a registry's zone, and follow it both with a Knot secondary and with
Halden, through to "halden resolver". Time the first load, a stream of updates, and
a takedown during a re-signing. After each, check that both serve the same records.

It exits with 1 if they do not, or if Halden stops or does not catch up.`,
		Example: "  halden-lab race --delegations 1000000 --nsec3 --out out/race",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			o.Say = func(format string, args ...any) {
				fmt.Fprintln(out, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
			}
			result, lost := race.Run(cmd.Context(), o)
			if lost != nil && !errors.Is(lost, race.ErrLost) {
				return lost
			}
			text, err := json.MarshalIndent(result, "", "  ")
			if err = errors.Join(err, result.Table(out), os.WriteFile(filepath.Join(o.Out, "race.json"), text, 0o644)); err != nil {
				return err
			}
			if lost != nil {
				fmt.Fprintf(out, "\n%v\n", lost)
				return errFailed
			}
			fmt.Fprintf(out, "\nBoth served the same records after each phase, and %d at the end.\n", result.Records)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Out, "out", "", "the `folder` for race.json and the logs, and meanwhile for the data (required)")
	flags.IntVar(&o.Delegations, "delegations", 100_000, "the size of the zone")
	flags.BoolVar(&o.NSEC3, "nsec3", false, "sign with NSEC3 and opt-out, in place of NSEC")
	flags.Float64Var(&o.Rate, "rate", 50, "updates a second")
	flags.DurationVar(&o.Duration, "duration", 30*time.Second, "how long the updates go on")
	flags.IntVar(&o.Witnesses, "witnesses", 4, "how many witnesses")
	flags.IntVar(&o.Replicas, "replicas", 3, "how many replicas, from 1 to 3")
	flags.StringSliceVar(&o.Skip, "skip", nil, "leave out these `phases`: updates, re-signing")
	flags.BoolVar(&o.BelieveIXFR, "believe-ixfr", false, "set believe_ixfr at the replicas, which otherwise have the default settings")
	flags.DurationVar(&o.Patience, "patience", 30*time.Minute, "how long any one step may take")
	flags.StringVar(&o.Halden, "halden", "", "run this `program` instead of building halden")
	flags.BoolVar(&o.Profile, "pprof", false, "have the replicas and the witnesses serve /debug/pprof/")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	root.AddCommand(cmd)
}
