package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/lab/hosts"
	"halden.example/halden/lab/runner"
)

// These are the steps of a run on many machines, in order.
func init() {
	root.AddCommand(layoutCommand(), serveCommand(), measureCommand(), packCommand(), mergeCommand())
}

func required(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage)
	cmd.MarkFlagRequired(name)
}

// withLayout makes a command's body of one whose first argument is a layout.
func withLayout(body func(cmd *cobra.Command, l *hosts.Layout, rest []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		l, err := hosts.Open(args[0])
		if err != nil {
			return err
		}
		return body(cmd, l, args[1:])
	}
}

func layoutCommand() *cobra.Command {
	var play playFlags
	var listFile, out, halden string
	cmd := &cobra.Command{
		Use:     "layout FILE --hosts FILE --out DIR",
		Short:   "Lay a scenario out as plain files for many machines",
		Example: "  halden-lab layout lab/scenarios/steady.json --hosts hosts.json --out out/layout",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err1 := play.load(args[0])
			list, err2 := hosts.ReadList(listFile)
			dir, err3 := filepath.Abs(out)
			self, err4 := os.Executable()
			if err := errors.Join(err1, err2, err3, err4); err != nil {
				return err
			}
			zone, _, err := s.FirstZone(play.data)
			if err != nil {
				return err
			}
			if err := hosts.LayOut(dir, s, list, zone); err != nil {
				return err
			}
			bin := filepath.Join(dir, "bin")
			if err := copyProgram(self, filepath.Join(bin, "halden-lab")); err != nil {
				return err
			}
			if halden != "" {
				err = copyProgram(halden, filepath.Join(bin, "halden"))
			} else {
				err = runner.Build(cmd.Context(), filepath.Join(bin, "halden"))
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Copy %s to each of the %d hosts, and there run: %s HOST DATA RECORDS --first\n",
					out, len(list.Hosts), filepath.Join(out, "start"))
			}
			return err
		},
	}
	play.add(cmd)
	required(cmd, &listFile, "hosts", "the `file` that lists the hosts")
	required(cmd, &out, "out", "a new `folder`")
	cmd.Flags().StringVar(&halden, "halden", "", "take this `program` instead of building halden")
	return cmd
}

func copyProgram(from, to string) error {
	program, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(to), 0o755), os.WriteFile(to, program, 0o755))
}

func serveCommand() *cobra.Command {
	var share hosts.Share
	var first, prepare bool
	var start int64
	cmd := &cobra.Command{
		Use:    "serve LAYOUT --host NAME --data DIR --records DIR",
		Short:  "Do the work of a layout's start script",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: withLayout(func(cmd *cobra.Command, l *hosts.Layout, _ []string) error {
			if prepare {
				return l.Prepare(share, first)
			}
			if start != 0 {
				share.Start = time.Unix(start, 0)
			}
			return l.Serve(cmd.Context(), share)
		}),
	}
	required(cmd, &share.Host, "host", "this host's `name`")
	required(cmd, &share.Data, "data", "the `folder` for the nodes' data")
	required(cmd, &share.Records, "records", "the `folder` for logs and records")
	cmd.Flags().Int64Var(&start, "start", 0, "cause the scenario's faults, with time 0 at these Unix `seconds`")
	cmd.Flags().BoolVar(&prepare, "prepare", false, "only write the nodes' configuration, which must be done first")
	cmd.Flags().BoolVar(&first, "first", false, "with --prepare, give the witnesses their first signing records")
	return cmd
}

func measureCommand() *cobra.Command {
	var out string
	var start int64
	cmd := &cobra.Command{
		Use:   "measure LAYOUT --out DIR",
		Short: "Play a layout's clients, from a host at the first authority site",
		Long: `Measure waits until the network publishes, plays the scenario's changes and readers,
and records them. Meanwhile DIR/now.json names time 0 and the hosts of the leader
and of the busiest relays. Ctrl-C or SIGTERM ends the run early, with a whole record.`,
		Example: "  layout/bin/halden-lab measure layout --out measured",
		Args:    cobra.ExactArgs(1),
		RunE: withLayout(func(cmd *cobra.Command, l *hosts.Layout, _ []string) error {
			return l.Measure(cmd.Context(), out, time.Unix(start, 0), func(format string, args ...any) {
				fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
			})
		}),
	}
	required(cmd, &out, "out", "the `folder` for the record")
	cmd.Flags().Int64Var(&start, "start", 0, "let time 0 be no earlier than these Unix `seconds`")
	return cmd
}

func packCommand() *cobra.Command {
	var share hosts.Share
	var out string
	cmd := &cobra.Command{
		Use:     "pack LAYOUT --host NAME --records DIR --out DIR",
		Short:   "Pack a host's records so far into one small file",
		Example: "  layout/bin/halden-lab pack layout --host alpha --records /var/tmp/records --out packs",
		Args:    cobra.ExactArgs(1),
		RunE: withLayout(func(_ *cobra.Command, l *hosts.Layout, _ []string) error {
			file, err := l.Pack(share)
			if err != nil {
				return err
			}
			return errors.Join(os.MkdirAll(out, 0o755), os.WriteFile(filepath.Join(out, share.Host+".pack"), file, 0o644))
		}),
	}
	required(cmd, &share.Host, "host", "this host's `name`")
	required(cmd, &share.Records, "records", "the `folder` of records that the start script was given")
	required(cmd, &out, "out", "the `folder` that gets NAME.pack")
	return cmd
}

func mergeCommand() *cobra.Command {
	var faults, out string
	var scripted bool
	cmd := &cobra.Command{
		Use:     "merge LAYOUT DIR... --faults FILE --out DIR",
		Short:   "Merge the hosts' records into one history, check it and report",
		Long:    "Merge finds the hosts' packs and the client's record at any depth in the folders given.",
		Example: "  halden-lab merge out/layout out/packs out/measured --faults faults.json --out out/merged",
		Args:    cobra.MinimumNArgs(2),
		RunE: withLayout(func(cmd *cobra.Command, l *hosts.Layout, dirs []string) error {
			r, err := l.Merge(faults, scripted, dirs, out)
			if err != nil {
				return err
			}
			return conclude(cmd, r, out)
		}),
	}
	cmd.Flags().BoolVar(&scripted, "scripted", false, "the hosts were given --start, and so caused the scenario's faults as well")
	required(cmd, &faults, "faults", "the `file` that lists the faults that were caused")
	required(cmd, &out, "out", "the `folder` for the report and the history")
	return cmd
}
