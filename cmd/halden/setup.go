package main

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/ops/setup"
)

func init() {
	m := &setup.Machine{Log: os.Stderr}
	cmd := &cobra.Command{
		Use:   "setup",
		Short: "Make this machine a witness, a resolver, an archive, a monitor or a replica, and start it",
		Long: `Put a node's keys, roster and configuration where its systemd unit expects them,
and start it. Run this as root, on a machine that has halden's package or archive.
Keys, and a roster that is trusted, are never replaced.`,
		Example: "  halden setup resolver --server https://192.0.2.10 --roster-id $ID",
	}
	cmd.PersistentFlags().StringVar(&m.Root, "root", "", "write below this `folder`, as for an image, and start nothing")
	cmd.AddCommand(setupWitness(m), setupResolver(m), setupArchive(m), setupMonitor(m), setupAuthority(m), setupExport(m), setupReplica(m))
	root.AddCommand(cmd)
}

func addTrustFlags(cmd *cobra.Command) *setup.Trust {
	t, flags := new(setup.Trust), cmd.Flags()
	listVar(flags, &t.Servers, "server", "the `URL` of a replica, witness or cache (may be repeated, the preferred first)")
	flags.StringVar(&t.ID, "roster-id", "", "the `id` of the roster to trust, which is fetched from a server")
	flags.StringVar(&t.File, "roster", "", "the `file` of the roster to trust")
	return t
}

func setupAuthority(m *setup.Machine) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "authority ORIGIN [FILE...]",
		Short: "Begin a log: make its key, print its roster, and start the first replica",
		Long: `Begin the log named ORIGIN, with the witnesses whose lines are in the files. This
machine is the first of --authorities. For the others, see "halden setup replica".

With --own-witness and no files, the log begins with one witness, on this machine.
Others can then apply, and "halden roster admit" brings them in.
For each further log on the same machines, give --instance and other ports.`,
		Example: `  halden setup authority halden.example/root lines/* --zone root.zone \
      --authorities a.root.example:7400,b.root.example:7400,c.root.example:7400 > roster`,
		Args: cobra.MinimumNArgs(1),
	}
	var place placement
	var log setup.Log
	place.addAddressFlags(cmd)
	cmd.Flags().StringVar(&log.Zone, "zone", "", "the zone `file` of the first snapshot")
	// Off by default: Replica.Replay in package config says why, and when to give it.
	cmd.Flags().BoolVar(&log.Replay, "replay", false, "for a trial, let the zone be a root zone whose signatures have expired")
	cmd.Flags().IntVar(&log.Threshold, "threshold", 0, "how many witnesses must sign (default 70%, rounded up)")
	cmd.Flags().StringVar(&log.OwnWitness, "own-witness", "", "run a witness on this machine too, in the country with this ISO 3166 `code`")
	addInstance(cmd, m)
	addKeySource(cmd, &log.Key)
	cmd.MarkFlagRequired("zone")
	cmd.MarkFlagRequired("authorities")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		log.Origin, place.address = args[0], cmp.Or(place.authorities...)
		if _, log.Witnesses, err = readRosterLines(args[1:]); err != nil {
			return err
		}
		if len(args) == 1 && log.OwnWitness == "" {
			return errors.New("a log needs witnesses: name the files of their lines, or give --own-witness")
		}
		if log.Node, err = place.node("", "authority.key"); err != nil {
			return err
		}
		log.AnyHTTP = !cmd.Flags().Changed("http")
		roster, err := m.Authority(cmd.Context(), log)
		if roster != nil {
			cmd.OutOrStdout().Write(roster.Bytes())
		}
		return err
	}
	return cmd
}

func setupExport(m *setup.Machine) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export",
		Short:   `Write what "halden setup replica" needs, the authority's secrets included`,
		Example: "  halden setup export | ssh b.root.example halden setup replica b.root.example:7400",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if out, err := os.Stdout.Stat(); err != nil || out.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
				return errors.New(`this writes the authority's key, and so only to a pipe: see "halden setup export --help"`)
			}
			return m.Export(os.Stdout)
		},
	}
	addInstance(cmd, m)
	return cmd
}

func setupReplica(m *setup.Machine) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "replica ADDRESS",
		Short:   `Make a further replica of the output of "halden setup export", and start it`,
		Example: "  halden setup export | ssh b.root.example halden setup replica b.root.example:7400",
		Args:    cobra.ExactArgs(1),
	}
	http := cmd.Flags().String("http", "", "the TCP `address` at which to serve clients (default that of the original)")
	addInstance(cmd, m)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return m.Replica(cmd.Context(), cmd.InOrStdin(), args[0], *http)
	}
	return cmd
}
