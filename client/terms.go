package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"

	"halden.example/halden/cosign"
)

// A term is a roster and the statements that it may certify: those after a
// number, up to the next term's.
type term struct {
	roster *cosign.Roster
	after  uint64
	until  uint64 // the number of a stored handover from it that the policy has yet to judge, or 0
}

// Roster returns the newest roster that the client has been handed over to.
func (c *Client) Roster() *cosign.Roster {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.terms[len(c.terms)-1].roster
}

// Rosters returns the pinned roster, and then all that it has been handed over to.
func (c *Client) Rosters() []*cosign.Roster {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rosters()
}

// rosters needs mu.
func (c *Client) rosters() (rosters []*cosign.Roster) {
	for _, t := range c.terms {
		rosters = append(rosters, t.roster)
	}
	return rosters
}

// rosterFor returns the only known roster that may certify a number. It needs mu.
func (c *Client) rosterFor(number uint64) *cosign.Roster {
	i := len(c.terms) - 1
	for i > 0 && c.terms[i].after >= number {
		i--
	}
	return c.terms[i].roster
}

// pastUnjudged reports whether a number is past a stored handover that the policy has yet to judge. It needs mu.
func (c *Client) pastUnjudged(number uint64) bool {
	until := c.terms[len(c.terms)-1].until
	return until != 0 && number > until
}

type opened struct {
	data        []byte
	certificate *cosign.Certificate
}

// openKnown checks a certificate against the roster of its number's term.
func (c *Client) openKnown(data []byte) (*cosign.Certificate, error) {
	claimed, err := cosign.PeekCheckpoint(data)
	if err != nil {
		return nil, err
	}
	slot := &c.opened[claimed.Number%uint64(len(c.opened))]
	c.mu.Lock()
	roster, before, retired := c.rosterFor(claimed.Number), *slot, c.pastUnjudged(claimed.Number)
	c.mu.Unlock()
	if retired {
		return nil, fmt.Errorf("certificate %d: %w", claimed.Number, cosign.ErrOtherRoster)
	}
	if bytes.Equal(data, before.data) && before.certificate.Roster() == roster {
		return before.certificate, nil
	}
	certificate, err := roster.OpenCertificate(data)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	*slot = opened{bytes.Clone(data), certificate}
	c.mu.Unlock()
	return certificate, nil
}

// A wrongRoster reports a server whose log no handover connects to the roster.
type wrongRoster struct{ *cosign.Roster }

func (e wrongRoster) Error() string {
	return fmt.Sprintf("it has another roster, and no handover leads on from generation %d of %s: check that the roster is this log's", e.Generation, e.Origin)
}

func (wrongRoster) Unwrap() error { return cosign.ErrOtherRoster }

// openCertificate is openKnown, following as many handovers as that takes.
func (s server) openCertificate(data []byte) (*cosign.Certificate, error) {
	for {
		known := s.Roster().Generation
		certificate, err := s.openKnown(data)
		if !errors.Is(err, cosign.ErrOtherRoster) {
			return certificate, err
		}
		why := s.followHandover(known)
		// Another log has either no such handover, or one that its own roster signed.
		if hasStatus(why, http.StatusNotFound) || errors.Is(why, cosign.ErrOtherRoster) || hasStatus(why, http.StatusServiceUnavailable) && s.isOfAnotherLog() {
			return nil, wrongRoster{s.Roster()}
		} else if why != nil {
			return nil, fmt.Errorf("%w, and no handover leads on from generation %d: %w", err, known, why)
		}
	}
}

// isOfAnotherLog goes by the roster in office, since a witness or an archive denies no handover.
func (s server) isOfAnotherLog() bool {
	data, err := s.get("/roster", cosign.MaxRoster)
	if err != nil {
		return false
	}
	known := s.Roster()
	r, err := cosign.PeekRoster(data)
	return err == nil && (r.Origin != known.Origin || r.Generation == known.Generation && r.ID() != known.ID())
}

// followHandover fetches and accepts the handover from a generation.
func (s server) followHandover(from uint64) error {
	entries, err := s.excerpt(fmt.Sprint("/handover/", from+1), s.openKnown)
	if err == nil {
		err = s.accept(entries...)
	}
	if err == nil && s.Roster().Generation == from {
		return errors.New("the statement offered is no such handover")
	}
	if err == nil && s.heard != nil {
		s.heard(stride) // a handover is progress, however few its bytes
	}
	return err
}

// FollowHandovers adds to [Client.Rosters] until no server shows a further handover. It needs
// no head, which replicas may withhold while the log has stopped. A later roster may be in office.
func (c *Client) FollowHandovers(ctx context.Context) {
	p := c.quick()
	p.tries = 1
	for err := error(nil); err == nil; {
		from := c.Roster().Generation
		_, err = race(ctx, c, p, func(s server) (none struct{}, _ error) { return none, s.followHandover(from) })
	}
}

// successor returns the roster to which a certified statement hands over, or nil
// if it does not, or if that is known.
func (s server) successor(e *Entry) (*cosign.Roster, error) {
	old := e.Certificate.Roster()
	if e.Statement.Handover == nil || old != s.Roster() {
		return nil, nil
	}
	s.mu.Lock()
	s.handover = max(s.handover, e.Number)
	s.mu.Unlock()
	return s.handedTo(e)
}

func (c *Client) lastHandover() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.handover
}

// handedTo fetches and checks the roster of a certified handover.
func (s server) handedTo(e *Entry) (*cosign.Roster, error) {
	old := e.Certificate.Roster()
	if e.Statement.Handover == nil {
		return nil, fmt.Errorf("statement %d is no handover", e.Number)
	}
	data, err := s.get(fmt.Sprint("/roster/", old.Generation+1), e.Statement.Batch.Size)
	if err != nil {
		return nil, err
	}
	return old.OpenHandover(e.Statement.Handover, data)
}
