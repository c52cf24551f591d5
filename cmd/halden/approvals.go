package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/status"
	"halden.example/halden/internal/ops/succession"
)

func init() {
	cmd := &cobra.Command{
		Use:   "approvals [ID]",
		Short: "List who has approved a roster",
		Long: `Without an ID, count the approvals of the proposed roster, and of those that it has
replaced. With an ID, name the witnesses whose operators have approved that roster.

For a roster that has taken office, the names come from the log and are verified.
For any other, they are the authority's word.`,
		Example: `  halden roster approvals --server https://root.example
  halden roster approvals 4Xk0mPq7ZcT1vN8yHs2LwE5uRb9JdA6oFg3iKxYtC0M= --server https://root.example`,
		Args: cobra.MaximumNArgs(1),
	}
	pinned := cmd.Flags().String("roster", "roster", "the `file` of the roster to trust")
	rosterCommand.AddCommand(asking(cmd, false, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		if len(args) == 0 {
			return countApprovals(ctx, cmd, replicas)
		}
		names, err := approversOf(ctx, args[0], *pinned, replicas)
		for _, name := range names {
			fmt.Fprintln(cmd.OutOrStdout(), status.Printable(name))
		}
		return err
	}))
}

func countApprovals(ctx context.Context, cmd *cobra.Command, replicas *writeapi.Client) error {
	all, err := replicas.Approvers(ctx)
	if err == nil && len(all) == 0 {
		cmd.PrintErrln("No roster is proposed, and no approvals are kept.")
	}
	for _, a := range all {
		state := "no longer proposed"
		if a.Proposed {
			state = "proposed"
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s  approved by %d, %s\n", a.Roster, len(a.Witnesses), state)
	}
	return err
}

func approversOf(ctx context.Context, id, pinnedFile string, replicas *writeapi.Client) ([]string, error) {
	pinned, err := config.ReadRoster(pinnedFile)
	if err != nil {
		return nil, err
	}
	line, _ := succession.Line(ctx, pinned, replicas.Servers) // if the log stands still, the line is as long as it is known
	i := slices.IndexFunc(line, func(r *cosign.Roster) bool { return r.ID().String() == strings.TrimSpace(id) })
	if i == 0 {
		return nil, fmt.Errorf("that is the roster in %s, which you trust without approvals", pinnedFile)
	}
	if i > 0 {
		return succession.Approvers(ctx, line[i-1], line[i], replicas)
	}
	all, err := replicas.Approvers(ctx)
	if err != nil {
		return nil, err
	}
	for _, a := range all {
		if a.Roster.String() == strings.TrimSpace(id) {
			return a.Witnesses, nil
		}
	}
	return nil, fmt.Errorf(`no roster with the id %q has taken office, is proposed, or has approvals: see "halden roster approvals"`, id)
}
