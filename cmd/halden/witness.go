package main

import (
	"github.com/spf13/cobra"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/status"
)

var witnessCommand = &cobra.Command{
	Use:   "witness",
	Short: "Run a witness",
	Long: `Run a witness: check each of the authority's statements against a copy of the
zone, cosign it, relay for others, and serve the log over HTTP. "halden keygen
witness" writes its keys and its configuration file.`,
	Example: "  halden witness --config /etc/halden/witness.toml",
	Args:    cobra.NoArgs,
}

var witnessConfigFile string

func init() {
	witnessCommand.PersistentFlags().StringVar(&witnessConfigFile, "config", "witness.toml", "the configuration `file`")
	witnessCommand.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := config.ReadWitness(witnessConfigFile)
		if err != nil {
			return err
		}
		return node.RunWitness(cmd.Context(), c, status.WitnessPage, node.Hooks{})
	}
	root.AddCommand(witnessCommand)
}
