package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/ops/config"
)

func init() {
	keygen := &cobra.Command{
		Use:   "keygen",
		Short: "Make the keys of a witness or of the authority",
		Example: `  halden keygen witness alice --country NL --address alice.example:7400 --authorities a.root.example:7400
  halden keygen authority halden.example/root --authorities a.root.example:7400`,
	}
	keygen.AddCommand(keygenWitness(), keygenAuthority(), keygenNext())
	root.AddCommand(keygen)
}

// A placement is where a new node is to run.
type placement struct {
	dir, address, http string
	authorities        []string
}

func (p *placement) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.dir, "dir", ".", "the `folder` for the new files")
	p.addAddressFlags(cmd)
	cmd.MarkFlagRequired("authorities")
}

func (p *placement) addAddressFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&p.http, "http", "127.0.0.1:7480", "the TCP `address` at which to serve clients")
	listVar(flags, &p.authorities, "authorities", "the UDP `addresses` of the authority's replicas, with commas between them")
}

// node returns the configuration to write to file, unless that would replace one.
func (p *placement) node(file, key string) (config.Node, error) {
	for _, address := range append([]string{p.address}, p.authorities...) {
		if err := config.CheckAddress(address); err != nil {
			return config.Node{}, err
		}
	}
	if err := config.CheckListen("--http", p.http); err != nil {
		return config.Node{}, err
	}
	if _, err := os.Stat(file); !errors.Is(err, fs.ErrNotExist) {
		return config.Node{}, fmt.Errorf("%s exists: choose another folder with --dir", file)
	}
	c := config.Node{Key: key, Roster: "roster", Data: "data", HTTP: p.http, Authorities: p.authorities}
	c.Listen, c.Advertise = config.Endpoints(p.address)
	return c, nil
}

func keygenWitness() *cobra.Command {
	var place placement
	var country string
	cmd := &cobra.Command{
		Use:   "witness NAME",
		Short: "Make a witness's keys and configuration, and print its roster line",
		Long: `Make a witness's secret keys, its first signing record and its configuration
file. The line that is printed is public: send it to the authority, which lists
it in the roster. Nothing else ever needs to leave this machine.`,
		Example: `  halden keygen witness alice --country NL --address alice.example:7400 \
      --authorities a.root.example:7400,b.root.example:7400,c.root.example:7400 > alice.line`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file := filepath.Join(place.dir, "witness.toml")
			node, err := place.node(file, "witness.key")
			if err != nil {
				return err
			}
			key, err := config.CreateWitness(place.dir, args[0], country)
			if err != nil {
				return err
			}
			if err := config.Write(file, &config.Witness{Node: node}); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), key.Listing())
			cmd.PrintErrf("Send the roster line to the authority. Save the log's first roster as %s, then run:\n  halden witness --config %s\n",
				filepath.Join(place.dir, "roster"), file)
			return nil
		},
	}
	place.addFlags(cmd)
	cmd.Flags().StringVar(&place.address, "address", "", "the UDP `address` at which other nodes reach this witness")
	cmd.Flags().StringVar(&country, "country", "", "its operator's country, as an ISO 3166 `code` such as NL")
	cmd.MarkFlagRequired("address")
	cmd.MarkFlagRequired("country")
	return cmd
}

func keygenAuthority() *cobra.Command {
	var place placement
	var zone string
	var source config.KeySource
	cmd := &cobra.Command{
		Use:   "authority ORIGIN",
		Short: "Make the authority's key, token and configuration, and print its public key",
		Long: `Make the key with which the authority signs the log named ORIGIN, the token that
changes must carry, and the configuration of the first replica. Every further
replica gets a copy of these files, with its own addresses in the configuration.`,
		Example: `  halden keygen authority halden.example/root --zone root.zone \
      --authorities a.root.example:7400,b.root.example:7400,c.root.example:7400 > authority.line`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(place.authorities) > 0 {
				place.address = place.authorities[0]
			}
			file := filepath.Join(place.dir, "authority.toml")
			node, err := place.node(file, "authority.key")
			if err != nil {
				return err
			}
			if zone != "" {
				if zone, err = filepath.Abs(zone); err != nil {
					return err
				}
			}
			verifier, err := config.CreateAuthority(place.dir, args[0], source)
			if err != nil {
				return err
			}
			if err := config.Write(file, &config.Replica{Node: node, Token: "token", Zone: zone}); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "authority", verifier)
			cmd.PrintErrf("Join this line and the witnesses' with \"halden roster build\". Save the roster as %s, then run:\n  halden authority --config %s\n",
				filepath.Join(place.dir, "roster"), file)
			return nil
		},
	}
	place.addFlags(cmd)
	addKeySource(cmd, &source)
	cmd.Flags().StringVar(&zone, "zone", "", "the zone `file` of the first snapshot")
	return cmd
}
