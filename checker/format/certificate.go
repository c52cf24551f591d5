package format

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
)

// A Checkpoint names a log at one size.
type Checkpoint struct {
	Origin string
	Number uint64
	Root   Hash
}

func (c Checkpoint) String() string { return fmt.Sprintf("%s\n%d\n%v\n", c.Origin, c.Number, c.Root) }

// Message is what witnesses sign.
func (c Checkpoint) Message(roster Hash, time int64) string {
	return fmt.Sprintf("halden-cosignature/v1\nroster %v\ntime %d\n%v", roster, time, c)
}

// A Certificate is well formed. Its time and signers are set once it is verified.
type Certificate struct {
	Checkpoint
	Time    int64
	Signers []int

	lines map[string][]byte // the first of each key, by name and id
}

// ParseCertificate checks only the form.
func ParseCertificate(data []byte) (*Certificate, error) {
	r, c := &reader{rest: data}, &Certificate{lines: map[string][]byte{}}
	c.Origin, c.Number, c.Root = r.line(), r.decimal(r.line()), r.hash(r.line())
	r.literal("\n")
	for r.more() {
		f := r.fields("—", 2)
		signature := r.base64(f[1], 0)
		if r.require(len(signature) > 4, "a signature is too short"); r.err != nil {
			break
		}
		if key := f[0] + " " + string(signature[:4]); c.lines[key] == nil {
			c.lines[key] = signature[4:]
		}
	}
	return c, r.end()
}

func (roster *Roster) checkAuthority(c *Certificate) error {
	signature := c.lines[roster.authorityName+" "+string(roster.authorityID)]
	if c.Origin != roster.Origin || c.Number == 0 || !ed25519.Verify(roster.authority, []byte(c.Checkpoint.String()), signature) {
		return errors.New("the authority did not sign it")
	}
	return nil
}

// Verify checks both signatures and the threshold.
func (roster *Roster) Verify(c *Certificate) error {
	if err := roster.checkAuthority(c); err != nil {
		return err
	}
	r := &reader{rest: c.lines[roster.Origin+"/witnesses "+string(roster.WitnessesKeyID())]}
	time, aggregate := int64(binary.BigEndian.Uint64(r.take(8))), r.take(48)
	if r.err != nil {
		return errors.New("this roster's witnesses have no line in it")
	}
	signers, err := roster.checkAggregate(c.Message(roster.ID, time), aggregate, r.rest, 0)
	c.Time, c.Signers = time, signers
	return err
}

// An Excerpt is a run of statements, as /head, /lookup and /entry serve it.
type Excerpt struct {
	Before      Frontier
	Certificate []byte
	Statements  [][]byte
	Attachments [][]byte
}

// ParseExcerpt parses an excerpt, and checks that its statements lead from its
// frontier to its certificate, whose signatures are left to the caller.
func ParseExcerpt(data []byte) (*Excerpt, error) {
	r, e := &reader{rest: data}, new(Excerpt)
	r.literal("halden-excerpt/v1\n")
	e.Before, e.Certificate = r.frontier(r.field()), r.field()
	log := e.Before
	for r.more() {
		statement, attachment := r.field(), r.field()
		s, err := ParseStatement(statement)
		r.require(err == nil && s.Number == log.Size+1 && s.History == log.Root(), "a statement does not follow the last")
		e.Statements, e.Attachments = append(e.Statements, statement), append(e.Attachments, attachment)
		log = log.Append(Leaf(statement))
	}
	c, err := ParseCertificate(e.Certificate)
	r.require(err == nil && len(e.Statements) > 0 && c.Number == log.Size && c.Root == log.Root(), "the certificate is not of the last statement")
	return e, r.end()
}
