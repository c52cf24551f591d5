package cosign

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/snapshot"
)

var (
	errParts      = errors.New("it does not have the parts that its kind takes")
	errNoConflict = errors.New("nothing in it is in conflict")
)

// CheckEvidence returns nil if e proves that r's authority cheated. Except for two
// certificates, only the authority's key matters, so evidence can span a handover
// that keeps that key.
func (r *Roster) CheckEvidence(e *Evidence) error { return r.CheckEvidenceAfter(nil, e) }

// CheckEvidenceAfter is [Roster.CheckEvidence] for a caller that also trusts previous, the
// roster that handed over to r. The first statement under a new key has no log before it
// that this key has signed, so its fork is shown by a valid certificate of previous.
func (r *Roster) CheckEvidenceAfter(previous *Roster, e *Evidence) error {
	if err := r.checkEvidence(previous, e); err != nil {
		return fmt.Errorf("the evidence proves nothing: %w", err)
	}
	return nil
}

var errOtherKey = errors.New("this roster's authority did not sign")

// Accused returns the latest in a line of successive rosters against whose authority e holds.
func Accused(line []*Roster, e *Evidence) (*Roster, error) {
	err, mayBeEarlier := errParts, len(line) > 0 && line[0].Generation > 1
	for i, r := range slices.Backward(line) {
		if err = r.CheckEvidenceAfter(line[max(i-1, 0)], e); err == nil {
			return r, nil
		}
		mayBeEarlier = mayBeEarlier && errors.Is(err, errOtherKey)
	}
	if mayBeEarlier {
		return nil, fmt.Errorf("the evidence about statement %d may need an earlier roster than %d: %w", e.Number, line[0].Generation, errors.Unwrap(err))
	}
	return nil, err
}

func (r *Roster) checkEvidence(previous *Roster, e *Evidence) error {
	signed, err := r.signedCheckpoints(previous, e)
	if err != nil {
		return err
	}
	if len(signed) == 0 || signed[0].Number != e.Number {
		return errParts
	}
	has := func(stamps, certificates int) bool {
		return len(e.Stamps) == stamps && len(e.Certificates) == certificates
	}
	switch {
	case e.Kind == TwoStamps && has(2, 0):
		return conflict(signed[0].Number == signed[1].Number &&
			(signed[0].Root != signed[1].Root || e.Stamps[0].Statement != e.Stamps[1].Statement))
	case e.IsAgainstLater():
		published := Checkpoint{r.Origin, e.Frontier.size, e.Frontier.Root()}
		return cmp.Or(conflict(published.Number == e.Number && published.Root != signed[0].Root), CheckConsistency(published, signed[1], e.Proof))
	case e.Kind == StampAgainstCertificate && has(1, 1):
		return conflict(signed[0].Number == signed[1].Number && signed[0].Root != signed[1].Root)
	case e.Kind == TwoCertificates && has(0, 2):
		_, err := r.DoubleSigners(e)
		return err
	case e.Kind == Fork:
		return e.checkFork(signed[1:])
	case e.Kind == HiddenChange && has(1, 0):
		return e.checkHiddenChange()
	}
	return errParts
}

func conflict(found bool) error {
	if !found {
		return errNoConflict
	}
	return nil
}

// signedCheckpoints returns the checkpoints of e's stamps and then those of its
// certificates, if the authority signed them all, or took one over from previous.
func (r *Roster) signedCheckpoints(previous *Roster, e *Evidence) (signed []Checkpoint, err error) {
	for _, s := range e.Stamps {
		if s.Origin != r.Origin || !ed25519.Verify(r.authority.key, s.Signed(), s.Signature[:]) {
			return nil, fmt.Errorf("%w one of its stamps", errOtherKey)
		}
		signed = append(signed, s.Checkpoint)
	}
	for _, data := range e.Certificates {
		c, signature, _, err := r.parseNote(data, nil)
		if err != nil {
			return nil, err
		}
		own := c.Origin == r.Origin && ed25519.Verify(r.authority.key, c.appendText(nil), signature)
		if !own && (e.Kind != Fork || !r.inherits(previous, data)) {
			return nil, fmt.Errorf("%w one of its certificates", errOtherKey)
		}
		signed = append(signed, c)
	}
	return signed, nil
}

// inherits reports whether a certificate is a valid one of previous, the roster before r.
func (r *Roster) inherits(previous *Roster, certificate []byte) bool {
	if previous == nil || previous.Origin != r.Origin || previous.Generation+1 != r.Generation {
		return false
	}
	_, err := previous.OpenCertificate(certificate)
	return err == nil
}

// accused returns the first statement, if it is the one that the first stamp names.
func (e *Evidence) accused() (*Statement, error) {
	if len(e.Stamps) == 0 || len(e.Statements) == 0 {
		return nil, errParts
	}
	if LeafHash(e.Statements[0]) != e.Stamps[0].Statement {
		return nil, errors.New("its statement is not the one that was stamped")
	}
	return ParseStatement(e.Statements[0])
}

func (e *Evidence) checkFork(earlier []Checkpoint) error {
	statement, err := e.accused()
	if err != nil {
		return err
	}
	stamp, log := e.Stamps[0], e.Frontier
	if log.size != stamp.Number-1 ||
		log.size > 0 && (len(earlier) != 1 || earlier[0] != Checkpoint{stamp.Origin, log.size, log.Root()}) {
		return errors.New("its frontier is not that of a log which the authority signed one number earlier")
	}
	return conflict(statement.Origin != stamp.Origin || statement.Number != stamp.Number ||
		statement.History != log.Root() || stamp.Root != log.Append(stamp.Statement).Root())
}

func (e *Evidence) checkHiddenChange() error {
	statement, err := e.accused()
	if err != nil {
		return err
	}
	old := snapshot.Empty().Root()
	if statement.Number > 1 {
		if len(e.Statements) != 2 || e.Frontier.size != statement.Number-2 ||
			e.Frontier.Append(LeafHash(e.Statements[1])).Root() != statement.History {
			return errors.New("it lacks the last statement of the accused one's history")
		}
		previous, err := ParseStatement(e.Statements[1])
		if err != nil {
			return err
		}
		old = previous.Snapshot
	}
	if _, _, err := statement.SplitPayload(e.Payload); err != nil {
		return err
	}
	changes := statement.ChangesIn(e.Payload)
	if _, err := snapshot.ChangeIDs(changes); err != nil {
		return nil // the authority named changes that can make no snapshot at all
	}
	made, err := snapshot.CheckApply(old, changes, e.Proof)
	if err != nil {
		return err
	}
	return conflict(made != statement.Snapshot)
}

// DoubleSigners checks evidence of [TwoCertificates], and returns the witnesses
// that signed both. There are at least 2 × threshold − witnesses of them.
func (r *Roster) DoubleSigners(e *Evidence) (Set, error) {
	if len(e.Certificates) != 2 {
		return nil, errParts
	}
	a, err := r.OpenCertificate(e.Certificates[0])
	if err != nil {
		return nil, err
	}
	b, err := r.OpenCertificate(e.Certificates[1])
	if err != nil {
		return nil, err
	}
	if a.Number != b.Number || a.Root == b.Root {
		return nil, errNoConflict
	}
	both := a.Aggregate.Signers
	for i := range both {
		both[i] &= b.Aggregate.Signers[i]
	}
	return both, nil
}
