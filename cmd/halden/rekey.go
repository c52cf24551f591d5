package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/ops/application"
	"halden.example/halden/internal/ops/config"
)

func keygenNext() *cobra.Command {
	var file string
	var source config.KeySource
	cmd := &cobra.Command{
		Use:   "next",
		Short: "Make the keys that are to replace a node's, and print their roster line",
		Long: `Make new keys for a witness or for the authority, in a file beside the present
ones with ".next" after its name. A node that is started with both uses whichever
the roster in office lists. If that file exists, its line is printed again.

After the handover, move it over the old file, which destroys the retired keys.`,
		Example: "  halden keygen next --config witness.toml > alice.line",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, isReplica, err := config.ReadNode(file)
			if err != nil {
				return err
			}
			makeNext := func(*config.Node) (string, error) { return nextWitnessLine(file) }
			advice := "Restart the witness. If it has applied to the authority, it sends the line itself. Otherwise send the line."
			if isReplica {
				makeNext = func(c *config.Node) (string, error) { return nextAuthorityLine(c, source) }
				advice = `Copy that file to every replica, restart each in turn, and give the line to "halden roster next".`
			} else if source != (config.KeySource{}) {
				return errors.New("only the authority's key can be in an ssh-agent: an agent cannot make a witness's BLS signatures")
			}
			if _, err := os.Stat(c.NextKeyFile()); !errors.Is(err, fs.ErrNotExist) {
				advice = "They were made earlier. If a roster has taken office with them, move them over the old ones first."
			}
			line, err := makeNext(c)
			if err == nil {
				err = config.CopyOwner(c.Key, c.NextKeyFile())
			}
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), line)
			where := "The next keys are in %s. Back them up.\n%s\n"
			if isReplica && config.NamesAgentKey(c.NextKeyFile()) {
				where = "%s only names the next key. Back up the key that the agent has.\n%s\n"
			}
			cmd.PrintErrf(where, c.NextKeyFile(), advice)
			return nil
		},
	}
	cmd.Flags().StringVar(&file, "config", "witness.toml", "the configuration `file` of a witness or a replica")
	addKeySource(cmd, &source)
	return cmd
}

func addKeySource(cmd *cobra.Command, s *config.KeySource) {
	// It keeps the authority's key off the replicas' disks; there is no figure for that. It is off because every replica
	// then needs an agent that signs within about 300 ms, and a slow one bounds the rate of changes. Give it if the key is
	// in an HSM, or must not lie in a file. See journal/a-key-that-the-replica-does-not-hold.md.
	cmd.Flags().StringVar(&s.Agent, "ssh-agent", "", "use an Ed25519 key that stays in the ssh-agent at this `socket`, and make none")
	cmd.Flags().StringVar(&s.PublicFile, "ssh-key", "", "the `file` of that key's public half, if the agent has several")
	// An unset variable must not put a secret on the disk, or leave the choice of the key to the agent.
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		for _, name := range []string{"ssh-agent", "ssh-key"} {
			if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
				return fmt.Errorf("--%s is empty: give it a path, or leave it out", name)
			}
		}
		return nil
	}
}

func nextWitnessLine(file string) (string, error) {
	c, err := config.ReadWitness(file)
	if err != nil {
		return "", err
	}
	keys, err := config.ReadKeys(&c.Node, config.ReadWitnessKey)
	if err != nil {
		return "", err
	}
	if len(keys) == 1 {
		next, err := config.GenerateWitnessKey(keys[0].Name, keys[0].Country)
		if err == nil {
			err = next.Write(c.NextKeyFile())
		}
		if err != nil {
			return "", err
		}
		keys = append(keys, next)
	}
	return keys[1].Listing().String(), application.EndorseNext(c, keys[0], keys[1])
}

func nextAuthorityLine(c *config.Node, source config.KeySource) (string, error) {
	keys, err := config.ReadKeys(c, config.ReadAuthoritySigner)
	if err != nil {
		return "", err
	}
	if len(keys) > 1 && keys[1].Verifier() == keys[0].Verifier() {
		return "", fmt.Errorf("the next key is a copy of the present one: remove %s first", c.NextKeyFile())
	}
	if len(keys) > 1 && source == (config.KeySource{}) {
		return "authority " + keys[1].Verifier(), nil
	}
	name, _, _ := strings.Cut(keys[0].Verifier(), "+")
	verifier, file, err := source.Key(name)
	switch {
	case err != nil:
		return "", err
	case verifier == keys[0].Verifier():
		return "", fmt.Errorf("that is the present key, as in %s: add a new one to the agent, and name it with --ssh-key", c.Key)
	case len(keys) > 1 && verifier != keys[1].Verifier():
		return "", fmt.Errorf("%s has another key: move it over %s if a roster has taken office with it, or remove it if no roster lists it", c.NextKeyFile(), c.Key)
	case len(keys) > 1 && !source.Holds(keys[1]):
		return "", fmt.Errorf("%s has that key, but does not name that agent: move the file away first", c.NextKeyFile())
	case len(keys) == 1:
		err = config.WriteSecret(c.NextKeyFile(), file)
	}
	return "authority " + verifier, err
}
