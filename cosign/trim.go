package cosign

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"

	"halden.example/halden/snapshot"
)

// TrimEvidence returns e, which [Roster.CheckEvidenceAfter] has found to hold, without the parts
// that its kind does not take, and without strangers' signatures. Anyone can add those.
func (r *Roster) TrimEvidence(previous *Roster, e *Evidence) *Evidence {
	t := &Evidence{Kind: e.Kind, Number: e.Number, Stamps: e.Stamps}
	for _, data := range e.Certificates {
		t.Certificates = append(t.Certificates, r.trimCertificate(previous, data))
	}
	statement, err := e.accused()
	switch {
	case e.IsAgainstLater():
		t.Frontier, t.Proof = e.Frontier, e.Proof
	case err != nil:
	case e.Kind == Fork:
		if t.Statements, t.Frontier = e.Statements[:1], e.Frontier; e.Number == 1 {
			t.Stamps, t.Certificates = e.Stamps[:1], nil
		}
	case e.Kind == HiddenChange && len(e.Payload) == statement.PayloadSize():
		if t.Statements, t.Payload = e.Statements[:1], e.Payload; statement.Number > 1 {
			t.Statements, t.Frontier = e.Statements, e.Frontier
		}
		if _, err := snapshot.ChangeIDs(statement.ChangesIn(e.Payload)); err == nil {
			t.Proof = e.Proof
		}
	}
	return t
}

func (r *Roster) trimCertificate(previous *Roster, data []byte) []byte {
	checkpoint, signature, _, _ := r.parseNote(data, nil)
	text := checkpoint.appendText(nil)
	if !ed25519.Verify(r.authority.key, text, signature) {
		r = cmp.Or(previous, r)
	}
	if c, err := ParseCertificate(r, data); err == nil {
		return c.Bytes()
	}
	for line := range bytes.Lines(data) { // its witnesses are of another roster, and do not count
		if key, _ := (&scanner{rest: line}).signature(); key == r.authority.noteKey {
			return slices.Concat(text, []byte("\n"), line)
		}
	}
	return data
}
