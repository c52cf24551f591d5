package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/status"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/protocol/authority"
)

func init() {
	rosterCommand.AddCommand(rosterFetch(), rosterPropose(), rosterWithdraw(), rosterProposal(), rosterApprove(), rosterAbandonHistory(), rosterDeclareTheft())
}

// presentRoster returns the roster in office.
func presentRoster(ctx context.Context, file string, replicas *writeapi.Client, stopped bool) (*cosign.Roster, error) {
	return findRoster(ctx, succession.Present, file, replicas, stopped)
}

// A rosterSearch is [succession.Present] or, where a retired roster does no harm, [succession.Recent].
// It does none in an approval, which names the roster that gives it.
type rosterSearch func(context.Context, *cosign.Roster, []string) (*cosign.Roster, error)

// findRoster follows the handovers from the roster in a file. That gives each server only
// a few tries, so it first waits until one serves the log, or ctx ends.
func findRoster(ctx context.Context, search rosterSearch, file string, replicas *writeapi.Client, stopped bool) (*cosign.Roster, error) {
	pinned, err := config.ReadRoster(file)
	if err != nil {
		return nil, err
	}
	sign := "/checkpoint"
	if stopped {
		// No new statement can show which roster is in office, and replicas may give no head.
		search, sign = succession.Stopped, fmt.Sprint("/roster/", pinned.Generation)
	}
	if _, err := replicas.Read(ctx, sign); err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("no server answered: %w", err)
	}
	present, err := search(ctx, pinned, replicas.Servers)
	if present == nil || err == nil {
		return present, err
	} else if !stopped {
		return nil, fmt.Errorf("%w\nName another --server, or add --stopped if you know that the log stopped there", err)
	}
	return present, nil
}

func addStopped(cmd *cobra.Command) *bool {
	// It lets these commands work while no new statement comes; there is no figure for that. It is off because a stale
	// server could then pass a retired roster for the one in office. Give it only if you know that the log has stopped, as
	// in a rebuild. See journal/bugs/F48-a-stale-server-chooses-the-roster.md.
	return cmd.Flags().Bool("stopped", false, "the log has stopped: take a head of any age to show the roster in office")
}

func rosterFetch() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fetch",
		Short: "Print the present roster, verified from an earlier one",
		Long: `Follow the handovers from a roster that you trust, and print the one in office.
Any server of the log will do. It takes about 6 s, for only a statement that is
signed after the question can answer it.

A node that is new, or has been away, needs the output beside its roster, with
".now" after that name, to know the others' keys.`,
		Example: "  halden roster fetch --roster roster --server https://root.example > roster.now",
		Args:    cobra.NoArgs,
	}
	pinned := cmd.Flags().String("roster", "roster", "the `file` of the roster to trust")
	stopped := addStopped(cmd)
	return asking(cmd, false, func(ctx context.Context, replicas *writeapi.Client, _ []string) error {
		present, err := presentRoster(ctx, *pinned, replicas, *stopped)
		if err != nil {
			return err
		}
		describeRoster(cmd.ErrOrStderr(), present)
		_, err = cmd.OutOrStdout().Write(present.Bytes())
		return err
	})
}

func rosterPropose() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "propose FILE",
		Short: "Put a roster up for the operators' approval",
		Long: `Propose the roster that "halden roster next" wrote, in place of any other.
Its new witnesses can connect and catch up from now on.

An approval is of one exact roster. Those of the replaced roster are kept, and count
again if you propose that same file again.`,
		Example: "  halden roster propose roster.next --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.ExactArgs(1),
	}
	return asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		next, err := parseRosterFile(args[0], cosign.PeekRoster)
		if err != nil {
			return err
		}
		return proposeRoster(ctx, cmd, replicas, next)
	})
}

