package main

import (
	"os"

	"github.com/spf13/cobra"

	"halden.example/halden/lab/growth"
)

func init() {
	var plot string
	cmd := &cobra.Command{
		Use:     "growth REPORT...",
		Short:   "Compare runs of one scenario at several sizes, in a table and a plot",
		Example: "  halden-lab growth docs/growth/*.json out/steady-500 --plot docs/growth/plot.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			runs, err := growth.Load(args...)
			if err != nil {
				return err
			}
			if growth.Table(cmd.OutOrStdout(), runs); plot == "" {
				return nil
			}
			return os.WriteFile(plot, growth.Plot(runs), 0o644)
		},
	}
	cmd.Flags().StringVar(&plot, "plot", "", "draw the plot into this SVG `file`")
	root.AddCommand(cmd)
}
