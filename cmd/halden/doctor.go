package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/ops/doctor"
)

func init() {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check a node's keys, roster, disk, clock and network, and say what to fix",
		Long: `Check a witness or a replica, on its machine and as its user. With --server, a
replica also compares clocks, and tries to reach the witness from outside. The
status is 1 if any check fails.`,
		Example: "  halden doctor --config witness.toml --server https://root.example",
		Args:    cobra.NoArgs,
	}
	file := cmd.Flags().String("config", "witness.toml", "the configuration `file` of a witness or a replica")
	servers := listVar(cmd.Flags(), new([]string), "server", "the `URL` of a replica (may be repeated)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		failed := 0
		doctor.Examine(cmd.Context(), *file, *servers, func(f doctor.Finding) {
			fmt.Fprintf(cmd.OutOrStdout(), "%-4s  %-8s  %s\n", f.Verdict, f.Topic, f.Seen)
			if f.Fix != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "%16s-> %s\n", "", f.Fix)
			}
			if f.Verdict == doctor.Bad {
				failed++
			}
		})
		if failed > 0 {
			return fmt.Errorf("%d of the checks failed", failed)
		}
		return nil
	}
	root.AddCommand(cmd)
}
