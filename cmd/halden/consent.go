package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/consent"
	"halden.example/halden/internal/ops/deputy"
	"halden.example/halden/internal/ops/succession"
)

func init() {
	rosterCommand.AddCommand(rosterReview(), rosterConsent(), rosterObject())
}

func addWitnessConfig(cmd *cobra.Command) *string {
	return cmd.Flags().String("config", "witness.toml", "the witness's configuration `file`")
}

// A review is what has become of the roster since a witness's operator last looked.
type review struct {
	config    *config.Witness
	decisions consent.Decisions
	since     []*cosign.Roster // the reviewed one, or else the first, and all its successors
}

func openReview(ctx context.Context, file string, servers []string) (*review, error) {
	c, err := config.ReadWitness(file)
	if err != nil {
		return nil, err
	}
	r := &review{config: c}
	if r.decisions, err = consent.Read(c); err != nil {
		return nil, err
	}
	first, err := config.ReadRoster(c.Roster)
	if err != nil {
		return nil, err
	}
	if r.since, err = succession.Line(ctx, first, servers); err != nil {
		return nil, err
	}
	if r.decisions.Reviewed == nil {
		return r, nil
	}
	i := slices.IndexFunc(r.since, r.decisions.Reviewed.Is)
	if i < 0 {
		return nil, fmt.Errorf("these servers do not show roster %d as you reviewed it: name another --server", r.decisions.Reviewed.Generation)
	}
	r.since = r.since[i:]
	return r, nil
}

func (r *review) inOffice() *cosign.Roster { return r.since[len(r.since)-1] }

// show writes every change since the last review. Before the first, nobody has been reviewed, so it lists them all.
func (r *review) show(ctx context.Context, out io.Writer, replicas *writeapi.Client) error {
	if r.decisions.Reviewed == nil {
		fmt.Fprintln(out, "You have reviewed no roster yet. This one is in office:")
		return listWitnesses(out, r.inOffice(), askDomains(ctx, replicas, nil, r.inOffice(), r.inOffice().Listings()))
	}
	for i, next := range r.since[1:] {
		fmt.Fprintf(out, "roster %d %s\n", next.Generation, deputy.Describe(r.since[i], next, cosign.MaxWitnesses))
	}
	text, _ := describeChange(ctx, replicas, r.since[0], r.inOffice())
	_, err := fmt.Fprint(out, "\nIn all, since your review:\n", text)
	return err
}

func rosterReview() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "review",
		Short:   "Show every change of the roster since you last gave standing consent",
		Example: "  halden roster review --config witness.toml --server https://root.example",
		Args:    cobra.NoArgs,
	}
	file := addWitnessConfig(cmd)
	return asking(cmd, false, func(ctx context.Context, replicas *writeapi.Client, _ []string) error {
		r, err := openReview(ctx, *file, replicas.Servers)
		if err != nil {
			return err
		}
		if err := r.show(cmd.Context(), cmd.OutOrStdout(), replicas); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "\nIf you hold these witnesses to be independent, run: halden roster consent %s\n", r.inOffice().ID())
		return nil
	})
}

