package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/monitor"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/succession"
	"halden.example/halden/internal/ops/watch"
	"halden.example/halden/internal/userfile"
)

func init() {
	var v verifyCommand
	cmd := &cobra.Command{
		Use:   "verify FILE...",
		Short: "Check a proof, a certificate or evidence, offline",
		Long: `Check proofs, certificates, or evidence against the authority, with nothing but the
roster. The file - is standard input. Given two conflicting certificates, it names the
witnesses that signed both.

A proof comes from an alert, from "halden check", or from lookup or history with --save.
A saved answer to /lookup/NAME or /entry/N is one too. What it shows is printed, with
the time of each statement. It may be of any age, unless you give --max-age.

A certificate must be fresh, or any server could pass the past off as the present.
For a saved one, give --max-age 0. Evidence and conflicting certificates never age.

The roster must be the one that was in office at the time, or for a proof the one with
which it was saved. For a proof or evidence, you can give any earlier one and --server,
from which the later ones are fetched and verified.

The exit status is 0 if every file is valid, and 1 if not. Valid evidence means
that the authority has cheated.`,
		Example: `  halden verify --roster roster.txt bank.proof
  curl -s https://cache.example/checkpoint | halden verify --roster roster.txt -
  halden verify --roster roster.txt --server https://cache.example evidence.txt
  curl -s https://cache.example/full/checkpoint | halden verify --roster roster.txt --policy policy.txt -
  halden verify --roster roster.txt mine.txt theirs.txt`,
		Args: cobra.MinimumNArgs(1),
		RunE: v.run,
	}
	cmd.Flags().StringVar(&v.rosterFile, "roster", "", "the `file` of the roster to trust (required)")
	v.policy.addTo(cmd)
	listVar(cmd.Flags(), &v.servers, "server", "the `URL` of a replica, witness or cache that has the later rosters (may be repeated)")
	cmd.Flags().DurationVar(&v.maxAge, "max-age", client.DefaultMaxAge, "refuse a certificate that is older than this; 0 takes one of any age")
	cmd.Flags().BoolVar(&v.json, "json", false, "print JSON, one object a line")
	listVar(cmd.Flags(), &v.names, "name", "a `name` that each proof must also show, such as an absent one in an answer to /lookup/NAME")
	cmd.MarkFlagRequired("roster")
	root.AddCommand(cmd)
}

const handedOver = "If the roster has been handed over, give the generation that signed it or, for a proof or evidence, --server"

type verifyCommand struct {
	rosterFile string
	policy     policyFlag
	servers    []string
	maxAge     time.Duration
	json       bool
	names      []string

	lists       watch.Lists // has the names
	proofsAge   bool        // --max-age was given, and so holds for proofs too
	roster      *cosign.Roster
	line        []*cosign.Roster       // roster and its successors
	retirements map[uint64]*retirement // by generation, as far as they have been needed
	seen        map[uint64]*cosign.Certificate
	refused     map[uint64]error // for each number whose certificate is too old, is of a retired roster or fails the policy, and is in no conflict so far
	out         io.Writer
}

