package main

import (
	"github.com/spf13/cobra"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/ops/config"
)

var authorityCommand = &cobra.Command{
	Use:   "authority",
	Short: "Run a replica of the authority",
	Long: `Run one replica of the authority. The replicas elect a leader, which issues a
statement at every tick and collects the witnesses' cosignatures. Any replica
takes changes and serves the log. "halden keygen authority" writes the key and
the configuration file.`,
	Example: "  halden authority --config /etc/halden/authority.toml",
	Args:    cobra.NoArgs,
}

func init() {
	flags := authorityCommand.Flags()
	file := flags.String("config", "authority.toml", "the configuration `file`")
	rebuild := flags.Bool("rebuild", false, "start again from what the witnesses hold, after most replicas have lost their disks")
	authorityCommand.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := config.ReadReplica(*file)
		if err != nil {
			return err
		}
		c.Rebuild = c.Rebuild || *rebuild
		go procs.Ration(cmd.Context())
		return node.RunReplica(cmd.Context(), c, node.Hooks{})
	}
	root.AddCommand(authorityCommand)
}
