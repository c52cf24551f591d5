package format

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
)

const evidenceHeader = "halden-evidence/v1\n"

// A claim is what the authority signed, in a stamp or in a certificate.
type claim struct {
	Checkpoint
	leaf Hash // only in a stamp
}

type evidence struct {
	claims         []claim // the stamps first
	stamps         int
	certificates   []*Certificate
	statements     [][]byte
	frontier       Frontier
	payload, proof []byte
}

// CheckEvidence returns the kind of cheating that a file proves. The certificate of a fork
// may be a valid one of previous, the roster that handed over to this one, unless that is nil.
func (roster *Roster) CheckEvidence(data []byte, previous *Roster) (kind string, err error) {
	r, e := &reader{rest: data}, new(evidence)
	r.literal(evidenceHeader)
	kind, number := r.value("kind"), r.decimal(r.value("number"))
	for ; r.at("stamp "); e.stamps++ {
		f := r.fields("stamp", 7)
		c := claim{Checkpoint{f[0], r.decimal(f[1]), r.hash(f[2])}, r.hash(f[3])}
		signed := fmt.Sprintf("halden-stamp/v1\nstatement %v\n%s", c.leaf, c.Message(r.hash(f[4]), int64(r.decimal(f[5]))))
		r.require(c.Origin == roster.Origin && ed25519.Verify(roster.authority, []byte(signed), r.base64(f[6], 64)), "a stamp is forged")
		e.claims = append(e.claims, c)
	}
	for r.at("certificate ") {
		c, err := ParseCertificate(r.base64(r.value("certificate"), 0))
		inherited := err == nil && kind == "fork" && previous != nil && previous.Verify(c) == nil
		r.require(inherited || err == nil && roster.checkAuthority(c) == nil, "a certificate is forged")
		e.claims, e.certificates = append(e.claims, claim{Checkpoint: c.Checkpoint}), append(e.certificates, c)
	}
	for r.at("statement ") {
		e.statements = append(e.statements, r.base64(r.value("statement"), 0))
	}
	if r.at("frontier ") {
		e.frontier = r.frontier(r.base64(r.value("frontier"), 0))
	}
	if r.at("payload ") {
		e.payload = r.base64(r.value("payload"), 0)
	}
	if r.at("proof ") {
		e.proof = r.base64(r.value("proof"), 0)
	}
	r.require(len(e.claims) > 0 && e.claims[0].Number == number, "it has nothing of number %d", number)
	if r.end() == nil && !e.proves(roster, kind) {
		return kind, errors.New("it proves nothing")
	}
	return kind, r.err
}

func (e *evidence) proves(roster *Roster, kind string) bool {
	first, last := e.claims[0], e.claims[len(e.claims)-1]
	rivals := len(e.claims) == 2 && first.Number == last.Number
	switch kind {
	case "two-stamps":
		return rivals && e.stamps == 2 && first != last
	case "stamp-against-certificate":
		if f := e.frontier; len(e.claims) == 2 && e.stamps < 2 && last.Number > first.Number {
			return f.Size == first.Number && f.Root() != first.Root && Extends(f.Size, last.Number, f.Root(), last.Root, e.proof)
		}
		return rivals && e.stamps == 1 && first.Root != last.Root
	case "two-certificates":
		return rivals && e.stamps == 0 && first.Root != last.Root && roster.Verify(e.certificates[0]) == nil && roster.Verify(e.certificates[1]) == nil
	}
	if e.stamps == 0 || len(e.statements) == 0 || Leaf(e.statements[0]) != first.leaf {
		return false
	}
	s, err := ParseStatement(e.statements[0])
	if err != nil {
		return false
	}
	if kind == "fork" {
		f := e.frontier
		anchored := f.Size+1 == first.Number && (f.Size == 0 || last.Number == f.Size && last.Root == f.Root())
		return anchored && (s.Origin != first.Origin || s.Number != first.Number || s.History != f.Root() || f.Append(first.leaf).Root() != first.Root)
	}
	return kind == "hidden-change" && s.Owns(e.payload) && e.hides(s)
}

func (e *evidence) hides(s *Statement) bool {
	var root Hash
	if s.Number > 1 {
		before := e.statements[len(e.statements)-1]
		parent, err := ParseStatement(before)
		if err != nil || e.frontier.Size+2 != s.Number || e.frontier.Append(Leaf(before)).Root() != s.History {
			return false
		}
		root = parent.Snapshot
	}
	changes, err := s.ChangesIn(e.payload)
	if err != nil {
		return true
	}
	t, err := ParseProof(e.proof, root)
	if err == nil {
		t, err = t.Apply(changes)
	}
	return err == nil && t.Root() != s.Snapshot
}

// SplitEvidence splits the answer to /evidence into its files.
func SplitEvidence(body []byte) (files [][]byte) {
	for line := range strings.Lines(string(body)) {
		if line == evidenceHeader || files == nil {
			files = append(files, nil)
		}
		files[len(files)-1] = append(files[len(files)-1], line...)
	}
	return files
}
