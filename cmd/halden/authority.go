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
	Long: `Run one replica of the authority. One replica leads: it issues a statement at every
tick and collects the witnesses' cosignatures. Any other can take over, even
alone and with an empty data folder. Any replica takes changes and serves the
log. "halden keygen authority" writes the key and the configuration file.`,
	Example: "  halden authority --config /etc/halden/authority.toml",
	Args:    cobra.NoArgs,
}

const rebuildWarning = `a rebuild replaces the list of replicas with authorities, and so shuts out any other. Lost or old
disks need none. See "New addresses" in docs/authority.md.`

func init() {
	flags := authorityCommand.Flags()
	file := flags.String("config", "authority.toml", "the configuration `file`")
	// Off by default: [config.Replica.Rebuild] says why, and when to give it.
	rebuild := flags.Bool("rebuild", false, "replace the list of replicas with authorities, if the listed ones are gone for good")
	orders := flags.String("orders", "", "`whose` orders hold if a folder of version 5 and the witnesses differ: folder or witnesses")
	authorityCommand.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := config.ReadReplica(*file)
		if err != nil {
			return err
		}
		c.Orders = *orders
		if c.Rebuild = c.Rebuild || *rebuild; c.Rebuild {
			warn(cmd, rebuildWarning)
		}
		go procs.Ration(cmd.Context())
		return node.RunReplica(cmd.Context(), c, node.Hooks{})
	}
	root.AddCommand(authorityCommand)
}
