package client

import (
	"context"
	"fmt"

	"halden.example/halden/cosign"
)

// Excerpt returns what shows an entry's statement to someone else: the statement with a certificate of its own, which
// is fetched if the entry came with a later one. It fails for a statement from before the pinned roster.
func (c *Client) Excerpt(ctx context.Context, e *Entry) (*cosign.Excerpt, *cosign.Certificate, error) {
	own := e.Certificate
	if own.Number != e.Number {
		var err error
		own, err = c.ownCertificate(ctx, e.Checkpoint)
		if err != nil {
			return nil, nil, fmt.Errorf("fetching the certificate of statement %d: %w", e.Number, err)
		}
	}
	return &cosign.Excerpt{Before: e.before, Certificate: own.WithCosignatures(), Entries: []cosign.Entry{{Statement: e.Bytes}}}, own, nil
}

// ownCertificate prefers one that meets the policy. Any will do, since a later one has vouched for the statement.
func (c *Client) ownCertificate(ctx context.Context, at cosign.Checkpoint) (*cosign.Certificate, error) {
	own, err := c.Certificate(ctx, at)
	if err == nil || c.config.Policy == nil {
		return own, err
	}
	p := c.quick()
	p.tries = 1
	return race(ctx, c, p, func(s server) (*cosign.Certificate, error) { return s.certificateAt("/certificate/", at) })
}

// Handover returns the statement that handed over to one of [Client.Rosters], other than the first.
func (c *Client) Handover(ctx context.Context, to *cosign.Roster) (*Entry, error) {
	return race(ctx, c, c.quick(), func(s server) (*Entry, error) {
		entries, err := s.excerpt(fmt.Sprint("/handover/", to.Generation), s.openKnown)
		if err != nil {
			return nil, err
		}
		e := entries[len(entries)-1]
		if e.Statement.Handover == nil || e.Statement.Handover.Roster != to.ID() {
			return nil, fmt.Errorf("statement %d is not the handover to generation %d", e.Number, to.Generation)
		}
		return e, nil
	})
}
