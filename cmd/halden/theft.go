package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
)

func rosterDeclareTheft() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "declare-theft FILE",
		Short: "Declare the authority's key stolen, and name the roster that replaces it",
		Long: `Write into authority.key.next that the present key is stolen, and that the roster
in FILE is to take office. Copy that key file to every replica, and restart them.

The replicas then hear only each other, and ignore what the thief has ordered.
Every named token is revoked, the list of replicas becomes that in authorities,
and the roster is proposed. No order can withdraw it. Once the operators have
approved it, the witnesses shut the thief out.`,
		Example: "  halden roster declare-theft roster.next --config authority.toml",
		Args:    cobra.ExactArgs(1),
	}
	file := cmd.Flags().String("config", "authority.toml", "the replica's configuration `file`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := config.ReadReplica(*file)
		if err != nil {
			return err
		}
		next, err := parseRosterFile(args[0], cosign.ParseRoster)
		if err != nil {
			return err
		}
		if err := checkDeclaration(&c.Node, next); err != nil {
			return err
		}
		if err := config.DeclareTheft(c.NextKeyFile(), next); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), next.ID())
		cmd.PrintErrf("The theft is declared in %s. Back that file up, copy it to every replica, and restart them all.\n"+
			"Then tell the operators this id, and give every submitter a new token.\n", c.NextKeyFile())
		return nil
	}
	return cmd
}

func checkDeclaration(c *config.Node, next *cosign.Roster) error {
	pinned, err := config.ReadRoster(c.Roster)
	if err != nil {
		return err
	}
	present, err := config.ReadAuthoritySigner(c.Key)
	if err != nil {
		return err
	}
	key, err := config.ReadAuthoritySigner(c.NextKeyFile())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf(`%s does not exist: make the next key with "halden keygen next", and the roster with "halden roster next"`, c.NextKeyFile())
	case err != nil:
		return err
	case next.Origin != pinned.Origin || next.Generation <= pinned.Generation:
		return fmt.Errorf(`that is not a later roster of %s: make it with "halden roster next"`, pinned.Origin)
	case next.Authority == present.Verifier():
		return errors.New(`that roster keeps the stolen key: give "halden roster next" the line that "halden keygen next" prints`)
	case next.Authority != key.Verifier():
		return fmt.Errorf("that roster names another key than the one in %s", c.NextKeyFile())
	}
	return nil
}
