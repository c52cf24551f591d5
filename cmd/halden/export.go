package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
)

func init() {
	var flags readingFlags
	cmd := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write the verified zone as a zone file",
		Long: `Fetch the zone of the newest statement, check it as "halden resolver" would, and write
every record to FILE, or else to the standard output. FILE is replaced whole or not
at all, so it stays as it was if the head is stale or the zone is broken.`,
		Example: "  halden export root.zone --roster roster.txt --server https://cache.example --state state",
		Args:    cobra.MaximumNArgs(1),
	}
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := checkDestination(args, flags.json); err != nil {
			return err
		}
		file, of, err := exportZone(cmd, &flags)
		if err != nil {
			return withEvidence(err)
		}
		if len(args) == 0 || args[0] == "-" {
			_, err := cmd.OutOrStdout().Write(file)
			return err
		}
		if err := config.WritePublic(args[0], file); err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), flags.json, of)
	}
	flags.addTo(cmd)
	root.AddCommand(cmd)
}

func checkDestination(args []string, asJSON bool) error {
	if len(args) > 0 && args[0] != "-" {
		if old, err := os.Lstat(args[0]); err == nil && !old.Mode().IsRegular() {
			return fmt.Errorf("%s is a folder, a link or a device, and would be replaced: name a plain file, or none", args[0])
		}
	} else if asJSON {
		return errors.New("--json describes the statement, and so needs a FILE for the zone")
	}
	return nil
}

// exportZone returns the zone file, and the statement that it is of.
func exportZone(cmd *cobra.Command, flags *readingFlags) (_ []byte, of certified, err error) {
	c, err := flags.client(nil)
	if err != nil {
		return nil, of, err
	}
	s, head, err := c.Snapshot(cmd.Context())
	if err != nil {
		return nil, of, err
	}
	if err := resolver.CheckZone(s); err != nil {
		return nil, of, fmt.Errorf("the zone of statement %d is cosigned but broken, so tell the authority: %w", head.Number, err)
	}
	of = describeCertificate(head.Certificate)
	file := bytes.NewBufferString(fmt.Sprintf("; The zone of %v\n", of))
	err = zone.Write(file, s)
	return file.Bytes(), of, err
}
