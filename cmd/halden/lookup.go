package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/dns/zone"
)

func init() {
	var flags readingFlags
	var save string
	cmd := &cobra.Command{
		Use:   "lookup NAME",
		Short: "Look up a name, with proof",
		Long: `Print the records that the newest statement holds for this name, having checked
the statement's certificate and the proof that they are all. A name without
records is proved absent, which is not an error. A name outside the log's zone
is an error, since the log knows nothing of it. If the name lies under a
delegation, a DNAME or a wildcard, that is proved and printed too. DNS ignores a
wildcard if this name, or one between the two, has names below it.`,
		Example: `  halden lookup example. --roster roster.txt --server https://cache.example`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := zone.ParseName(args[0])
			if err != nil {
				return err
			}
			c, err := flags.client(nil)
			if err != nil {
				return err
			}
			answer, err := c.Lookup(cmd.Context(), name)
			if err != nil {
				return withEvidence(err)
			}
			cover, err := c.Cover(cmd.Context(), answer)
			if err != nil {
				return withEvidence(err)
			}
			if save != "" {
				if err := saveAnswers(cmd.Context(), c, save, answer, cover); err != nil {
					return withEvidence(err)
				}
			}
			result := describeAnswer(answer)
			if cover != nil {
				result.Cover = describeAnswer(cover)
				result.Cover.Kind = kindOfCover(cover)
			}
			return show(cmd.OutOrStdout(), flags.json, result)
		},
	}
	flags.addTo(cmd)
	cmd.Flags().StringVar(&save, "save", "", "also write the proof to this `file`, for \"halden verify\"")
	root.AddCommand(cmd)
}

// saveAnswers skips those that are nil.
func saveAnswers(ctx context.Context, c *client.Client, path string, answers ...*client.Answer) error {
	maker, file := proof.Maker{Client: c}, new(proof.File)
	for _, a := range answers {
		if a == nil {
			continue
		}
		file.Names = append(file.Names, a.Name)
		if err := maker.AddRecords(ctx, file, a.Head, a.Proof); err != nil {
			return err
		}
	}
	return saveProof(path, file)
}

type lookedUp struct {
	Name    string   `json:"name"`
	Present bool     `json:"present"`
	Records []string `json:"records"`
	certified
	Server string    `json:"server"`
	Cover  *lookedUp `json:"cover,omitempty"` // the name that speaks for this one
	Kind   string    `json:"kind,omitempty"`  // of a cover
}

func describeAnswer(a *client.Answer) *lookedUp {
	return &lookedUp{
		Name: a.Name.String(), Present: len(a.Records) > 0, Records: zone.Lines(a.Name, a.Records),
		certified: describeCertificate(a.Head.Certificate), Server: a.Head.Server,
	}
}

func kindOfCover(a *client.Answer) string {
	switch {
	case a.Has(dns.TypeDNAME):
		return "DNAME"
	case a.Has(dns.TypeNS):
		return "delegation"
	}
	return "wildcard"
}

// String returns lines that are valid in a zone file.
func (l lookedUp) String() string {
	text := fmt.Sprintf("%s\n; proved to be in %v", strings.Join(l.Records, "\n"), l.certified)
	switch {
	case l.Cover != nil && l.Present:
		return fmt.Sprintf("%s\n; but the %s at %s has the last word on it:\n%v", text, l.Cover.Kind, l.Cover.Name, l.Cover)
	case l.Cover != nil && l.Cover.Kind == "wildcard":
		return fmt.Sprintf("; %s has no records of its own in this zone, but lies under the wildcard at %s\n"+
			"; DNS ignores that if this name, or one between the two, has names below it, which no proof can rule out\n%v", l.Name, l.Cover.Name, l.Cover)
	case l.Cover != nil:
		return fmt.Sprintf("; %s has no records of its own in this zone, but lies under the %s at %s\n%v", l.Name, l.Cover.Kind, l.Cover.Name, l.Cover)
	case !l.Present:
		return fmt.Sprintf("; %s is proved absent from %v", l.Name, l.certified)
	}
	return text
}
