package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/authority"
)

// asking makes cmd one that talks to the authority's replicas, and gives it the flags for that.
func asking(cmd *cobra.Command, needsToken bool, run func(ctx context.Context, replicas *writeapi.Client, args []string) error) *cobra.Command {
	var replicas writeapi.Client
	var tokenFile string
	flags := cmd.Flags()
	listVar(flags, &replicas.Servers, "server", "the `URL` of a replica (required; may be repeated)")
	cmd.MarkFlagRequired("server")
	if needsToken {
		flags.StringVar(&tokenFile, "token-file", "token", "the `file` of the main token, or of an administrator's")
		addPlainHTTP(cmd, &replicas)
	}
	flags.Duration("timeout", 30*time.Second, "how long to keep trying")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		if needsToken {
			if replicas.Token, err = config.ReadToken(tokenFile); err != nil {
				return fmt.Errorf("%w: name the authority's token with --token-file", err)
			}
		}
		ctx, cancel := withTimeout(cmd)
		defer cancel()
		return run(ctx, &replicas, args)
	}
	return cmd
}

// withTimeout gives a command of [asking] its whole --timeout, from now.
func withTimeout(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	timeout, _ := cmd.Flags().GetDuration("timeout")
	return context.WithTimeout(cmd.Context(), timeout)
}

func addPlainHTTP(cmd *cobra.Command, c *writeapi.Client) {
	// Off by default: [writeapi.Client.PlainHTTP] says why, and when to give it.
	cmd.Flags().BoolVar(&c.PlainHTTP, "plain-http", false, "send the token to another host even without TLS")
}

func init() {
	replica := &cobra.Command{
		Use:     "replica",
		Short:   "List, add and remove the authority's replicas while it runs",
		Example: "  halden replica list --server http://127.0.0.1:7480 --token-file token",
	}
	replica.AddCommand(replicaList(), replicaAdd(), replicaRemove())
	root.AddCommand(replica)
}

func replicaList() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the replicas, and the state of each",
		Long: `List the replicas. One that "votes" follows the leader, has a say in who succeeds it,
and can take over at once. One that is "catching up" is not that far yet.`,
		Example: "  halden replica list --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.NoArgs,
	}
	return asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, _ []string) error {
		all, err := replicas.Replicas(ctx)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "address\tstate\thead")
		for _, s := range all {
			state := "catching up"
			switch {
			case !s.InTouch:
				state = "out of touch"
			case s.Leader:
				state = "leads"
			case s.Voter:
				state = "votes"
			}
			fmt.Fprintf(table, "%s\t%s\t%d\n", s.Address, state, s.Head)
		}
		return table.Flush()
	})
}

func replicaAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add ADDRESS",
		Short: "Let a new replica join",
		Long: `Let the replica at a UDP address join. Start it with an empty data folder and a
list of all the replicas, itself included. It can take over once it has caught up.`,
		Example: "  halden replica add d.root.example:7400 --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.ExactArgs(1),
	}
	return asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		if err := config.CheckAddress(args[0]); err != nil {
			return err
		}
		err := replicas.AddReplica(ctx, args[0])
		if err == nil || errors.Is(err, writeapi.ErrNotSafe) {
			cmd.PrintErrf("%s may join. Start it, and wait until \"halden replica list\" says that it votes.\n", args[0])
		}
		return err
	})
}

func replicaRemove() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove ADDRESS",
		Short:   "Take a replica out, unless the rest could not go on without it",
		Example: "  halden replica remove a.root.example:7400 --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.ExactArgs(1),
	}
	// It removes a replica that withholds its history, or is dead; there is no figure for that. It is off because old
	// statements can be lost for good: without the wait, 539 of 600 were. Give it for a replica that is stolen or will not
	// come back. See journal/bugs/F233-a-stolen-replica-cannot-be-removed.md and
	// journal/bugs/F122-replacing-replicas-loses-history.md.
	force := cmd.Flags().Bool("force", false, "do not wait for the others to fetch old statements that it may be the last to have")
	return asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		// To the replicas, removing a stranger is a request that has been met already.
		all, err := replicas.Replicas(ctx)
		if err != nil {
			return err
		}
		// The order is given all the same, for this may be the repeat of one that was not yet safe.
		remove := replicas.RemoveReplica
		if *force {
			remove = replicas.ExpelReplica
		}
		err = remove(ctx, args[0])
		if err != nil && !errors.Is(err, writeapi.ErrNotSafe) {
			return err
		} else if !slices.ContainsFunc(all, func(s authority.ReplicaInfo) bool { return s.Address == args[0] }) {
			if removed, unsure := replicas.Removed(ctx); !slices.Contains(removed, args[0]) {
				return cmp.Or(unsure, fmt.Errorf(`%s is not a replica, and was not removed lately: spell it as "halden replica list" does`, args[0]))
			}
		}
		if err == nil {
			cmd.PrintErrf("%s is removed. Stop it, and destroy its data folder and its copy of the authority's key.\n", args[0])
		} else {
			cmd.PrintErrf("%s is removed. Stop it. Once that is safe, destroy its data folder and its copy of the authority's key.\n", args[0])
		}
		return err
	})
}
