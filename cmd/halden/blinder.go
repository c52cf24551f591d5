package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/blinder"
	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/setup"
)

func init() {
	cmd := &cobra.Command{
		Use:   "blinder",
		Short: "Publish a zone as a private log, which lists no names",
		Long: `Follow the registry's signer, and keep each of its names in the log, encrypted under
that name's pass. The zone itself goes no further than this machine. One blinder
is enough, and several may run. docs/private-log.md is the guide.`,
		Example: "  halden blinder --config /var/lib/halden/blinder/blinder.toml",
		Args:    cobra.NoArgs,
	}
	cmd.PersistentFlags().String("config", "blinder.toml", "the blinder's configuration `file`")
	withBlinder(cmd, func(c *config.Blinder, _ []string) error { return node.RunBlinder(cmd.Context(), c, logTo(cmd)) })
	cmd.AddCommand(blinderAccept(), blinderNewKey(), blinderAnnounce(), blinderWithdraw())
	root.AddCommand(cmd)
}

func logTo(cmd *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}

func withBlinder(cmd *cobra.Command, run func(*config.Blinder, []string) error) *cobra.Command {
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		file, _ := cmd.Flags().GetString("config")
		c, err := config.ReadBlinder(file)
		if err != nil {
			return err
		}
		return run(c, args)
	}
	return cmd
}

// writingLog is [withBlinder] for a command that changes the log.
func writingLog(cmd *cobra.Command, run func(context.Context, *config.Blinder, blinder.Config, []string) error) *cobra.Command {
	cmd.Flags().Duration("timeout", 30*time.Second, "how long to keep trying")
	return withBlinder(cmd, func(c *config.Blinder, args []string) error {
		b, err := node.ReadBlinder(c, logTo(cmd))
		if err != nil {
			return err
		}
		ctx, cancel := withTimeout(cmd)
		defer cancel()
		return run(ctx, c, b, args)
	})
}

func blinderAccept() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept SERIAL",
		Short: "Publish a version that the blinder holds back",
		Long: `Have this machine's blinder publish the version with that serial, whatever its policy says,
and even if the log has a higher serial. Read first why it was refused, in ` + blinder.DetailsFile + `
in the blinder's data folder. The other blinders then go on from that version.`,
		Example: "  halden blinder accept 2027013105",
		Args:    cobra.ExactArgs(1),
	}
	var a blinder.Acceptance
	// Off by default, as in "halden primary accept", which says why.
	cmd.Flags().BoolVar(&a.OrLater, "or-later", false, "accept a later version too, if the primary has moved on")
	return withBlinder(cmd, func(c *config.Blinder, args []string) (err error) {
		if a.Serial, err = parseSerial(args[0]); err != nil {
			return err
		}
		order, _ := json.Marshal(a)
		if err := config.WritePublic(filepath.Join(c.Data, blinder.AcceptFile), order); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "The blinder will publish serial %d. Its status at http://%s/status shows when it has.\n", a.Serial, c.HTTP)
		return nil
	})
}

func blinderNewKey() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "new-key",
		Short:   "Add a key for passes to the file of keys, and print its ID",
		Example: "  halden blinder new-key",
		Args:    cobra.NoArgs,
	}
	return withBlinder(cmd, func(c *config.Blinder, _ []string) error {
		key, err := config.AddPassKey(c.PassKeys)
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), key.ID())
		fmt.Fprintf(cmd.ErrOrStderr(), "Back up %s, and copy it to every oracle and every other blinder.\n", c.PassKeys)
		return nil
	})
}

func blinderAnnounce() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "announce ID",
		Short: "Announce a key for passes, which takes over a week later",
		Long: `Have the log announce a key from the file of keys. The blinders then add an entry under it for
every name, switch to it after a week and an hour, and remove the old entries. Meanwhile the log
takes twice its room. The oracles in the configuration must give the key's passes first.`,
		Example: "  halden blinder announce $KEY_ID",
		Args:    cobra.ExactArgs(1),
	}
	return writingLog(cmd, func(ctx context.Context, c *config.Blinder, b blinder.Config, args []string) error {
		due, err := b.Announce(ctx, args[0], c.Oracles)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "The key %s is announced, and takes over at %s.\n", args[0], due.UTC().Format(time.RFC3339))
		}
		return err
	})
}

func blinderWithdraw() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "withdraw",
		Short:   "Take back the announcement of a key for passes",
		Example: "  halden blinder withdraw",
		Args:    cobra.NoArgs,
	}
	return writingLog(cmd, func(ctx context.Context, _ *config.Blinder, b blinder.Config, _ []string) error {
		err := b.Withdraw(ctx)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), "The log announces no key.")
		}
		return err
	})
}

func setupBlinder(m *setup.Machine) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "blinder ZONE",
		Short: "Start halden blinder, which writes a zone's private log",
		Long: `Start the blinder of a log that "halden setup authority --private ZONE" has begun.
The first blinder makes the key for passes. Give each further one that file with --pass-keys.
Read "What the log gives away" in docs/private-log.md first: nothing can be erased later.`,
		Example: `  halden setup blinder de --primary 192.0.2.53:53 --tsig-key tsig.key \
      --server https://log.nic.example --roster-id $ID --token-file token`,
		Args: cobra.ExactArgs(1),
	}
	var c config.Blinder
	flags, trust := cmd.Flags(), addTrustFlags(cmd)
	flags.StringVar(&c.Primary.Address, "primary", "", "the `HOST:PORT` of the hidden primary")
	flags.StringVar(&c.Primary.Key, "tsig-key", "", "the `file` of its TSIG key, as ALGORITHM:NAME:BASE64")
	notify := flags.String("notify", ":5353", "the `address` at which to take its NOTIFY")
	flags.StringVar(&c.File.Path, "zone-file", "", "in place of a primary, a zone `file` that is read whenever it has changed")
	flags.StringVar(&c.Token, "token-file", "", "the `file` of a token that may edit every name (required)")
	flags.StringVar(&c.PassKeys, "pass-keys", "", "the `file` of the keys for passes, if another blinder has made it")
	listVar(flags, &c.Oracles, "oracle", "the `URL` of one of your oracles, for the checks (may be repeated)")
	flags.StringVar(&c.HTTP, "http", "127.0.0.1:7484", "the TCP `address` of the status and the metrics")
	// Off by default: [writeapi.Client.PlainHTTP] says why, and when to give it.
	flags.BoolVar(&c.PlainHTTP, "plain-http", false, "send the token to another host even without TLS")
	cmd.MarkFlagRequired("server")
	cmd.MarkFlagRequired("token-file")
	cmd.MarkFlagsOneRequired("primary", "zone-file")
	cmd.MarkFlagsMutuallyExclusive("primary", "zone-file")
	cmd.MarkFlagsRequiredTogether("primary", "tsig-key")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if c.Primary.Address != "" {
			c.Primary.Zone, c.Primary.Notify = args[0], *notify
		} else {
			c.File.Zone = args[0]
		}
		return m.Blinder(cmd.Context(), *trust, c)
	}
	return cmd
}
