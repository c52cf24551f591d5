package client

import (
	"context"
	"time"

	"halden.example/halden/cosign"
)

// Date returns a time by which an entry's statement had been made. Where [Entry.Time] is that of
// a later certificate, it fetches the statement's own. If no server has that, it returns Entry.Time.
func (c *Client) Date(ctx context.Context, e *Entry) time.Time {
	if e.Certificate.Number == e.Number {
		return e.Time()
	}
	own, err := c.Certificate(ctx, e.Checkpoint)
	if err != nil {
		return e.Time()
	}
	return time.UnixMilli(min(own.Time, e.Certificate.Time))
}

// dateHandover returns the time of the statement before a handover, or zero. Honest witnesses who
// are kept from the handover's certificate will sign it again at any time, but nothing below it.
func (s server) dateHandover(e *Entry) time.Time {
	before, err := s.certificateOf(cosign.Checkpoint{Origin: e.Origin, Number: e.Number - 1, Root: e.Statement.History})
	if err != nil || before.Roster() != e.Certificate.Roster() {
		return time.Time{}
	}
	return time.UnixMilli(min(before.Time, e.Certificate.Time))
}

// certificateOf fetches a certificate of an accepted checkpoint that meets the policy.
func (s server) certificateOf(at cosign.Checkpoint) (*cosign.Certificate, error) {
	if s.config.Policy == nil {
		return s.certificateAt("/certificate/", at)
	}
	c, err := s.certificateAt("/full/certificate/", at)
	if err != nil {
		return nil, err
	}
	return c, s.config.Policy.Check(c)
}
