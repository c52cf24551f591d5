package cosign

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"halden.example/halden/snapshot"
)

const (
	evidenceHeader = "halden-evidence/v1"

	// MaxEvidence bounds a file of evidence, unless [EvidenceBound] allows more. Most take less than a kilobyte, but that of a
	// hidden change holds in base64 the statement's payload, with a batch of up to [MaxBatch],
	// and what it touches of a snapshot, which with the trie's own bytes can be 1 GiB.
	MaxEvidence = 2<<30 - 1
)

// An EvidenceKind is a way in which an authority can be caught cheating.
type EvidenceKind uint8

// Each kind has a constructor, which says what it shows.
const (
	TwoStamps EvidenceKind = iota
	StampAgainstCertificate
	Fork
	HiddenChange
	TwoCertificates
)

var evidenceKinds = []string{"two-stamps", "stamp-against-certificate", "fork", "hidden-change", "two-certificates"}

// String returns the kind as a file of evidence spells it.
func (k EvidenceKind) String() string { return evidenceKinds[k] }

// Evidence shows to anyone who has the roster that its authority cheated. The
// constructors only assemble it: [Roster.CheckEvidence] says whether it holds.
type Evidence struct {
	Kind   EvidenceKind
	Number uint64 // of the statement at which it cheated

	Stamps       []Stamp
	Certificates [][]byte
	Statements   [][]byte
	Frontier     Frontier
	Payload      []byte
	Proof        []byte
}

// NewTwoStamps shows that the authority proposed two statements at one number.
func NewTwoStamps(a, b *Stamp) *Evidence {
	return &Evidence{Kind: TwoStamps, Number: a.Number, Stamps: []Stamp{*a, *b}}
}

// NewStampAgainstCertificate shows that the authority proposed one log at a
// number, and published another.
func NewStampAgainstCertificate(s *Stamp, certificate []byte) *Evidence {
	return &Evidence{Kind: StampAgainstCertificate, Number: s.Number, Stamps: []Stamp{*s}, Certificates: [][]byte{certificate}}
}

// AgainstLater completes e, which has only a stamp or a certificate, where the published log has no certificate of that
// number. log is the published one at that number, and proof shows that the later certificate's extends it.
func (e *Evidence) AgainstLater(certificate []byte, log Frontier, proof []byte) *Evidence {
	return &Evidence{
		Kind: StampAgainstCertificate, Number: e.Number, Stamps: e.Stamps,
		Certificates: append(slices.Clone(e.Certificates), certificate), Frontier: log, Proof: proof,
	}
}

// IsAgainstLater reports whether e has the form that [Evidence.AgainstLater] makes.
func (e *Evidence) IsAgainstLater() bool {
	if e.Kind != StampAgainstCertificate || len(e.Certificates) == 0 || len(e.Stamps)+len(e.Certificates) != 2 {
		return false
	}
	last, err := PeekCheckpoint(e.Certificates[len(e.Certificates)-1])
	return err == nil && last.Number > e.Number
}

// NewFork shows that the statement which s proposes does not extend log. That the
// authority had signed log, one number earlier, is shown by either its stamp or
// its certificate; the other is nil, and both are for the empty log.
func NewFork(s *Stamp, statement []byte, log Frontier, stamp *Stamp, certificate []byte) *Evidence {
	e := &Evidence{Kind: Fork, Number: s.Number, Stamps: []Stamp{*s}, Statements: [][]byte{statement}, Frontier: log}
	if stamp != nil {
		e.Stamps = append(e.Stamps, *stamp)
	} else if certificate != nil {
		e.Certificates = [][]byte{certificate}
	}
	return e
}

// NewHiddenChange shows that the statement which s proposes names another
// snapshot than its payload makes of old, the snapshot of the previous statement.
// before is the log without that previous statement. For statement 1 it is empty,
// and previous is nil.
func NewHiddenChange(s *Stamp, statement, payload, previous []byte, before Frontier, old *snapshot.Snapshot) *Evidence {
	e := &Evidence{Kind: HiddenChange, Number: s.Number, Stamps: []Stamp{*s}, Statements: [][]byte{statement}, Frontier: before, Payload: payload}
	if previous != nil {
		e.Statements = append(e.Statements, previous)
	}
	if st, err := ParseStatement(statement); err == nil && len(payload) == st.PayloadSize() {
		e.Proof = old.ProveApply(st.ChangesIn(payload))
	}
	return e
}

// NewTwoCertificates shows that two logs were published at one number, and which
// witnesses signed both.
func NewTwoCertificates(a, b *Certificate) *Evidence {
	return &Evidence{Kind: TwoCertificates, Number: a.Number, Certificates: [][]byte{a.Bytes(), b.Bytes()}}
}