func (v *verifyCommand) run(cmd *cobra.Command, args []string) (err error) {
	v.proofsAge = cmd.Flags().Changed("max-age") && v.maxAge > 0
	if err := v.lists.Add(v.names); err != nil {
		return err
	}
	if v.roster, err = config.ReadRoster(v.rosterFile); err != nil {
		return err
	}
	if err := v.policy.checkWhole(nil); err != nil {
		return err
	}
	if v.policy.Policy != nil {
		if err := v.policy.Fits(v.roster); err != nil {
			return err
		}
	}
	if v.line = []*cosign.Roster{v.roster}; len(v.servers) > 0 {
		if v.line, err = succession.Line(cmd.Context(), v.roster, v.servers); len(v.line) == 0 {
			return err
		} else if err != nil { // evidence is valid whatever has become of the log
			cmd.PrintErrf("halden: there may be rosters after generation %d: %v\n", v.line[len(v.line)-1].Generation, err)
		}
	}
	v.seen, v.refused, v.out = map[uint64]*cosign.Certificate{}, map[uint64]error{}, cmd.OutOrStdout()
	v.retirements = map[uint64]*retirement{}
	for _, path := range args {
		if err := v.file(cmd.Context(), path, cmd.InOrStdin()); errors.Is(err, cosign.ErrOtherRoster) {
			return fmt.Errorf("%s: %w\n%s", path, err, handedOver)
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	if len(v.refused) > 0 {
		return v.refused[slices.Min(slices.Collect(maps.Keys(v.refused)))]
	}
	return nil
}

func (v *verifyCommand) file(ctx context.Context, path string, in io.Reader) error {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		in = file
	}
	const evidenceHeader = "halden-evidence/"
	buffered, limit := bufio.NewReaderSize(in, cosign.EvidenceStart), userfile.Small
	start, _ := buffered.Peek(cosign.EvidenceStart)
	if isProof(start) {
		return v.proof(ctx, buffered)
	}
	isEvidence := bytes.HasPrefix(start, []byte(evidenceHeader))
	if isEvidence {
		limit = cosign.EvidenceBound(start)
	}
	data, err := userfile.Read(buffered, limit)
	switch {
	case err != nil:
		return err
	case len(data) == 0:
		return errors.New("it is empty, as /evidence is at a node that holds none")
	}
	if err = userfile.CheckExact(data); !isEvidence && err == nil {
		return v.certificate(ctx, data)
	}
	for _, file := range cosign.SplitEvidence(data) {
		e, problem := cosign.ParseEvidence(file)
		if problem == nil {
			problem = v.evidence(e)
		}
		err = cmp.Or(err, problem) // one that fails does not hide the rest
	}
	return err
}

func (v *verifyCommand) certificate(ctx context.Context, data []byte) error {
	c, err := v.roster.OpenCertificate(data)
	if err != nil {
		return err
	}
	refusal := v.checkRetired(ctx, c)
	if age := time.Since(time.UnixMilli(c.Time)); v.maxAge > 0 && age > v.maxAge {
		refusal = fmt.Errorf("certificate %d is stale: it is %v old. If it need not be the newest, give --max-age 0", c.Number, age.Round(time.Second))
	}
	if v.policy.Policy != nil {
		if err := v.policy.Check(c); err != nil {
			refusal = fmt.Errorf("%w\nA replica has a certificate with everyone who answered, at /full/certificate/%d", err, c.Number)
		}
	}
	absent := v.roster.Names(c.Aggregate.Signers.Complement(len(v.roster.Witnesses)))
	if refusal != nil {
		v.refused[c.Number] = refusal
	} else if err := show(v.out, v.json, validCertificate{"certificate", describeCertificate(c), absent}); err != nil {
		return err
	}
	if other := v.seen[c.Number]; other != nil && other.Root != c.Root {
		delete(v.refused, c.Number)
		return v.evidence(cosign.NewTwoCertificates(other, c))
	}
	v.seen[c.Number] = c
	return nil
}

// accused returns the latest roster against whose authority e holds.
func (v *verifyCommand) accused(e *cosign.Evidence) (*cosign.Roster, error) {
	r, err := cosign.Accused(v.line, e)
	if err != nil && len(v.servers) == 0 && !errors.Is(err, cosign.ErrOtherRoster) {
		err = fmt.Errorf("%w\n%s", err, handedOver)
	}
	return r, err
}

func (v *verifyCommand) evidence(e *cosign.Evidence) error {
	roster, err := v.accused(e)
	if err != nil {
		return err
	}
	result := validEvidence{Valid: "evidence", Kind: e.Kind.String(), Number: e.Number, Text: e.String(), Generation: roster.Generation}
	result.Retired = roster.Authority != v.line[len(v.line)-1].Authority
	if e.Kind == cosign.TwoCertificates {
		both, err := roster.DoubleSigners(e)
		if err != nil {
			return err
		}
		result.DoubleSigners = roster.Names(both)
	}
	return show(v.out, v.json, result)
}

type validCertificate struct {
	Valid string `json:"valid"`
	certified
	Absent []string `json:"absent"`
}

func (c validCertificate) String() string { return fmt.Sprint("valid certificate: ", c.certified) }

type validEvidence struct {
	Valid         string   `json:"valid"`
	Kind          string   `json:"kind"`
	Number        uint64   `json:"number"`
	Text          string   `json:"text"`
	Generation    uint64   `json:"generation"`        // of the roster that it holds against
	Retired       bool     `json:"retired,omitempty"` // a later roster has another key for the authority
	DoubleSigners []string `json:"double_signers,omitempty"`
}

func (e validEvidence) String() string {
	text := fmt.Sprintf("valid evidence (%s): %s", e.Kind, e.Text)
	if e.Retired {
		text += fmt.Sprintf("\nthe key that did so was retired after roster %d", e.Generation)
	}
	if len(e.DoubleSigners) > 0 {
		text += fmt.Sprintf("\nthese %d witnesses signed both:%s", len(e.DoubleSigners), monitor.Indented("  ", e.DoubleSigners))
	}
	return text
}