// proposeRoster prints the roster's id, and says what has become of the approvals of the last proposal.
func proposeRoster(ctx context.Context, cmd *cobra.Command, replicas *writeapi.Client, next *cosign.Roster) error {
	if err := replicas.ProposeRoster(ctx, next.Bytes()); err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), next.ID())
	cmd.PrintErrf("Roster %d is proposed, and the witnesses tell their operators. Follow the approvals with \"halden roster proposal\".\n", next.Generation)
	// The proposal stands, whatever becomes of these questions.
	if h, err := replicas.Handover(ctx); err == nil {
		cmd.PrintErr(status.Obstacles(authority.Obstacles{Advice: h.Advice}))
	}
	all, _ := replicas.Approvers(ctx)
	for _, a := range all {
		if !a.Proposed {
			cmd.PrintErrf("The %d approvals of %s do not count for this roster. They count again if you propose that one again.\n", len(a.Witnesses), a.Roster)
		}
	}
	return nil
}

func rosterWithdraw() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "withdraw",
		Short:   "Drop the proposed roster",
		Example: "  halden roster withdraw --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.NoArgs,
	}
	return asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, _ []string) error {
		return replicas.WithdrawRoster(ctx)
	})
}

func rosterAbandonHistory() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "abandon-history ID",
		Short: "Let the proposed roster take office though no replica has the log's whole history",
		Long: `A handover waits for a replica that has the log's whole history, and no limits.
This ends that wait, for the proposed roster with that id. It deletes nothing, but
old statements that only the retiring witnesses have will go with those. To take
it back before the handover, withdraw the proposal.`,
		Example: `  halden roster abandon-history 4Xk0mPq7ZcT1vN8yHs2LwE5uRb9JdA6oFg3iKxYtC0M= \
      --server http://127.0.0.1:7480 --token-file token`,
		Args: cobra.ExactArgs(1),
	}
	return asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		id, err := parseRosterID(args[0])
		if err != nil {
			return err
		}
		return replicas.AbandonHistory(ctx, id)
	})
}

func parseRosterID(text string) (cosign.Hash, error) {
	id, err := tlog.ParseHash(text)
	if err != nil {
		return id, fmt.Errorf(`%q is not a roster's id: "halden roster proposal" shows that`, text)
	}
	return id, nil
}

func rosterProposal() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "proposal",
		Short:   "Show what the proposed roster would change, and how many have approved it",
		Example: "  halden roster proposal --roster roster --server https://root.example",
		Args:    cobra.NoArgs,
	}
	pinned := cmd.Flags().String("roster", "roster", "the `file` of the roster to trust")
	missing := cmd.Flags().Bool("missing", false, "only list the witnesses that have not approved")
	stopped := addStopped(cmd)
	return asking(cmd, false, func(ctx context.Context, replicas *writeapi.Client, _ []string) error {
		out := cmd.OutOrStdout()
		present, err := findRoster(ctx, succession.Recent, *pinned, replicas, *stopped)
		if err != nil {
			return err
		}
		next, progress, err := succession.Progress(ctx, present, replicas)
		switch {
		case errors.Is(err, succession.ErrNoProposal):
			fmt.Fprintf(out, "roster %d is in office, and no other is proposed%s\n", present.Generation, succession.Lately)
		case err != nil:
			return err
		case *missing:
			for _, w := range present.Witnesses {
				if !slices.Contains(progress.Approved, w.Name) {
					fmt.Fprintln(out, w.Name)
				}
			}
		default:
			text, _ := describeChange(cmd.Context(), replicas, present, next)
			fmt.Fprintf(out, "%s\napproved by %d operators (it takes %d)\n%d of its witnesses are ready (it takes %d)\n",
				text, len(progress.Approved), progress.Needed, progress.Ready, progress.ReadyNeeded)
			fmt.Fprint(out, status.Obstacles(progress.Obstacles))
		}
		return nil
	})
}

