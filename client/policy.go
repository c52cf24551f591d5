package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
)

// Under a policy, the mark moves only to a statement that a certificate which meets
// the policy vouches for: the statement's own, or a later one of the same log, since
// its signers have checked all that came before. Nothing is returned that is past
// the mark, so this file holds the one gate for heads, lookups and followers.

// closing is how much later than its statement a full certificate is still on time.
const closing = 1500 * time.Millisecond

// policyWait is what a policy adds to the time that a good server takes.
func (c *Client) policyWait() time.Duration {
	if c.config.Policy == nil {
		return 0
	}
	return closing
}

// checkPolicyFits accepts a policy that was written for the pinned roster, or for one
// in the store.
func (c *Client) checkPolicyFits() error {
	p, last := c.config.Policy, c.terms[len(c.terms)-1]
	if p == nil || c.policyFits() {
		return nil
	} else if last.until != 0 {
		return fmt.Errorf("%w; and the policy cannot vouch for the stored handover to roster %d: if that roster is right, pin it", p.Fits(last.roster), last.roster.Generation+1)
	}
	return p.Fits(last.roster)
}

// policyFits reports whether the policy fits any roster so far. It needs mu.
func (c *Client) policyFits() bool {
	return slices.ContainsFunc(c.terms, func(t term) bool { return c.config.Policy.Fits(t.roster) == nil })
}

// Unmet says what the policy is waiting for, in an error that is [cosign.ErrPolicy].
// It returns nil if the last statement that was offered met the policy.
func (c *Client) Unmet() error {
	if err := c.unmet.Load(); err != nil {
		return *err
	}
	return nil
}

// noteUnmet keeps err for [Client.Unmet], and logs it at most once a minute.
func (c *Client) noteUnmet(err error) {
	c.unmet.Store(&err)
	c.warn(cosign.ErrPolicy, "waiting for a certificate that meets the policy", "reason", err)
}

// meetPolicy returns a certificate that meets the policy and vouches for last, provided
// that last is of the same log as the mark. next is the roster that it hands over to, or nil.
func (s server) meetPolicy(last *Entry, next *cosign.Roster) (*cosign.Certificate, error) {
	policy, voucher := s.config.Policy, last.Certificate
	if policy == nil {
		return voucher, nil
	}
	if next != nil {
		if err := policy.CheckHandover(voucher.Roster(), next, last.Statement.Handover); err != nil {
			s.noteUnmet(err)
			return nil, err
		}
	}
	if err := policy.Check(voucher); err != nil {
		if mark := s.markVouching(last.Number); mark != nil {
			return mark, nil
		}
		if voucher, err = s.seek(last, next, err); err != nil {
			if errors.Is(err, cosign.ErrPolicy) && s.ctx.Err() == nil {
				s.noteUnmet(err)
			}
			return nil, err
		}
	}
	s.unmet.Store(nil)
	return voucher, nil
}

// markVouching returns the mark if it is at or past a number and meets the policy, or else
// nil. A stored mark may be from before the policy, or from a client that has none.
func (c *Client) markVouching(number uint64) *cosign.Certificate {
	mark := c.Mark()
	if mark == nil || mark.Number < number || mark.Roster() == nil || c.config.Policy != nil && c.config.Policy.Check(mark) != nil {
		return nil
	}
	return mark
}

// seek returns a certificate that vouches for e, whose own has failed with unmet.
func (s server) seek(e *Entry, next *cosign.Roster, unmet error) (*cosign.Certificate, error) {
	policy := s.config.Policy
	data, err := s.get(fmt.Sprint("/full/certificate/", e.Number), cosign.MaxCertificate)
	var full *cosign.Certificate
	if err == nil {
		full, err = e.Certificate.Roster().OpenCertificate(data)
	}
	switch {
	case errors.Is(err, errLate):
		return nil, err
	case err == nil && full.Number != e.Number:
		return nil, fmt.Errorf("it sent the full certificate of statement %d for %d", full.Number, e.Number)
	case err == nil && full.Root != e.Root:
		return nil, s.forked(e.Number, e.Certificate, full)
	case err == nil:
		if unmet = policy.Check(full); unmet == nil {
			return full, nil
		}
	default:
		unmet = fmt.Errorf("%w, and there is no full certificate of it: %w", unmet, err)
	}

	const newestFull = "/full/checkpoint"
	// An outage leaves the last few statements without full certificates.
	for _, path := range []string{newestFull, "/checkpoint"} {
		data, err := s.get(path, cosign.MaxCertificate)
		later, _ := cosign.PeekCheckpoint(data)
		if err == nil && later == e.Checkpoint { // an archive adds outside witnesses' lines there
			own, err := e.Certificate.Roster().OpenCertificate(data)
			if err == nil && policy.Check(own) == nil {
				return own, nil
			}
		}
		if err != nil || later.Number <= e.Number {
			continue
		}
		if next != nil {
			full, err = s.vouchForHandover(e, next, data)
		} else {
			full, err = s.advanceTo(data)
		}
		if _, isFatal := errors.AsType[fatal](err); err == nil || isFatal {
			return full, err
		}
		if errors.Is(err, cosign.ErrPolicy) && path == newestFull {
			unmet = err // the newer news. A first certificate lacks signers that are only slow
		}
	}
	if next == nil {
		next = s.Roster()
	}
	if never := policy.CanBeMet(next); never != nil {
		return nil, fmt.Errorf("%w since a handover: %w", cosign.ErrPolicy, never)
	}
	return nil, unmet
}

// advanceTo moves the mark to a certificate, if that meets the policy.
func (s server) advanceTo(data []byte) (*cosign.Certificate, error) {
	full, err := s.openCertificate(data)
	if err == nil {
		err = s.config.Policy.Check(full)
	}
	if err != nil {
		return nil, err
	}
	entries, err := s.excerpt(fmt.Sprint("/entry/", full.Number), func([]byte) (*cosign.Certificate, error) { return full, nil })
	if err != nil {
		return nil, err
	}
	return full, s.accept(entries...)
}

// vouchForHandover checks that a later certificate extends the handover e, and
// meets the policy by keys that can be trusted: see [cosign.Policy.CheckAfter].
func (s server) vouchForHandover(e *Entry, next *cosign.Roster, data []byte) (*cosign.Certificate, error) {
	trusted := e.Certificate.Roster()
	if s.config.Policy.Approves(trusted, e.Statement.Handover) {
		trusted = next
	}
	full, err := next.OpenCertificate(data)
	for errors.Is(err, cosign.ErrOtherRoster) {
		var entries []*Entry
		if entries, err = s.excerpt(fmt.Sprint("/handover/", next.Generation+1), next.OpenCertificate); err == nil {
			next, err = s.handedTo(entries[len(entries)-1])
		}
		if err != nil {
			return nil, err
		}
		full, err = next.OpenCertificate(data)
	}
	if err != nil {
		return nil, err
	}
	if err := s.config.Policy.CheckAfter(trusted, full); err != nil {
		return nil, fmt.Errorf("%w; so the handover at statement %d is not followed: if its keys are right, pin the new roster", err, e.Number)
	}
	return full, s.prove(e.Checkpoint, full.Checkpoint)
}