func rosterConsent() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "consent ID",
		Short: "Let the witness approve small changes to the roster that you have reviewed",
		Long: `Give standing consent, or renew it. Read "halden roster review" first, which ends with
the id of the roster in office. This command shows the same once more.

The witness then approves a proposed roster by itself, after telling you for as long
as --wait, if that roster is close to the reviewed one. In a roster of 2,000, up to 200
witnesses may be new. It never approves a new key for the authority, or a lower share
for the threshold. The witness needs no restart.`,
		Example: `  halden roster consent 4Xk0mPq7ZcT1vN8yHs2LwE5uRb9JdA6oFg3iKxYtC0M= \
      --config witness.toml --server https://root.example`,
		Args: cobra.ExactArgs(1),
	}
	file := addWitnessConfig(cmd)
	wait := cmd.Flags().Duration("wait", consent.DefaultWait, "how long you have to object to each roster; a later review keeps your choice")
	return asking(cmd, false, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		if *wait <= 0 {
			return errors.New("--wait must be a time such as 72h")
		}
		if err := config.CheckNoPassword(replicas.Servers); err != nil {
			return err
		}
		r, err := openReview(ctx, *file, replicas.Servers)
		if err != nil {
			return err
		}
		reviewed, d := r.inOffice(), &r.decisions
		if reviewed.ID().String() != args[0] {
			return errors.New(`the roster in office has another id: read "halden roster review" again`)
		}
		// A witness or a cache can show the rosters, but only a replica takes approvals.
		if _, err := replicas.Approvers(ctx); err != nil {
			return err
		}
		var proposed *cosign.Roster
		if d.ByHand != nil && d.ByHand.Generation > reviewed.Generation {
			proposed, err = succession.Proposed(ctx, reviewed, replicas)
			if err != nil && !errors.Is(err, succession.ErrNoProposal) {
				return err
			}
		}
		if err := r.show(cmd.Context(), cmd.ErrOrStderr(), replicas); err != nil {
			return err
		}
		d.Review(reviewed, proposed)
		d.Servers = replicas.Servers
		if d.Wait == 0 || cmd.Flags().Changed("wait") {
			d.Wait = *wait
		}
		if err := d.Write(r.config); err != nil {
			return err
		}
		cmd.PrintErrf("\nStanding consent is measured from roster %d, and waits for %v.\n", reviewed.Generation, d.Wait)
		if room := consent.Room(reviewed, len(reviewed.Witnesses), reviewed.Threshold); room > 0 {
			cmd.PrintErrf("It covers replacing up to %d of the witnesses before your next review.\n", room)
		} else {
			cmd.PrintErrln("With this size and threshold it covers replacing no witness, so expect to approve by hand.")
		}
		if d.ByHand != nil {
			cmd.PrintErrf("You have approved the proposed roster %d by hand. If it is withdrawn, consent is suspended until you review again.\n", d.ByHand.Generation)
		}
		return nil
	})
}

func rosterObject() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "object [ID]",
		Short: "Suspend standing consent, and turn down a proposed roster",
		Long: `Keep the witness from approving any roster by itself, until you review the roster and
give consent again. With an ID, the witness also stops asking you to approve that roster.

This needs no server and no restart. It takes back no approval that has been given.`,
		Example: "  halden roster object 4Xk0mPq7ZcT1vN8yHs2LwE5uRb9JdA6oFg3iKxYtC0M= --config witness.toml",
		Args:    cobra.MaximumNArgs(1),
	}
	file := addWitnessConfig(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		c, err := config.ReadWitness(*file)
		if err != nil {
			return err
		}
		d, err := consent.Read(c)
		if err != nil {
			return err
		}
		d.Objected = true
		if len(args) > 0 {
			if _, err := parseRosterID(args[0]); err != nil {
				return err
			}
			d.TurnedDown = args[0]
		}
		if err := d.Write(c); err != nil {
			return err
		}
		cmd.PrintErrln("The witness approves no roster by itself. Tell the authority and the other operators why you object.")
		return nil
	}
	return cmd
}

// approveByHand sends an approval, and notes it so that the witness stops asking for one. With standing
// consent the note comes first, since it is what suspends that consent for any other roster.
func approveByHand(cmd *cobra.Command, c *config.Witness, next *cosign.Roster, send func() error) error {
	d, unread := consent.Read(c)
	d.ByHand, d.Delivered = consent.Name(next), false
	if d.Reviewed != nil {
		if err := d.Write(c); err != nil {
			return fmt.Errorf("nothing was approved, since standing consent could not be suspended: %w", err)
		}
	}
	if err := send(); err != nil {
		return err
	}
	d.Delivered = true
	err := unread
	if err == nil {
		err = d.Write(c)
	}
	if err != nil {
		cmd.PrintErrf("The witness will go on asking for this approval: %v\n", err)
	}
	return nil
}