func rosterApprove() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "approve ID",
		Short: "Agree to the proposed roster, as a witness's operator",
		Long: `Sign an approval of the roster with that id, and send it to the authority. Read
"halden roster proposal" first: approvals are all that keeps the authority from
replacing the witnesses with puppets, and one cannot be taken back. The witness
may be running or not.

It shows the change once more, and refuses if the domain that a new line is named
after vouches for a different line.`,
		Example: `  halden roster approve 4Xk0mPq7ZcT1vN8yHs2LwE5uRb9JdA6oFg3iKxYtC0M= \
      --config witness.toml --server https://root.example`,
		Args: cobra.ExactArgs(1),
	}
	file := addWitnessConfig(cmd)
	// It keeps one domain's outdated file from holding up a handover; there is no figure for that. It is off because a
	// domain that vouches for another line means a mistake or an impostor. Give it once that witness's operator has
	// confirmed the line in another way. See journal/who-is-op8.md.
	despite := cmd.Flags().Bool("despite-domains", false, "approve even a line whose domain vouches for another")
	closes := cmd.Flags().Bool("close-the-log", false, "agree to a roster that closes the log")
	stopped := addStopped(cmd)
	return asking(cmd, false, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		// With 2,000 witnesses the command then ends before its first collection: see journal/a-trace-of-the-handover.md.
		debug.SetGCPercent(400)
		c, err := config.ReadWitness(*file)
		if err != nil {
			return err
		}
		keys, err := config.ReadKeys(&c.Node, config.ReadWitnessKey)
		if err != nil {
			return err
		}
		present, err := findRoster(ctx, succession.Recent, c.Roster, replicas, *stopped)
		if err != nil {
			return err
		}
		if present.ID().String() == args[0] {
			cmd.PrintErrf("Roster %d has taken office already.\n", present.Generation)
			return nil
		}
		// Other operators' approvals may bring the handover about while this command runs.
		unlessOvertaken := func(failure error) error {
			ctx, cancel := withTimeout(cmd)
			defer cancel()
			now, err := succession.Recent(ctx, present, replicas.Servers)
			if err != nil || now.ID().String() != args[0] {
				return failure
			}
			cmd.PrintErrf("Roster %d has taken office already.\n", now.Generation)
			return nil
		}
		next, err := succession.Proposed(ctx, present, replicas)
		if errors.Is(err, succession.ErrNoProposal) {
			return unlessOvertaken(err)
		} else if err != nil {
			return err
		}
		if next.ID().String() != args[0] {
			return errors.New(`the proposed roster has another id: read "halden roster proposal" again`)
		}
		key, name := config.ListedIn(present, keys), keys[0].Name
		if key == nil {
			return fmt.Errorf("roster %d does not list %s with these keys, and only its witnesses can approve the next", present.Generation, name)
		}
		if _, stays := next.Index(name); stays && config.ListedIn(next, keys) == nil {
			return fmt.Errorf("the proposed roster lists %s with keys that are neither in %s nor in %s: unless you made them, someone is taking your place", name, c.Key, c.NextKeyFile())
		}
		if err := checkClosing(present, next, *closes); err != nil {
			return err
		}
		text, denied := describeChange(cmd.Context(), replicas, present, next)
		if cmd.PrintErrln(text); len(denied) > 0 && !*despite {
			return fmt.Errorf("nothing was approved, for these domains vouch for other lines than the proposed ones: %s. Ask their operators; --despite-domains approves all the same", strings.Join(denied, ", "))
		}
		ctx, cancel := withTimeout(cmd) // asking many domains may have used up the time
		defer cancel()
		approval := key.Signing.Sign(cosign.ApprovalMessage(present.ID(), next.ID()))
		err = approveByHand(cmd, c, next, func() error { return replicas.Approve(ctx, name, approval) })
		if refusal, ok := errors.AsType[*writeapi.Refusal](err); ok && refusal.Status == http.StatusConflict {
			return unlessOvertaken(err)
		} else if err != nil {
			return err
		}
		cmd.PrintErrf("%s has approved roster %d.\n", name, next.Generation)
		return nil
	})
}
