package cosign

import (
	"crypto/ed25519"
	"errors"
	"fmt"
)

const (
	cosignatureHeader = "halden-cosignature/v1"
	stampHeader       = "halden-stamp/v1"
)

// A Checkpoint is the state of the log once it holds statement Number.
type Checkpoint struct {
	Origin string
	Number uint64
	Root   Hash
}

// Text returns the three lines of a c2sp.org/tlog-checkpoint.
func (c Checkpoint) Text() string { return string(c.appendText(nil)) }

func (c Checkpoint) appendText(dst []byte) []byte {
	return fmt.Appendf(dst, "%s\n%d\n%s\n", c.Origin, c.Number, c.Root)
}

func (s *scanner) checkpoint() (c Checkpoint) {
	c.Origin = s.origin(s.line())
	c.Number = s.number(s.line(), 1, maxNumber)
	c.Root = s.hash(s.line())
	return c
}

// appendMessage writes what witnesses sign.
func (c Checkpoint) appendMessage(dst []byte, roster Hash, time int64) []byte {
	return c.appendText(fmt.Appendf(dst, "%s\nroster %s\ntime %d\n", cosignatureHeader, roster, time))
}

// A Stamp is the authority's signed word that it proposes a statement, now. The
// time is kept out of the statement so that, after an outage, witnesses that
// have signed it can sign it again.
type Stamp struct {
	Checkpoint
	Statement Hash  // its leaf hash
	Roster    Hash  // the id of the roster that is asked to sign
	Time      int64 // Unix milliseconds
	Signature [ed25519.SignatureSize]byte
}

// Message returns what a witness signs if it accepts the stamp.
func (s *Stamp) Message() []byte {
	return s.appendMessage(make([]byte, 0, 192), s.Roster, s.Time)
}

// Signed returns what the authority signs. Its second line is not a number, so
// no stamp can pass for the authority's signature of a checkpoint.
func (s *Stamp) Signed() []byte {
	head := fmt.Appendf(make([]byte, 0, 256), "%s\nstatement %s\n", stampHeader, s.Statement)
	return s.appendMessage(head, s.Roster, s.Time)
}

// ErrOtherRoster reports a stamp or certificate that is not meant for the roster
// at hand. It may be of an earlier or a later generation.
var ErrOtherRoster = errors.New("it is for another roster")

// CheckStamp checks that r's authority made s for r. Whether s is fresh is for
// the caller to judge.
func (r *Roster) CheckStamp(s *Stamp) error {
	switch {
	case s.Origin != r.Origin || s.Roster != r.id:
		return fmt.Errorf("invalid stamp: %w", ErrOtherRoster)
	case s.Number == 0 || s.Number > maxNumber || s.Time < 0 || s.Time > maxNumber:
		return errors.New("invalid stamp: its number or its time is out of range")
	case !ed25519.Verify(r.authority.key, s.Signed(), s.Signature[:]):
		return errors.New("invalid stamp: the authority did not sign it")
	}
	return nil
}
