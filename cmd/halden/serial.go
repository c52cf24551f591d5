package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/net/writeapi"
)

func init() {
	cmd := &cobra.Command{
		Use:   "serial SERIAL",
		Short: "Let a hidden primary's serials begin anew",
		Long: `A hidden primary's version is published only if its serial is higher than any before.
This makes SERIAL count as the highest so far. If the primary has a version above
SERIAL, that is published within 30 seconds, even if it was published before, and
undoes any change that was made by hand.

A signed version must also be above the published serial. So first send it with
"halden submit --zone FILE --serial keep", and then give its serial here.

If there is a standby, name the server that has the right zone with --from. The other
is not followed until it has the same records.`,
		Example: "  halden serial 41 --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.ExactArgs(1),
	}
	from := cmd.Flags().String("from", "", "the `server` that has the right zone, if there are two: primary, standby or both")
	root.AddCommand(asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		serial, err := parseSerial(args[0])
		if err != nil {
			return err
		}
		if err = replicas.SetHighestSerial(ctx, serial, *from); err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "the primary's versions above %d will be published, but a signed one only if it is also above the published serial\n", serial)
		}
		return err
	}))
}
