package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

func init() {
	var flags readingFlags
	var oracle oracleFlags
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
			var result *lookedUp
			err = oracle.withReader(flags.store(), func(r *reader.Reader) (err error) {
				if r != nil {
					result, err = lookUpPrivately(cmd.Context(), c, r, name, save)
				} else {
					result, err = lookUp(cmd.Context(), c, name, save)
				}
				return withEvidence(err)
			})
			if err != nil {
				return err
			}
			return show(cmd.OutOrStdout(), flags.json, result)
		},
	}
	flags.addTo(cmd)
	oracle.addOracleFlags(cmd)
	cmd.Flags().StringVar(&save, "save", "", "also write the proof to this `file`, for \"halden verify\"")
	root.AddCommand(cmd)
}

// lookUp also writes the proof to the file save, unless that is "".
func lookUp(ctx context.Context, c *client.Client, name snapshot.Name, save string) (*lookedUp, error) {
	answer, err := c.Lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	cover, err := c.Cover(ctx, answer)
	if err == nil && save != "" {
		err = saveAnswers(ctx, c, save, answer, cover)
	}
	if err != nil {
		return nil, err
	}
	return describeCovered(answer, cover), nil
}

// lookUpPrivately is [lookUp] for a private log.
func lookUpPrivately(ctx context.Context, c *client.Client, r *reader.Reader, name snapshot.Name, save string) (*lookedUp, error) {
	var end private.End
	z, err := r.Read(ctx, c, func(z *reader.Zone) (err error) {
		if !name.Within(z.Apex()) {
			return &client.OutsideError{Name: name, Zone: z.Apex()}
		}
		end, err = z.Walk(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	file := new(proof.File)
	answerFor := func(name snapshot.Name) *client.Answer {
		file.Names = append(file.Names, name)
		records, _ := z.Lookup(name) // which the walk has read
		return &client.Answer{Name: name, Records: records, Head: z.Proof.Head}
	}
	answer, cover := answerFor(name), (*client.Answer)(nil)
	if end.Node.Name != name && end.Outcome != private.Absent {
		cover = answerFor(end.Node.Name)
	}
	result := describeCovered(answer, cover)
	result.PassKey, result.HasBelow = z.Key.ID(), end.Outcome == private.Found && len(answer.Records) == 0
	if save == "" {
		return result, nil
	}
	err = (&proof.Maker{Client: c}).AddOpened(ctx, file, z)
	if err != nil {
		return nil, err
	}
	return result, saveProof(save, file)
}

// saveAnswers skips those that are nil.
func saveAnswers(ctx context.Context, c *client.Client, path string, answers ...*client.Answer) error {
	maker, file := proof.Maker{Client: c}, new(proof.File)
	for _, a := range answers {
		if a == nil {
			continue
		}
		file.Names = append(file.Names, a.Name)
		if err := maker.AddAnswer(ctx, file, a); err != nil {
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

	// Only from a private log.
	PassKey  string `json:"pass_key,omitempty"`
	HasBelow bool   `json:"has_below,omitempty"` // it exists only for the names below it
}

// describeCovered takes nil for no cover.
func describeCovered(answer, cover *client.Answer) *lookedUp {
	result := describeAnswer(answer)
	if cover != nil {
		result.Cover = describeAnswer(cover)
		result.Cover.Kind = kindOfCover(cover)
	}
	return result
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
	case l.Cover != nil && l.Cover.Kind == "wildcard" && l.PassKey == "":
		return fmt.Sprintf("; %s has no records of its own in this zone, but lies under the wildcard at %s\n"+
			"; DNS ignores that if this name, or one between the two, has names below it, which no proof can rule out\n%v", l.Name, l.Cover.Name, l.Cover)
	case l.Cover != nil:
		return fmt.Sprintf("; %s has no records of its own in this zone, but lies under the %s at %s\n%v", l.Name, l.Cover.Kind, l.Cover.Name, l.Cover)
	case l.HasBelow:
		return fmt.Sprintf("; %s has no records, but has names below it, in %v", l.Name, l.certified)
	case !l.Present:
		return fmt.Sprintf("; %s is proved absent from %v", l.Name, l.certified)
	}
	return text
}
