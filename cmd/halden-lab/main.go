// Halden-lab plays scenarios against Halden, and checks its promises. See
// lab/README.md.
//
// Each command is one file, which adds itself to the root command.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var root = &cobra.Command{
	Use:   "halden-lab",
	Short: "Play scenarios against Halden, and check its promises",
	Long: `Halden-lab plays a scenario (a network, its traffic and its faults), records what
clients and witnesses did, and checks that record against Halden's promises.

It exits with 1 if a promise was broken, and with 2 if it could not tell.`,
	Example:       `  halden-lab run lab/scenarios/smoke.json --out out/smoke`,
	SilenceUsage:  true,
	SilenceErrors: true,
}

// errFailed ends a command that has already said which promises were broken.
var errFailed = errors.New("a promise was broken")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal is not caught
	switch err := root.ExecuteContext(ctx); {
	case errors.Is(err, errFailed):
		os.Exit(1)
	case err != nil:
		fmt.Fprintln(os.Stderr, "halden-lab:", err)
		os.Exit(2)
	}
}
