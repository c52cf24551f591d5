package client

import (
	"errors"
	"fmt"

	"halden.example/halden/cosign"
)

// A ForkError reports two logs that both have valid certificates. That takes a
// dishonest authority and many dishonest witnesses, so the client goes no further.
type ForkError struct {
	Number   uint64
	Evidence *cosign.Evidence // nil if two certificates of one number could not be had
	// Certificates has one of each log, as far as the client has them. Their numbers may differ.
	Certificates []*cosign.Certificate
}

func (e *ForkError) Error() string {
	return fmt.Sprintf("the log has forked: a valid certificate disagrees with statement %d as this client accepted it", e.Number)
}

func isFork(err error) bool {
	_, forked := errors.AsType[*ForkError](err)
	return forked
}

// Proof returns what is worth keeping: the file of evidence, or else the certificates, one after the other.
func (e *ForkError) Proof() (proof []byte) {
	if e.Evidence != nil {
		return e.Evidence.Bytes()
	}
	for _, c := range e.Certificates {
		if c.Roster() != nil {
			proof = append(proof, c.Bytes()...)
		}
	}
	return proof
}

// newFork is for two certificates that are known to be of different logs.
func newFork(number uint64, a, b *cosign.Certificate) *ForkError {
	fork := &ForkError{Number: number, Certificates: []*cosign.Certificate{a, b}}
	if a.Roster() != nil && b.Roster() != nil {
		if evidence := cosign.NewTwoCertificates(a, b); a.Roster().CheckEvidence(evidence) == nil {
			fork.Evidence = evidence
		}
	}
	return fork
}

func inOrder(a, b *cosign.Certificate) (low, high *cosign.Certificate) {
	if a.Number > b.Number {
		return b, a
	}
	return a, b
}

var errNoRival = errors.New("it has no certificate that shows a fork")

// forked returns the fatal error for two certificates of different logs. Any server may have the one that makes evidence of them.
func (s server) forked(number uint64, a, b *cosign.Certificate) error {
	fork, p := newFork(number, a, b), s.quick()
	if p.tries, p.parallel = 1, len(s.servers); fork.Evidence == nil {
		fork.Evidence, _ = race(s.ctx, s.Client, p, func(s server) (*cosign.Evidence, error) {
			if found := s.findFork(inOrder(a, b)); found != nil && found.Evidence != nil {
				return found.Evidence, nil
			}
			return nil, errNoRival
		})
	}
	return fatal{fork}
}

// findFork returns nil unless the server shows a certified log that contradicts one of some certificates.
func (s server) findFork(certificates ...*cosign.Certificate) *ForkError {
	for _, c := range certificates {
		if c.Roster() == nil {
			continue // it is only a checkpoint
		}
		if own, voucher := s.certifiedAt(c.Number); voucher != nil && own != c.Checkpoint {
			return newFork(c.Number, c, voucher)
		}
	}
	return nil
}

// certifiedAt returns the server's checkpoint at a number, and a valid certificate of that or of a later one. Without any, that is nil.
func (s server) certifiedAt(number uint64) (cosign.Checkpoint, *cosign.Certificate) {
	if data, err := s.get(fmt.Sprint("/certificate/", number), cosign.MaxCertificate); err == nil {
		if c, err := s.openKnown(data); err == nil && c.Number == number {
			return c.Checkpoint, c
		}
	}
	// The authority need not have published a certificate of each number.
	if mark := s.Mark(); mark != nil && number < mark.Number {
		data, _ := s.get(fmt.Sprintf("/entries/%d/%d", number, min(mark.Number, number+cosign.MaxEntries-1)), cosign.MaxExcerpt)
		if run, err := openExcerpt(data, s.url, s.openKnown); err == nil && run[0].Number == number {
			return run[0].Checkpoint, run[0].Certificate
		}
	}
	return cosign.Checkpoint{}, nil
}
