package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/node"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/snapshot"
)

func init() {
	cmd := &cobra.Command{
		Use:     "primary",
		Short:   "Deal with the hidden primary's versions",
		Example: "  halden primary accept 2027013105 --server http://127.0.0.1:7480",
	}
	cmd.AddCommand(primaryAccept())
	root.AddCommand(cmd)
}

func primaryAccept() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept SERIAL",
		Short: "Publish a version that the gate holds back",
		Long: `Transfer the zone from the hidden primary, and if it has that serial, publish it as
"halden submit --force" would. Run this on a replica, which has the TSIG key. Run it
first with --dry-run, which shows the difference, and why the gate has refused it.

If edits have raised the published serial to that of an unsigned version, the version
is published under the next free serial.

The primary's later versions are then judged against the accepted one.`,
		Example: "  halden primary accept 2027013105 --config authority.toml --server http://127.0.0.1:7480",
		Args:    cobra.ExactArgs(1),
	}
	f := submitFlags{serial: "auto"}
	file := cmd.Flags().String("config", "authority.toml", "the replica's configuration `file`")
	// It helps with a primary that makes versions faster than an operator can name them; there is no figure for that. It is off because
	// it forces changes that nobody has read. Give it if the serial keeps moving on. See journal/a-roster-that-runs-itself.md.
	orLater := cmd.Flags().Bool("or-later", false, "accept a later version too, if the primary has moved on")
	fromStandby := cmd.Flags().Bool("standby", false, "transfer the zone from the standby primary")
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "show the difference and the gate's objection, and send nothing")
	asking(cmd, true, func(_ context.Context, replicas *writeapi.Client, args []string) error {
		serial, err := parseSerial(args[0])
		if err != nil {
			return err
		}
		version, have, err := fetchVersion(cmd.Context(), *file, *fromStandby)
		if err != nil {
			return err
		}
		if have != serial && !(*orLater && zone.Newer(have, serial)) {
			return fmt.Errorf("nothing was changed: the primary has serial %d, and not %d: name that one, or give --or-later", have, serial)
		}
		f.client.Servers, f.client.Token, f.client.PlainHTTP, f.client.Force = replicas.Servers, replicas.Token, replicas.PlainHTTP, !f.dryRun
		f.timeout, _ = cmd.Flags().GetDuration("timeout")
		f.zone = fmt.Sprint("the primary's serial ", have)
		f.isAccepted = true
		f.heldBack = primary.AskHeldBack(cmd.Context(), replicas)
		return f.sendVersion(cmd, version)
	})
	return cmd
}

func parseSerial(text string) (uint32, error) {
	serial, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("a serial is a number from 0 to 4294967295, not %q", text)
	}
	return uint32(serial), nil
}

// fetchVersion returns the zone of the primary that a replica's configuration names, and its serial.
func fetchVersion(ctx context.Context, file string, fromStandby bool) (*snapshot.Snapshot, uint32, error) {
	c, err := config.ReadReplica(file)
	if err != nil {
		return nil, 0, err
	}
	address := c.Primary.Address
	if fromStandby {
		address = c.Primary.Standby
	}
	if address == "" {
		return nil, 0, errors.New(file + " names no such server under [primary]")
	}
	p, err := node.ReadPrimary(c.Primary)
	if err != nil {
		return nil, 0, err
	}
	p.Log, p.Limit = slog.Default(), func() snapshot.Limit { return snapshot.MaxLimit } // only the authority knows the log's
	version, err := primary.Fetch(ctx, p, address)
	if err != nil {
		return nil, 0, err
	}
	return version, zone.SOA(p.Zone, version.Lookup(p.Zone)).Serial, nil
}
