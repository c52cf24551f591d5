package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"halden.example/halden/lab/history"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:     "check DIR",
		Short:   "Check the history of a run against the promises",
		Example: "  halden-lab check out/smoke",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := filepath.Join(args[0], "history")
			if _, err := os.Stat(dir); err != nil {
				dir = args[0]
			}
			h, err := history.Load(dir)
			if err != nil {
				return err
			}
			found, err := history.Check(h)
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "checked %d statements, %d submissions, %d reads, %d rounds of pieces and %d ticks\n",
				len(found.Published), len(h.Submissions), len(h.Reads), len(h.Releases), len(h.Ticks))
			for _, v := range found.Violations {
				fmt.Fprintln(out, "VIOLATION", v)
			}
			if len(found.Violations) > 0 {
				return errFailed
			}
			fmt.Fprintln(out, "every promise held")
			return nil
		},
	})
}
