package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/setup"
)

// A newWitness is what the operator has said of one. It is used only if the machine does not have that witness yet.
type newWitness struct {
	placement
	name, country string
	anyHTTP       bool // the HTTP port may give way to another node's
}

// create makes the keys and the configuration in dir. What was left out comes from the machine's first witness, and from the authority.
func (w newWitness) create(ctx context.Context, m *setup.Machine, plan setup.WitnessPlan, dir string) error {
	sibling, err := m.Sibling()
	if err != nil {
		return err
	}
	if sibling != nil {
		w.name, w.country = cmp.Or(w.name, sibling.Key.Name), cmp.Or(w.country, sibling.Key.Country)
	}
	if sibling != nil && w.address == "" {
		if w.address, err = m.FreeAddress(sibling.Advertise); err != nil {
			return err
		}
		fmt.Fprintf(m.Log, "Its address is %s: open that UDP port.\n", w.address)
	}
	if w.name == "" || w.country == "" || w.address == "" || len(w.authorities)+len(plan.Trust.Servers) == 0 {
		return errors.New("a new witness needs a NAME, --country, --address, and --authorities or --server")
	}
	if len(w.authorities) == 0 {
		if w.authorities, err = setup.Authorities(ctx, plan.Trust.Servers); err != nil {
			return err
		}
	}
	file := filepath.Join(dir, "witness.toml")
	node, err := w.node(file, "witness.key")
	if err != nil {
		return err
	}
	if err := m.Beside(&node, w.anyHTTP); err != nil {
		return err
	}
	if _, err := config.CreateWitness(dir, w.name, w.country); err != nil {
		return err
	}
	return config.Write(file, &config.Witness{Node: node})
}

// matches refuses a later run that says something else than the first, since the difference would have no effect.
func (w newWitness) matches(c *config.Witness, l cosign.Listing) error {
	if cmp.Or(w.name, l.Name) != l.Name || cmp.Or(w.country, l.Country) != l.Country {
		return fmt.Errorf("the keys there are for %s in %s, and setup never replaces keys. For a further log, give --instance. "+
			"To correct a witness that no roster has listed, stop it, delete that folder, and run this again", l.Name, l.Country)
	}
	differs := func(flag, setting string, present any) error {
		return fmt.Errorf("the witness there has %s = %q, and setup does not change that: edit witness.toml, or leave out %s. For a further log, give --instance", setting, present, flag)
	}
	switch {
	case w.address != "" && w.address != c.Advertise:
		return differs("--address", "advertise", c.Advertise)
	case !w.anyHTTP && w.http != c.HTTP:
		return differs("--http", "http", c.HTTP)
	case w.authorities != nil && !slices.Equal(slices.Sorted(slices.Values(w.authorities)), slices.Sorted(slices.Values(c.Authorities))):
		return differs("--authorities", "authorities", c.Authorities)
	}
	return nil
}

func setupWitness(m *setup.Machine) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "witness [NAME]",
		Short: "Make a witness's keys, apply to the authority, and start the witness",
		Long: `The first run makes the keys, and prints the roster line. The witness starts as soon as
a run is also given the log's first roster. With --contact, --organisation and --hoster,
it applies to the authority at --server. Later runs keep the keys and the configuration,
and need no NAME.

For each further log that the machine is to witness, give --instance, --server and
--roster-id. The rest is taken from the machine's first witness, whose vouch counts too.`,
		Example: `  halden setup witness alice.example --country NL --address alice.example:7400 \
      --contact noc@alice.example --organisation "Alice BV" --hoster Hetzner \
      --server https://root.example --roster-id $ID
  halden setup witness --instance gov --server https://gov.example --roster-id $GOV_ID`,
		Args: cobra.MaximumNArgs(1),
	}
	var w newWitness
	var plan setup.WitnessPlan
	w.addAddressFlags(cmd)
	cmd.Flags().StringVar(&w.address, "address", "", "the UDP `address` at which other nodes reach this witness")
	cmd.Flags().StringVar(&w.country, "country", "", "the ISO 3166 `code` of its country, such as NL")
	addInstance(cmd, m)
	trust, operator := addTrustFlags(cmd), addOperatorFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		w.name, w.anyHTTP = cmp.Or(args...), !cmd.Flags().Changed("http")
		plan.Trust, plan.Operator = *trust, *operator
		if plan.Operator != (application.Operator{}) && len(trust.Servers) == 0 {
			return errors.New("an application goes to the authority's --server: before the log has begun, send your line and your contact in another way")
		}
		plan.Create = func(dir string) error { return w.create(cmd.Context(), m, plan, dir) }
		plan.Matches = w.matches
		plan.Announce = func(l cosign.Listing) { fmt.Fprintln(cmd.OutOrStdout(), l) }
		return m.Witness(cmd.Context(), plan)
	}
	return cmd
}

func addInstance(cmd *cobra.Command, m *setup.Machine) {
	cmd.Flags().StringVar(&m.Instance, "instance", "", "a short `name`, such as gov, for this machine's node of a further log")
}
