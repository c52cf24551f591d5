package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/registrar"
	"halden.example/halden/internal/ops/status"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/ops/vouch"
)

func init() {
	rosterCommand.AddCommand(rosterApplications(), rosterAdmit(), rosterHealth())
}

// viewing makes cmd one that works on the registry's view of its witnesses. That is there in an outage too.
func viewing(cmd *cobra.Command, run func(ctx context.Context, replicas *writeapi.Client, v registrar.View, args []string) error) *cobra.Command {
	pinned := cmd.Flags().String("roster", "roster", "the `file` of the roster to trust")
	return asking(cmd, true, func(ctx context.Context, replicas *writeapi.Client, args []string) error {
		// The replicas are the registry's own, and refuse a proposal that follows a retired roster.
		present, err := findRoster(ctx, succession.Recent, *pinned, replicas, true)
		if err != nil {
			return err
		}
		v, err := registrar.Fetch(ctx, present, replicas)
		if err != nil {
			return err
		}
		return run(ctx, replicas, v, args)
	})
}

// writeRows writes JSON, or a table in which no cell can steer the terminal.
func writeRows[T any](out io.Writer, asJSON bool, rows []T, heading string, cells func(T) []string) error {
	if asJSON {
		return json.NewEncoder(out).Encode(rows)
	}
	if len(rows) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, heading)
	for _, row := range rows {
		texts := cells(row)
		for i, text := range texts {
			texts[i] = cmp.Or(status.Printable(text), "-")
		}
		fmt.Fprintln(table, strings.Join(texts, "\t"))
	}
	return table.Flush()
}

func yesOrNo(yes bool) string {
	if yes {
		return "yes"
	}
	return "no"
}

func rosterApplications() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "applications",
		Short: "List the witnesses that have applied to join, or with new keys",
		Long: `List the applications of lines that are not in office, and ask each one's domain
whether it vouches for the line. A witness can catch up only once it is proposed.
The organisation, the hoster and the contact are the applicant's own word.`,
		Example: "  halden roster applications --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print a list in JSON, with each line and the grounds of its vouch")
	return viewing(cmd, func(_ context.Context, replicas *writeapi.Client, v registrar.View, _ []string) error {
		if err := v.RecallRosters(cmd.Context(), replicas); err != nil {
			return err
		}
		all := v.Applicants(cmd.Context(), vouch.Checker{})
		cmd.PrintErrf("Applications: %d. Vouched for and running: %d.\n", len(all), len(registrar.Fit(all)))
		const heading = "name\tcountry\tis\tvouched\trunning\tcaught up\torganisation\thoster\tcontact"
		return writeRows(cmd.OutOrStdout(), *asJSON, all, heading, func(a registrar.Applicant) []string {
			running, caughtUp := yesOrNo(a.Running), "not proposed"
			if a.Running && a.Trouble != "" {
				running = "yes, but " + a.Trouble
			}
			if a.Proposed {
				caughtUp = yesOrNo(a.CaughtUp)
			}
			return []string{a.Name, a.Country, string(a.Kind), yesOrNo(a.Vouched), running, caughtUp, a.Organisation, a.Hoster, a.Contact}
		})
	})
}

func rosterAdmit() *cobra.Command {
	var amendment succession.Amendment
	cmd := &cobra.Command{
		Use:   "admit [NAME...]",
		Short: "Propose a roster with some applicants, and without some witnesses",
		Long: `Write the roster that follows the one in office, and propose it. Name the applicants,
or give --all for those that are vouched for and running. --all leaves out any that
an earlier roster has dropped.

The roster's id is printed. The same applicants and flags give the same roster, so
a command that has failed can be repeated.`,
		Example: `  halden roster admit --all --remove bob.example --server http://127.0.0.1:7480 --token-file token
  halden roster admit dave.example --server http://127.0.0.1:7480 --token-file token`,
	}
	everyone := cmd.Flags().Bool("all", false, "admit every applicant that is vouched for and running")
	replace := addReplace(cmd)
	addAmendmentFlags(cmd, &amendment)
	return viewing(cmd, func(_ context.Context, replicas *writeapi.Client, v registrar.View, args []string) error {
		var names []string
		for _, arg := range args { // --remove takes commas too
			if err := (list{&names}).Set(arg); err != nil {
				return err
			}
		}
		asked := append([]string{}, names...)
		if *everyone {
			asked = nil
			if err := v.RecallRosters(cmd.Context(), replicas); err != nil {
				return err
			}
		}
		applicants := v.Applicants(cmd.Context(), vouch.Checker{}, asked...)
		named := slices.Clone(names)
		if *everyone {
			names = append(names, slices.DeleteFunc(registrar.Fit(applicants), func(name string) bool { return slices.Contains(amendment.Remove, name) })...)
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
			line, err := registrar.Choose(applicants, name)
			switch {
			case err == nil:
				amendment.Listings = append(amendment.Listings, line)
			case slices.Contains(named, name):
				return err
			default:
				cmd.PrintErrf("Left out: %v.\n", err)
			}
		}
		if len(amendment.Listings)+len(amendment.Remove)+amendment.Threshold == 0 {
			return errors.New(`that would change nothing: see "halden roster applications", and name the applicants`)
		}
		next, err := succession.Draft(v.InOffice, amendment)
		if err != nil {
			return err
		}
		return proposeNext(cmd, replicas, v, next, *replace)
	})
}

func addReplace(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("replace", false, "take the place of another proposal, whose approvals do not count for this one")
}

// proposeNext proposes a roster that a command has drafted, and says what it changes.
func proposeNext(cmd *cobra.Command, replicas *writeapi.Client, v registrar.View, next *cosign.Roster, replace bool) error {
	if v.Unsure != nil {
		return v.Unsure
	}
	if v.Proposed != nil && v.Proposed.ID() != next.ID() && !replace {
		return errors.New("another roster is proposed: wait for its handover, or give --replace, and the operators' approvals and waits begin anew")
	}
	ctx, cancel := withTimeout(cmd) // asking many domains may have used up the time
	defer cancel()
	if err := proposeRoster(ctx, cmd, replicas, next); err != nil {
		return err
	}
	text, _ := describeChange(cmd.Context(), replicas, v.InOffice, next)
	cmd.PrintErr("\n", text)
	return nil
}

func rosterHealth() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "health",
		Short: "List the witnesses that would not sign now, why, and whom to write to",
		Long: `List the witnesses in office that the leader does not expect to sign, and the proposed
ones that are not ready. The list is at most 10 s old. It works in an outage too.
Contacts come from the witnesses' applications.`,
		Example: "  halden roster health --server http://127.0.0.1:7480 --token-file token",
		Args:    cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print a list in JSON")
	return viewing(cmd, func(_ context.Context, _ *writeapi.Client, v registrar.View, _ []string) error {
		all := v.Patients()
		if at := v.InOffice.ClosesAt(); !at.IsZero() {
			cmd.PrintErrf("The log closes at %s.\n", at.Format(time.RFC3339))
		}
		healthy, listed := v.Healthy()
		cmd.PrintErrf("%d of %d witnesses are healthy, and the log needs %d.\n", healthy, listed, v.InOffice.Threshold)
		return writeRows(cmd.OutOrStdout(), *asJSON, all, "name\tcountry\twhy\torganisation\thoster\tcontact", func(p registrar.Patient) []string {
			why := p.Why
			if p.Proposed {
				why = "proposed, and " + why
			}
			if p.Says != "" {
				why += "; it reports that " + p.Says
			}
			return []string{p.Witness, p.Country, why, p.Organisation, p.Hoster, p.Contact}
		})
	})
}