// String says in words what the evidence claims.
func (e *Evidence) String() string {
	return fmt.Sprintf([]string{
		TwoStamps:               "the authority proposed two different statements as number %d",
		StampAgainstCertificate: "the authority proposed one statement as number %d and published another",
		Fork:                    "the authority proposed a statement %d that does not extend its own log",
		HiddenChange:            "the authority proposed a statement %d whose snapshot is not what its changes make",
		TwoCertificates:         "two different statements were published as number %d",
	}[e.Kind], e.Number)
}

// Bytes returns the file of evidence.
func (e *Evidence) Bytes() []byte {
	data := fmt.Appendf(nil, "%s\nkind %s\nnumber %d\n", evidenceHeader, e.Kind, e.Number)
	for _, s := range e.Stamps {
		data = fmt.Appendf(data, "stamp %s %d %s %s %s %d %s\n",
			s.Origin, s.Number, s.Root, s.Statement, s.Roster, s.Time, b64.EncodeToString(s.Signature[:]))
	}
	add := func(key string, values ...[]byte) {
		for _, value := range values {
			if len(value) > 0 {
				data = append(b64.AppendEncode(append(data, key+" "...), value), '\n')
			}
		}
	}
	add("certificate", e.Certificates...)
	add("statement", e.Statements...)
	if e.Frontier.size > 0 {
		add("frontier", e.Frontier.Bytes())
	}
	add("payload", e.Payload)
	add("proof", e.Proof)
	return data
}

// EvidenceStart is how much of a file of evidence [EvidenceBound] looks at.
const EvidenceStart = 4096

// EvidenceBound returns the most bytes of a file of evidence that starts so. If its first statement states a
// limit, the batch and the trie can be 2.5 times that each, and base64 adds a third.
func EvidenceBound(start []byte) int {
	_, line, _ := bytes.Cut(start[:min(len(start), EvidenceStart)], []byte("\nstatement "))
	line, _, _ = bytes.Cut(line, []byte("\n"))
	data, _ := b64.AppendDecode(nil, line) // what does not decode is no statement either
	if s, err := ParseStatement(data); err == nil {
		return int(min(MaxEvidence+7*s.Limit, math.MaxInt))
	}
	return MaxEvidence
}

// ParseEvidence is the inverse of [Evidence.Bytes].
func ParseEvidence(data []byte) (*Evidence, error) {
	if most := EvidenceBound(data); len(data) > most {
		return nil, fmt.Errorf("malformed evidence: it has %d bytes, and the limit is %d", len(data), most)
	}
	s, e := scanner{rest: data}, new(Evidence)
	s.expect(evidenceHeader)
	kind := slices.Index(evidenceKinds, string(s.field("kind")))
	if kind < 0 {
		s.fail("unknown kind")
	}
	e.Kind, e.Number = EvidenceKind(kind), s.number(s.field("number"), 1, maxNumber)
	for len(e.Stamps) < 2 && s.at("stamp") {
		e.Stamps = append(e.Stamps, s.stamp())
	}
	e.Certificates = s.values("certificate", 2)
	e.Statements = s.values("statement", 2)
	for _, value := range s.values("frontier", 1) {
		if e.Frontier, _ = ParseFrontier(value); e.Frontier.size == 0 {
			s.fail("not the frontier of a log with leaves")
		}
	}
	e.Payload = slices.Concat(s.values("payload", 1)...)
	e.Proof = slices.Concat(s.values("proof", 1)...)
	if err := s.end(); err != nil {
		return nil, fmt.Errorf("malformed evidence: %w", err)
	}
	return e, nil
}

// SplitEvidence separates files of evidence that were joined, as at /evidence.
func SplitEvidence(data []byte) (files [][]byte) {
	for len(data) > 0 {
		end := bytes.Index(data, []byte("\n"+evidenceHeader+"\n")) + 1
		if end == 0 {
			end = len(data)
		}
		files, data = append(files, data[:end]), data[end:]
	}
	return files
}

// values reads up to limit lines made of key and base64.
func (s *scanner) values(key string, limit int) (values [][]byte) {
	for len(values) < limit && s.at(key) {
		values = append(values, s.appendBase64(nil, s.field(key)))
	}
	return values
}

func (s *scanner) stamp() (st Stamp) {
	var f [7][]byte
	s.fields("stamp", f[:])
	st.Checkpoint = Checkpoint{s.origin(f[0]), s.number(f[1], 1, maxNumber), s.hash(f[2])}
	st.Statement, st.Roster, st.Time = s.hash(f[3]), s.hash(f[4]), int64(s.number(f[5], 0, maxNumber))
	s.fixed(st.Signature[:], f[6])
	return st
}
