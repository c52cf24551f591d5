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

const rebuildWarning = `a rebuild goes on from what the witnesses have signed, and waits a minute for the silent.
If nodes of version 5 had a statement pending and only those signed it, this authority will issue a second one
at its number, and they will hold evidence against it. No client can be misled by that. To make it
unlikely, have as many witnesses reachable as you can, above all after an outage. Changes that were
waiting, and so not confirmed, may be lost. See "Rebuild" in docs/authority.md.`

func init() {
	flags := authorityCommand.Flags()
	file := flags.String("config", "authority.toml", "the configuration `file`")
	// Off by default: [config.Replica.Rebuild] says why, and when to give it.
	rebuild := flags.Bool("rebuild", false, "start again from what the witnesses hold, after most replicas have lost their disks")
	authorityCommand.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := config.ReadReplica(*file)
		if err != nil {
			return err
		}
		if c.Rebuild = c.Rebuild || *rebuild; c.Rebuild {
			warn(cmd, rebuildWarning)
		}
		go procs.Ration(cmd.Context())
		return node.RunReplica(cmd.Context(), c, node.Hooks{})
	}
	root.AddCommand(authorityCommand)
}
