package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/resolver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/snapshot"
)

func init() {
	var flags readingFlags
	cmd := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write the verified zone as a zone file",
		Long: `Fetch the zone of the newest statement, check it as "halden resolver" would, and write
every record to FILE, or else to the standard output. FILE is replaced whole or not
at all, so it stays as it was if the head is stale or the zone is broken, or if
another run has written a later zone to it meanwhile.

With --at, write the zone as it was on a date, whether or not it was sound. That reads
the log from its start, so it needs the first roster and a server that keeps everything.
A date is 2027-01-31, which is the end of that day in UTC, or a time such as
2027-01-31T09:30:00+01:00.`,
		Example: "  halden export root.zone --roster roster.txt --server https://cache.example --state state",
		Args:    cobra.MaximumNArgs(1),
	}
	at := cmd.Flags().String("at", "", "the `date` as of which to write the zone (default now)")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := checkDestination(args, flags.json); err != nil {
			return err
		}
		var was string
		if len(args) > 0 {
			was = firstLine(args[0])
		}
		fetch := newestZone
		if cmd.Flags().Changed("at") {
			date, err := parseDate("--at", cmp.Or(*at, " "), 24*time.Hour-time.Nanosecond)
			if err != nil {
				return err
			}
			if flags.policy.Policy != nil {
				return errNoPolicyOfThePast
			}
			fetch = zoneAt(cmd, date)
		}
		file, of, err := exportZone(cmd, &flags, fetch)
		if err != nil {
			return withEvidence(err)
		}
		if len(args) == 0 || args[0] == "-" {
			_, err := cmd.OutOrStdout().Write(file)
			return err
		}
		if err := replaceExport(flags.store(), args[0], was, of.Number, file); err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), flags.json, of)
	}
	flags.addTo(cmd)
	root.AddCommand(cmd)
}

const exportHeading = "; The zone of "

// replaceExport writes the zone of a statement, unless an overlapping run has written a later one. was is the file's first line as this run began.
func replaceExport(store client.Store, path, was string, number uint64, file []byte) error {
	unlock, err := client.Lock(store, "export")
	if err != nil {
		return err
	}
	defer unlock()
	var written uint64
	is := firstLine(path)
	if fmt.Sscanf(is, exportHeading+"statement %d", &written); is != was && written > number {
		return fmt.Errorf("%s is left as it is: another run has written the zone of statement %d while this one fetched that of %d", path, written, number)
	}
	return config.WritePublic(path, file)
}

// firstLine returns "" for a file that cannot be read.
func firstLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	line, _, _ := bufio.NewReader(file).ReadLine()
	return string(line)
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

// A zoneFetch returns a zone, and the statement that it is of.
type zoneFetch func(context.Context, *client.Client) (*snapshot.Snapshot, *client.Entry, error)

func newestZone(ctx context.Context, c *client.Client) (*snapshot.Snapshot, *client.Entry, error) {
	s, head, err := c.Snapshot(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := resolver.CheckZone(s); err != nil {
		return nil, nil, fmt.Errorf("the zone of statement %d is cosigned but broken, so tell the authority: %w", head.Number, err)
	}
	return s, head, nil
}

func zoneAt(cmd *cobra.Command, date time.Time) zoneFetch {
	toldAt := time.Now()
	return func(ctx context.Context, c *client.Client) (*snapshot.Snapshot, *client.Entry, error) {
		return monitor.ZoneAt(ctx, c, date, func(number, last uint64) {
			if time.Since(toldAt) >= 10*time.Second {
				toldAt = time.Now()
				cmd.PrintErrf("Statement %d of %d is applied.\n", number, last)
			}
		})
	}
}

// exportZone returns the zone file, and the statement that it is of.
func exportZone(cmd *cobra.Command, flags *readingFlags, fetch zoneFetch) (_ []byte, of certified, err error) {
	c, err := flags.client(nil)
	if err != nil {
		return nil, of, err
	}
	s, head, err := fetch(cmd.Context(), c)
	if err != nil {
		return nil, of, err
	}
	of = describeCertificate(head.Certificate)
	file := bytes.NewBufferString(fmt.Sprintf(exportHeading+"%v\n", of))
	err = zone.Write(file, s)
	return file.Bytes(), of, err
}
