package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/registrar"
	"halden.example/halden/internal/ops/succession"
)

func init() {
	cmd := &cobra.Command{
		Use:   "close DATE",
		Short: "Propose to close the log, so that resolvers return to ordinary DNSSEC",
		Long: `Propose a roster that closes the log on a date. Like any roster, it takes office
only if a threshold of the operators approve it, and they must do that by hand.
Resolvers then warn of the date. When it comes, they return to ordinary DNSSEC by
themselves, and you can stop the log. A date is 2027-01-31, which is the start of that
day in UTC, or a time such as 2027-01-31T09:30:00+01:00.

Until then the log needs one more signature than it does now. Run this again to
change the date, or with --cancel to keep the log open. Either needs approvals too,
unless the closing is only proposed: --cancel then withdraws it.`,
		Example: `  halden roster close 2027-03-31 --server http://127.0.0.1:7480 --token-file token
  halden roster close --cancel --server http://127.0.0.1:7480 --token-file token`,
		Args: cobra.MaximumNArgs(1),
	}
	cancel := cmd.Flags().Bool("cancel", false, "keep open a log that is to close")
	// It ends a trial quickly; there is no figure for that. It is off because a resolver that is down until the log has stopped never
	// learns of the closing. Give it if you know every resolver. See journal/closing-a-log.md.
	shortNotice := cmd.Flags().Bool("short-notice", false, "allow a date that is under two weeks away")
	replace := addReplace(cmd)
	rosterCommand.AddCommand(viewing(cmd, func(_ context.Context, replicas *writeapi.Client, v registrar.View, args []string) (err error) {
		var at time.Time
		if *cancel == (len(args) > 0) {
			return errors.New("give either a date or --cancel")
		}
		if !*cancel {
			if at, err = parseDate("the command", args[0], 0); err != nil {
				return err
			}
			at = at.Truncate(time.Second)
		}
		switch notice := time.Until(at); {
		case !*cancel && notice <= 0:
			return errors.New("that date has passed")
		case !*cancel && notice < succession.UsualNotice && !*shortNotice:
			return errors.New("that is under two weeks away: choose a later date, or give --short-notice")
		case at.Equal(v.InOffice.ClosesAt()):
			return keepClosingTime(cmd, replicas, v)
		case v.Proposed != nil && !*cancel && at.Equal(v.Proposed.ClosesAt()):
			return proposeNext(cmd, replicas, v, v.Proposed, false) // a repeat must not draw other keys for the closing line
		}
		next, err := succession.DraftClosing(v.InOffice, at)
		if err != nil {
			return err
		}
		err = v.CheckClosing(next)
		if err != nil {
			return err
		}
		return proposeNext(cmd, replicas, v, next, *replace)
	}))
}

// keepClosingTime sees to it that the log ends, or stays open, as the roster in office says.
func keepClosingTime(cmd *cobra.Command, replicas *writeapi.Client, v registrar.View) error {
	if v.Unsure != nil {
		return v.Unsure
	}
	ctx, cancel := withTimeout(cmd)
	defer cancel()
	if v.Proposed != nil && succession.DescribeClosing(v.InOffice, v.Proposed) != "" {
		if err := replicas.WithdrawRoster(ctx); err != nil {
			return err
		}
		cmd.PrintErrf("The proposed roster is withdrawn, since it %s.\n", succession.DescribeClosing(v.InOffice, v.Proposed))
		return nil // the leader refuses a withdrawal once the handover has been issued
	}
	now, err := succession.Present(ctx, v.InOffice, replicas.Servers) // the last approvals may have come meanwhile
	if err != nil {
		return err
	}
	if change := succession.DescribeClosing(v.InOffice, now); change != "" {
		return fmt.Errorf("roster %d has just taken office, and it %s: run this again", now.Generation, change)
	}
	cmd.PrintErrln("The roster in office says that already.")
	return nil
}

// checkClosing keeps an operator from approving the log's end as if it were one more newcomer.
func checkClosing(present, next *cosign.Roster, isMeant bool) error {
	at := next.ClosesAt()
	switch {
	case at.IsZero() || at.Equal(present.ClosesAt()):
		return nil
	case next.IsClosed(time.Now()):
		return fmt.Errorf("nothing was approved: the roster closes the log at %s, which has passed, so resolvers would get no notice", at.Format(time.RFC3339))
	case !isMeant:
		return fmt.Errorf("nothing was approved: the roster CLOSES THE LOG at %s. If you agree to that, add --close-the-log", at.Format(time.RFC3339))
	}
	return nil
}
