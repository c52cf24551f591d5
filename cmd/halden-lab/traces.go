package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"halden.example/halden/lab/sim"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "traces",
		Short: "Print the hashes of 200 simulated storms, to show that a change has altered no behaviour",
		Long: `Traces plays 200 storms, among them handovers, fail-overs and drafts that go by the
relays. For each it prints a hash of every message, log line and fault, and the flags
with which "simulate --trace FILE" shows that storm.`,
		Example: `  halden-lab traces >before.txt`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			collectSeldom()
			hashes, err := sim.HashTraces(cmd.Context())
			if err != nil {
				return err
			}
			for _, h := range hashes {
				fmt.Fprintf(cmd.OutOrStdout(), "%.16s %7d steps, %d violations: --seed %d --with=%s\n", h.Hash, h.Steps, len(h.Violations), h.Seed, h.With)
			}
			return nil
		},
	})
}
