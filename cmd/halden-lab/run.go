package main

import (
	"github.com/spf13/cobra"

	"halden.example/halden/lab/runner"
)

func init() {
	var play playFlags
	var o runner.Options
	cmd := &cobra.Command{
		Use:   "run FILE --out DIR",
		Short: "Play a scenario with real processes on this machine",
		Example: `  halden-lab run lab/scenarios/smoke.json --out out/smoke
  halden-lab run lab/scenarios/quarter.json --witnesses 200 --duration 40 --out out/trial`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := play.load(args[0])
			if err != nil {
				return err
			}
			o.Data, o.Progress = play.data, cmd.ErrOrStderr()
			r, err := runner.Run(cmd.Context(), s, o)
			if err != nil {
				return err
			}
			r.Notes = append(play.notes, r.Notes...)
			return conclude(cmd, r, o.Out)
		},
	}
	play.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.Out, "out", "", "the `folder` for the report, the history and the nodes' files")
	flags.StringVar(&o.Halden, "halden", "", "run this `program` instead of building halden")
	flags.StringVar(&o.NewHalden, "new-halden", "", "the `program` to which the scenario upgrades nodes from --halden")
	// Off by default: Node.Profile in package config says why, and when to give it.
	flags.BoolVar(&o.Profile, "pprof", false, "have every node serve /debug/pprof/")
	// It tries the spreading of the first zone too. It is off because that comes before time 0, and with 2,000 witnesses
	// on one machine took about 65 s, against under 10 s for a zone of four records. Give it to try the start of a log.
	// The gain was not measured. See journal/a-switch-among-two-thousand-processes.md.
	flags.BoolVar(&o.SendZone, "send-zone", false, "have the leader send the first zone, instead of giving each witness a copy")
	// It saves 2 to 3% of a witness's CPU. It is off because the table is worth more. Give it to compare CPU time
	// with a release that keeps no timelines. See journal/where-the-time-goes-by-phase.md.
	flags.BoolVar(&o.NoTable, "no-table", false, "have the nodes keep no timelines, and print no table of phases")
	// It leaves the ledgers and signing records to be looked into. It is off because each node has a copy of the log. Give
	// it to trace a failure. Neither gain nor cost was measured, and there is no journal entry.
	flags.BoolVar(&o.Keep, "keep", false, "keep the nodes' data folders")
	// It starts a run that the estimate of cores, memory and threads would refuse. It is off because such a run is late
	// for the machine's sake, or dies. Give it if the estimate is wrong, or times do not matter. The gain was not
	// measured, and there is no journal entry.
	flags.BoolVar(&o.Force, "force", false, "start even if the machine seems too small")
	cmd.MarkFlagRequired("out")
	root.AddCommand(cmd)
}
