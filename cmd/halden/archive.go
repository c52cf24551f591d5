package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/node"
	"halden.example/halden/internal/node/archive"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/setup"
)

func init() {
	var c archive.Config
	cmd := &cobra.Command{
		Use:   "archive",
		Short: "Keep a copy of the whole log, and serve it to anyone",
		Long: `Follow the log from its first statement, verify all of it, and answer every request
that a replica answers for readers, full certificates included. An archive has no
key, needs nobody's consent, and is trusted by nobody. docs/archive.md is the guide.`,
		Example: "  halden archive --roster first-roster.txt --server https://root.example --data /var/lib/halden-archive",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	roster, address := flags.String("roster", "", "the `file` of the log's first roster (required)"), addArchiveAddress(cmd)
	listVar(flags, &c.Servers, "server", "the `URL` of a replica, archive, witness or cache (required; may be repeated, the preferred first)")
	flags.StringVar(&c.Data, "data", "", "the `folder` for the log (required)")
	addOutsideWitnesses(cmd, &c.Outside)
	for _, name := range []string{"roster", "server", "data"} {
		cmd.MarkFlagRequired(name)
	}
	cmd.RunE = func(*cobra.Command, []string) (err error) {
		if c.Roster, err = config.ReadRoster(*roster); err != nil {
			return err
		}
		c.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		return node.RunArchive(cmd.Context(), c, *address)
	}
	root.AddCommand(cmd)
}

// It lets readers' policies demand witnesses that no roster lists. It is off because each witness's operator must first add
// the log, and gets a request a second. Give it for those who have. See journal/witnesses-outside-the-roster.md.
func addOutsideWitnesses(cmd *cobra.Command, urls *[]string) *[]string {
	return listVar(cmd.Flags(), urls, "c2sp-witness", "the `URL` of a C2SP witness whose cosignatures to collect and serve (may be repeated)")
}

func addArchiveAddress(cmd *cobra.Command) *string {
	return cmd.Flags().String("http", ":7481", "the TCP `address` at which to serve readers")
}

func setupArchive(m *setup.Machine) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "archive",
		Short:   "Start halden archive, with the log's first roster",
		Example: "  halden setup archive --server https://root.example --roster-id $ID",
		Args:    cobra.NoArgs,
	}
	trust, address := addTrustFlags(cmd), addArchiveAddress(cmd)
	outside := addOutsideWitnesses(cmd, new([]string))
	cmd.MarkFlagRequired("server")
	cmd.RunE = func(*cobra.Command, []string) error { return m.Archive(cmd.Context(), *trust, *address, *outside) }
	return cmd
}
