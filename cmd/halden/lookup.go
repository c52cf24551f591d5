package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

func init() {
	var flags readingFlags
	cmd := &cobra.Command{
		Use:   "lookup NAME",
		Short: "Look up a name, with proof",
		Long: `Print the records that the newest statement holds for exactly this name, having
checked the statement's certificate and the proof that they are all. A name
without records is proved absent, which is not an error.`,
		Example: `  halden lookup example. --roster roster.txt --server https://cache.example`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, err := snapshot.ParseName(args[0])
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
			return show(cmd.OutOrStdout(), flags.json, lookedUp{
				name.String(), len(answer.Records) > 0, zone.Lines(name, answer.Records),
				describeCertificate(answer.Head.Certificate), answer.Head.Server,
			})
		},
	}
	flags.addTo(cmd)
	root.AddCommand(cmd)
}

type lookedUp struct {
	Name    string   `json:"name"`
	Present bool     `json:"present"`
	Records []string `json:"records"`
	certified
	Server string `json:"server"`
}

// String returns lines that are valid in a zone file.
func (l lookedUp) String() string {
	if !l.Present {
		return fmt.Sprintf("; %s is proved absent from %v", l.Name, l.certified)
	}
	return fmt.Sprintf("%s\n; proved to be in %v", strings.Join(l.Records, "\n"), l.certified)
}
