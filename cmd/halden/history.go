package main

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

func init() {
	var h historyCommand
	cmd := &cobra.Command{
		Use:   "history NAME",
		Short: "List the changes to a name between two dates",
		Long: `List the edits of exactly this name, each proved to be in the log, and dated by the
certificate of its own statement. A date is 2027-01-31, which is that day in UTC, or a
time such as 2027-01-31T09:30:00+01:00.

One of the servers must be an archive, whose index says which statements to fetch.
Nothing proves that an index leaves none out. --replay does, by reading every statement
between the dates, from any server that has them. docs/owners.md is the guide.`,
		Example: "  halden history example. --from 2027-01-01 --to 2027-01-31 --roster roster.txt --server https://archive.example",
		Args:    cobra.ExactArgs(1),
		RunE:    h.run,
	}
	h.addTo(cmd)
	cmd.Flags().MarkHidden("policy")
	cmd.Flags().StringVar(&h.from, "from", "", "the first `date` (default the start of the log)")
	cmd.Flags().StringVar(&h.to, "to", "", "the last `date` (default now)")
	// It proves that no change is missing. It is off because it reads about 20 MB for each day, and all that day's changes. Give it
	// in a dispute, or without an archive. See journal/watching-one-name-or-a-million.md.
	cmd.Flags().BoolVar(&h.replay, "replay", false, "read every statement between the dates, which proves that no change is missing")
	cmd.Flags().StringVar(&h.save, "save", "", "also write the proof of these edits to this `file`, for \"halden verify\"")
	root.AddCommand(cmd)
}

type historyCommand struct {
	readingFlags
	from, to, save string
	replay         bool
}

func (h *historyCommand) run(cmd *cobra.Command, args []string) (err error) {
	if h.policy.Policy != nil {
		return errNoPolicyOfThePast
	}
	var maker proof.Maker
	var file proof.File
	history := monitor.History{Replay: h.replay, Report: func(e monitor.Event) error {
		if err := show(cmd.OutOrStdout(), h.json, e); err != nil || h.save == "" {
			return err
		}
		return maker.AddEdits(cmd.Context(), &file, e.Step.Entry)
	}}
	if history.Name, err = zone.ParseName(args[0]); err != nil {
		return err
	}
	if history.From, err = parseDate("--from", h.from, 0); err != nil {
		return err
	}
	if history.To, err = parseDate("--to", h.to, 24*time.Hour-time.Nanosecond); err != nil {
		return err
	}
	if h.to != "" && history.To.Before(history.From) {
		return errors.New("--to is before --from")
	}
	if history.Client, err = h.client(slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))); err != nil {
		return err
	}
	maker.Client, file.Names = history.Client, []snapshot.Name{history.Name}
	what := history.Name.String()
	if h.from != "" || h.to != "" {
		what += " between those dates"
	}
	switch first, last, err := history.List(cmd.Context()); {
	case err != nil:
		return withEvidence(err)
	case last < first:
		cmd.PrintErrln("The log has no statement between those dates.")
	case h.replay:
		cmd.PrintErrf("Statements %d to %d have no other edit of %v\n", first, last, what)
	default:
		cmd.PrintErrf("No archive lists another edit of %v in statements %d to %d. Only --replay proves that none is missing.\n", what, first, last)
	}
	if h.save == "" {
		return nil
	} else if len(file.Edits) == 0 {
		return fmt.Errorf("there is no edit to prove, so %s is not written: \"halden lookup --save\" proves the present records", h.save)
	}
	return saveProof(h.save, &file)
}

var errNoPolicyOfThePast = errors.New("no policy can be asked of the past, for servers keep full certificates only for an hour: leave out --policy")

// parseDate returns zero for "". A day stands for the time that far into it.
func parseDate(flag, text string, into time.Duration) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return day.Add(into), nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return t, fmt.Errorf("%s takes a day such as 2027-01-31, or a time such as 2027-01-31T09:30:00Z, not %q", flag, text)
	}
	return t, nil
}
