package main

import (
	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/oracle"
	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/setup"
)

func init() {
	cmd := &cobra.Command{
		Use:   "oracle",
		Short: "Give out a private log's passes, without seeing the names",
		Long: `Answer requests for the passes with which readers find and open a private log's entries.
A request is a random point, so the oracle learns who asks and when, and no name.
Its limits on each client's rate are all that slows guessing. docs/private-log.md is the guide.`,
		Example: "  halden oracle --config /var/lib/halden/oracle/oracle.toml",
		Args:    cobra.NoArgs,
	}
	file := cmd.Flags().String("config", "oracle.toml", "the configuration `file`")
	cmd.RunE = func(*cobra.Command, []string) error {
		c, err := config.ReadOracle(*file)
		if err != nil {
			return err
		}
		return node.RunOracle(cmd.Context(), c, logTo(cmd))
	}
	root.AddCommand(cmd)
}

func setupOracle(m *setup.Machine) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "oracle",
		Short:   "Start halden oracle, which gives out a private log's passes",
		Example: "  halden setup oracle --pass-keys pass.keys --rates 192.0.2.0/24=5000",
		Args:    cobra.NoArgs,
	}
	var c config.Oracle
	flags := cmd.Flags()
	flags.StringVar(&c.PassKeys, "pass-keys", "", "a copy of the blinder's `file` of keys for passes (required)")
	flags.StringVar(&c.HTTP, "http", ":7485", "the TCP `address` at which to serve readers")
	flags.IntVar(&c.Rate, "rate", oracle.DefaultRate, "the passes a second for each IPv4 /24 or IPv6 /48")
	listVar(flags, &c.Rates, "rates", "a known resolver's `NETWORK=RATE`, such as 192.0.2.0/24=5000 (may be repeated)")
	cmd.MarkFlagRequired("pass-keys")
	cmd.RunE = func(*cobra.Command, []string) error { return m.Oracle(cmd.Context(), c) }
	return cmd
}
