package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
)

// Mark returns the highest certificate that the client has accepted or found in its store, or
// nil. If that is of a roster which the client lacks, it has a checkpoint and nothing else.
func (c *Client) Mark() *cosign.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mark
}

// accept proves that a certified run of entries is of the same log as the mark,
// and then raises the mark to it, and enters the term that it hands over to. It gives
// the entries the certificate that vouches for them, and dates the last.
func (s server) accept(entries ...*Entry) error {
	first, last := entries[0], entries[len(entries)-1]
	path := []cosign.Checkpoint{{Origin: first.Origin, Number: first.Number - 1, Root: first.Statement.History}}
	for _, e := range entries {
		path = append(path, e.Checkpoint)
	}
	next, err := s.successor(last)
	if err != nil {
		return err
	}
	voucher, err := s.meetPolicy(last, next)
	if err != nil {
		// A fork is the more important news.
		return cmp.Or(s.connect(s.Mark(), path, last.Certificate), err)
	}
	if voucher.Checkpoint == last.Checkpoint {
		last.Certificate = voucher
	}
	if err := s.giveWay(last); err != nil {
		return err
	}
	for try, done := 1, false; !done; try++ {
		if try == 2 {
			defer s.claimTurn(last)()
		}
		mark := s.Mark()
		if err := s.connect(mark, path, last.Certificate); err != nil {
			return err
		}
		if done, err = s.commit(mark, path, last, next); err != nil {
			return err
		}
	}
	for _, e := range entries {
		e.Certificate = voucher
	}
	if last.AsOf = s.asOf(last); last.Statement.Handover != nil && !last.AsOf.IsZero() {
		last.AsOf = s.dateHandover(last)
	}
	return nil
}

// asOf returns the time at which an accepted entry was the newest statement, or zero.
// A later certificate says only that it no longer was. And the keys of a roster whose
// successor has published may be in any hands, so their word on time is worth nothing.
func (c *Client) asOf(e *Entry) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	present := c.terms[len(c.terms)-1]
	if e.Certificate.Number != e.Number || e.Certificate.Roster() != present.roster && (e.Number < present.after || c.mark.Number > present.after) {
		return time.Time{}
	}
	return e.Time()
}

// connect proves that the mark is of the same log as a path of consecutive
// checkpoints, of which the last has that certificate.
func (s server) connect(mark *cosign.Certificate, path []cosign.Checkpoint, certificate *cosign.Certificate) error {
	known, remembered := s.remembered(certificate.Number)
	if mark == nil || known == certificate.Checkpoint || slices.Contains(path, mark.Checkpoint) ||
		s.bridged == [2]cosign.Checkpoint{mark.Checkpoint, certificate.Checkpoint} {
		return nil
	}
	if remembered || path[0].Number <= mark.Number && mark.Number <= certificate.Number {
		return s.forked(min(mark.Number, certificate.Number), mark, certificate)
	}
	low, high := inOrder(mark, certificate)
	err := s.prove(low.Checkpoint, high.Checkpoint)
	if err == nil || errors.Is(err, errLate) {
		return err
	}
	// Anyone can send a bad proof, or none. That alone shows no fork.
	if fork := s.findFork(low, high); fork != nil && fork.Evidence != nil {
		return fatal{fork}
	} else if fork != nil {
		return s.forked(low.Number, fork.Certificates[0], fork.Certificates[1])
	}
	if mark.Roster() == nil {
		return fmt.Errorf("%w: check that the stored state, which is from under another roster, is of this log", err)
	}
	return err
}

// prove has the server prove that one checkpoint's log is a prefix of another's.
func (s server) prove(low, high cosign.Checkpoint) error {
	proof, err := s.get(fmt.Sprintf("/consistency/%d/%d", low.Number, high.Number), cosign.MaxConsistency)
	if err != nil {
		return err
	}
	return cosign.CheckConsistency(low, high, proof)
}

// remembered returns the checkpoint of the mark's log at a number, if that was lately seen.
func (c *Client) remembered(number uint64) (cosign.Checkpoint, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	known := c.roots[number%uint64(len(c.roots))]
	return known, known.Number == number
}

// commit ends accept, unless the mark is no longer the one that was proved against, here or in the store.
// But what lies behind one mark lies behind all later ones. What it stores is stored before any caller can act on it.
func (c *Client) commit(mark *cosign.Certificate, path []cosign.Checkpoint, last *Entry, next *cosign.Roster) (done bool, err error) {
	writes := next != nil || mark == nil || last.Number > mark.Number
	if writes {
		c.writing.Lock()
		defer c.writing.Unlock()
		unlock, err := Lock(c.config.Store, markName)
		if err != nil {
			return false, fatal{fmt.Errorf("storing the client's mark: %w", err)}
		}
		defer unlock()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if writes {
		if err := c.refresh(); err != nil {
			return false, fatal{err}
		}
	}
	if c.mark != mark && (writes || c.mark.Number <= mark.Number) {
		return false, nil
	}
	old := last.Certificate.Roster()
	if old != c.rosterFor(last.Number) || c.pastUnjudged(last.Number) {
		return false, fmt.Errorf("generation %d had handed over before statement %d", old.Generation, last.Number)
	}
	if next != nil && old == c.terms[len(c.terms)-1].roster {
		if mark != nil && mark.Roster() == old && mark.Number > last.Number {
			return false, fatal{fmt.Errorf("generation %d handed over at statement %d, and yet certified statement %d", old.Generation, last.Number, mark.Number)}
		}
		if err := c.saveHandover(last, next); err != nil {
			return false, fatal{err}
		}
		c.terms = append(c.terms, term{roster: next, after: last.Number})
	}
	if mark == nil || last.Number > mark.Number {
		if err := c.saveMark(last.Certificate); err != nil {
			return false, fatal{err}
		}
		c.mark = last.Certificate
	}
	for _, checkpoint := range path {
		c.roots[checkpoint.Number%uint64(len(c.roots))] = checkpoint
	}
	return true, nil
}
