package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"halden.example/halden/cosign"
)

// This file has what it takes, besides a [Follower], to keep a copy of the log.

// Before returns the right edge of the log without the entry's statement.
func (e *Entry) Before() cosign.Frontier { return e.before }

// Certificate fetches the certificate of a checkpoint that the caller has accepted. It asks each server once.
func (c *Client) Certificate(ctx context.Context, at cosign.Checkpoint) (*cosign.Certificate, error) {
	p := c.quick()
	p.tries = 1
	return race(ctx, c, p, func(s server) (*cosign.Certificate, error) { return s.certificateOf(at) })
}

// fullLag is how far behind the log an honest server's full certificates may be.
const fullLag = 4 * time.Second

// FullCertificate is like [Client.Certificate] for the full one, whatever the policy. Nothing shows a certificate
// to be full. So it asks all servers, and takes the one with the most signers. A server that does not have it yet is asked for 4 s.
// One that lately had nothing better than the others gets 1.5 s.
func (c *Client) FullCertificate(ctx context.Context, at cosign.Checkpoint) (*cosign.Certificate, error) {
	p := c.quick()
	p.parallel, p.compare, p.excuses = len(c.servers), closing, &c.noFullerCertificate
	p.tries, p.retry, p.giveUp = 0, fullLag, time.Now().Add(fullLag)
	return race(ctx, c, p, func(s server) (*cosign.Certificate, error) {
		full, err := s.certificateAt("/full/certificate/", at)
		if hasStatus(err, http.StatusNotFound) {
			return nil, final{err}
		} else if err != nil {
			return nil, err
		}
		signers := full.Aggregate.Signers.Count()
		if signers == len(full.Roster().Witnesses) {
			return full, nil
		}
		return full, laggingResult(signers)
	})
}

// certificateAt fetches a certificate of an accepted checkpoint from below a path.
func (s server) certificateAt(path string, at cosign.Checkpoint) (*cosign.Certificate, error) {
	data, err := s.get(fmt.Sprint(path, at.Number), cosign.MaxCertificate)
	if err != nil {
		return nil, err
	}
	c, err := s.openKnown(data)
	if err == nil && c.Checkpoint != at {
		return nil, fmt.Errorf("its certificate is not that of statement %d", at.Number)
	}
	return c, err
}
