package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/vouch"
	"halden.example/halden/internal/userfile"
)

var rosterCommand = &cobra.Command{
	Use:   "roster",
	Short: "Build, check and change the list of witnesses",
	Long: `A roster lists the witnesses, the threshold and the authority's key. To change it,
the authority writes the "next" one and may "propose" it. Operators read the
"proposal" and "approve" it at their own pace. Once a threshold of them have, the
log is handed over without a pause, and nodes and clients follow by themselves.`,
	Example: `  halden roster build authority.line *.witness > roster
  halden roster check roster`,
}

func init() {
	rosterCommand.AddCommand(rosterBuild(), rosterCheck(), rosterShow())
	root.AddCommand(rosterCommand)
}

func rosterBuild() *cobra.Command {
	var origin string
	var threshold int
	cmd := &cobra.Command{
		Use:   "build FILE...",
		Short: "Join the public lines that keygen printed into the first roster",
		Long: `Join the authority's line and the witnesses' lines, as "halden keygen" printed
them, into a roster. Every key's proof of possession is checked. No secret is
needed.`,
		Example: "  halden roster build authority.line alice.line bob.line carol.line > roster",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			authority, listings, err := readRosterLines(files)
			if err != nil {
				return err
			}
			if authority == "" || len(listings) == 0 {
				return errors.New("a roster needs the authority's line and at least one witness's")
			}
			keyName, _, _ := strings.Cut(authority, "+")
			r, err := cosign.ParseRoster(cosign.FormatRoster(cmp.Or(origin, keyName), 1, authority,
				cmp.Or(threshold, config.DefaultThreshold(len(listings))), listings))
			if err != nil {
				return err
			}
			describeRoster(cmd.ErrOrStderr(), r)
			_, err = cmd.OutOrStdout().Write(r.Bytes())
			return err
		},
	}
	cmd.Flags().IntVar(&threshold, "threshold", 0, "how many witnesses must sign (default 70%, rounded up)")
	cmd.Flags().StringVar(&origin, "origin", "", "the log's `name` (default that of the authority's key)")
	return cmd
}

func readRosterLines(files []string) (authority string, listings []cosign.Listing, err error) {
	for _, file := range files {
		text, err := userfile.Text(file, cosign.MaxRoster)
		if err != nil {
			return "", nil, err
		}
		if strings.TrimSpace(string(text)) == "" {
			return "", nil, fmt.Errorf(`%s is empty: it should have a line that "halden keygen" printed`, file)
		}
		for i, line := range strings.Split(string(text), "\n") {
			line = strings.TrimSpace(line)
			// A line of any other kind is not quoted: it may be a secret, given by mistake.
			switch kind, rest, _ := strings.Cut(line, " "); {
			case line == "":
			case kind == "authority" && authority == "":
				authority = rest
			case kind == "authority":
				return "", nil, fmt.Errorf("%s:%d: a second authority line", file, i+1)
			case kind == "witness":
				l, err := cosign.ParseListing(line)
				if err != nil {
					return "", nil, fmt.Errorf("%s:%d: %w", file, i+1, err)
				}
				listings = append(listings, l)
			default:
				return "", nil, fmt.Errorf(`%s:%d: not a line that "halden keygen" printed`, file, i+1)
			}
		}
	}
	return authority, listings, nil
}

func rosterCheck() *cobra.Command {
	return &cobra.Command{
		Use:     "check FILE",
		Short:   "Check every key of a roster, and print its id",
		Example: "  halden roster check roster",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := parseRosterFile(args[0], cosign.ParseRoster)
			if err == nil {
				describeRoster(cmd.OutOrStdout(), r)
			}
			return err
		},
	}
}

func rosterShow() *cobra.Command {
	var ask bool
	cmd := &cobra.Command{
		Use:     "show FILE",
		Short:   "List the witnesses of a roster",
		Example: "  halden roster show roster",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := parseRosterFile(args[0], cosign.PeekRoster)
			if err != nil {
				return err
			}
			var findings map[string]vouch.Finding
			if ask {
				findings = vouch.Checker{}.CheckAll(cmd.Context(), r.Listings())
			}
			return listWitnesses(cmd.OutOrStdout(), r, findings)
		},
	}
	// It shows who stands behind each name; there is no figure for that. It is off because it asks every witness's domain
	// over the network. Give it before you first trust a roster. See journal/who-is-op8.md.
	cmd.Flags().BoolVar(&ask, "ask-domains", false, "say for each witness whether its domain vouches for it")
	return cmd
}

func parseRosterFile(path string, parse func([]byte) (*cosign.Roster, error)) (*cosign.Roster, error) {
	data, err := userfile.Exact(path, cosign.MaxRoster)
	if err != nil {
		return nil, err
	}
	r, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

func describeRoster(w io.Writer, r *cosign.Roster) {
	fmt.Fprintf(w, "roster %d of %s: %d of %d witnesses must sign\nid %s\nauthority %s\n",
		r.Generation, r.Origin, r.Threshold, len(r.Witnesses), r.ID(), r.Authority)
}
