package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/succession"
)

func init() {
	rosterCommand.AddCommand(rosterNext(), rosterDiff())
}

func rosterNext() *cobra.Command {
	var a succession.Amendment
	cmd := &cobra.Command{
		Use:   "next ROSTER [FILE...]",
		Short: "Write the roster that is to follow another",
		Long: `Print the roster that follows ROSTER. The files hold lines that "halden keygen"
printed. A line with a new name adds a witness, one with a listed name gives that
witness new keys, and an authority's line changes the authority's key.`,
		Example: "  halden roster next roster.now dave.line alice.line --remove bob > roster.next",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			present, err := parseRosterFile(args[0], cosign.ParseRoster)
			if err != nil {
				return err
			}
			if a.Authority, a.Listings, err = readRosterLines(args[1:]); err != nil {
				return err
			}
			next, err := succession.Draft(present, a)
			if err != nil {
				return err
			}
			text, _ := describeChange(cmd.Context(), nil, present, next)
			cmd.PrintErr(text)
			_, err = cmd.OutOrStdout().Write(next.Bytes())
			return err
		},
	}
	addAmendmentFlags(cmd, &a)
	return cmd
}

func addAmendmentFlags(cmd *cobra.Command, a *succession.Amendment) {
	listVar(cmd.Flags(), &a.Remove, "remove", "the `names` of witnesses to leave out")
	cmd.Flags().IntVar(&a.Threshold, "threshold", 0, "how many witnesses must sign (default the roundest share that gives the present one, such as 70%)")
}

func rosterDiff() *cobra.Command {
	return &cobra.Command{
		Use:     "diff OLD NEW",
		Short:   "Show what differs between two rosters",
		Example: "  halden roster diff roster roster.next",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			old, err := parseRosterFile(args[0], cosign.PeekRoster)
			if err != nil {
				return err
			}
			next, err := parseRosterFile(args[1], cosign.PeekRoster)
			if err == nil {
				text, _ := describeChange(cmd.Context(), nil, old, next)
				fmt.Fprint(cmd.OutOrStdout(), text)
			}
			return err
		},
	}
}
