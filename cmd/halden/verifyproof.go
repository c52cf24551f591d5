package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/dns/compare"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/dns/proof"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/userfile"
)

// saveProof writes the file of "--save".
func saveProof(path string, file *proof.File) error {
	data := file.Bytes()
	if len(data) > proof.MaxFile {
		return fmt.Errorf("the proof would take over %d MiB, since it holds all the changes of each statement: give --from or --to", proof.MaxFile>>20)
	}
	return config.WritePublic(path, data)
}

// isProof goes by the start of a file, which mail or an editor may have given a byte-order mark or an empty line.
func isProof(start []byte) bool {
	text, _ := io.ReadAll(userfile.Decode(bytes.NewReader(start)))
	return bytes.HasPrefix(bytes.TrimSpace(text), []byte("halden-proof/")) || bytes.HasPrefix(start, []byte(proof.ExcerptHeader))
}

func readProof(in io.Reader) (*proof.File, error) {
	data, err := userfile.Read(userfile.Decode(in), proof.MaxFile)
	if err != nil {
		return nil, err
	}
	if bytes.HasPrefix(data, []byte(proof.ExcerptHeader)) {
		return proof.FromExcerpt(data)
	}
	return proof.Parse(data)
}

// proof prints nothing unless all of the file holds.
func (v *verifyCommand) proof(ctx context.Context, in io.Reader) error {
	file, err := readProof(in)
	if err != nil {
		return err
	}
	file.Names = append(file.Names, v.lists.Names...)
	slices.SortFunc(file.Names, zone.Compare)
	file.Names = slices.Compact(file.Names)
	facts, err := file.Open(v.line)
	if err != nil {
		return err
	}
	var results []validProof
	for _, fact := range facts {
		err := v.checkRetired(ctx, fact.Certificate)
		if err != nil {
			return err
		}
		result, err := v.describeFact(file, fact)
		if err != nil {
			return err
		}
		results = append(results, result)
	}
	for _, result := range results {
		if err := show(v.out, v.json, result); err != nil {
			return err
		}
	}
	return nil
}

func (v *verifyCommand) describeFact(file *proof.File, fact proof.Fact) (result validProof, err error) {
	result = validProof{Valid: "proof", certified: describeCertificate(fact.Certificate)}
	if age := time.Since(result.Time); v.proofsAge && age > v.maxAge {
		return result, fmt.Errorf("statement %d is %v old, which is over --max-age", result.Number, age.Round(time.Second))
	}
	if v.policy.Policy != nil {
		if err := v.policy.CheckAfter(v.roster, fact.Certificate); err != nil {
			return result, fmt.Errorf("statement %d: %w", result.Number, err)
		}
	}
	result.Edits = zone.FormatEdits(fact.Edits)
	for _, name := range fact.Names {
		records, _ := fact.Zone.Lookup(name)
		result.Records = append(result.Records, zone.Lines(name, records)...)
		if len(records) == 0 {
			result.Absent = append(result.Absent, name.String())
		}
	}
	if fact.Zone != nil && len(file.Answers) > 0 {
		result.Served, err = compare.Saved(file.Answers, fact)
		result.ServedAlike = result.Served == nil
	}
	return result, err
}

// A validProof is what a proof shows of one statement.
type validProof struct {
	Valid string `json:"valid"`
	certified
	Records     []string       `json:"records,omitempty"`
	Absent      []string       `json:"without_records,omitempty"`
	Edits       []string       `json:"edits,omitempty"`
	Served      *monitor.Event `json:"served,omitempty"`
	ServedAlike bool           `json:"served_alike,omitempty"`
}

func (p validProof) String() string {
	var text strings.Builder
	fmt.Fprint(&text, "valid proof: ", p.certified, monitor.Indented("  ", p.Records), monitor.Indented("  edit: ", p.Edits))
	for _, name := range p.Absent {
		fmt.Fprintf(&text, "\n  %s has no records of its own", name)
	}
	switch {
	case p.ServedAlike:
		text.WriteString("\nThe saved DNS answers agree with this statement.")
	case p.Served != nil:
		fmt.Fprintf(&text, "\nBy the saved DNS answers, %v", p.Served)
		text.WriteString("\nWho gave those answers, and when, is only the word of whoever saved them.")
		if p.Served.Signed {
			text.WriteString("\nSigned records may be old ones: \"halden history\" shows whether the log ever had them.")
		}
	}
	return text.String()
}
