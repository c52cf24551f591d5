package client

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"halden.example/halden/cosign"
)

// A stored handover counts for a client with a policy only if that same policy has judged it.
// The client follows any other for itself. So beside each handover the store has a file, with a
// line for each policy that has accepted it. Releases of version 5 wrote none.

func judgedName(next *cosign.Roster) string { return fmt.Sprint("judged-", next.Generation) }

func judgement(p *cosign.Policy, statement []byte) []byte {
	return fmt.Appendln(nil, p.ID(), cosign.LeafHash(statement))
}

// saveJudged adds the client's policy, if it has one. It needs the mark's lock.
func (c *Client) saveJudged(next *cosign.Roster, statement []byte) error {
	p := c.config.Policy
	if p == nil || c.config.Store == nil {
		return nil
	}
	judged, err := c.load(judgedName(next))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !bytes.Contains(judged, judgement(p, statement)) {
		judged = append(judged, judgement(p, statement)...)
	}
	return c.save(judgedName(next), judged)
}

// takesStored reports whether a stored handover counts for this client. A policy that was
// written for a later roster than the pinned one lets those up to the first that it fits bring in its newcomers.
// One that the approvals alone meet needs no server to judge the handover.
func (c *Client) takesStored(old, next *cosign.Roster, h *cosign.Handover, statement []byte) (bool, error) {
	p := c.config.Policy
	if p == nil || !c.policyFits() && p.Introduces(c.rosters(), next, h) || p.Approves(old, h) && p.CheckHandover(old, next, h) == nil {
		return true, nil
	}
	judged, err := c.load(judgedName(next))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return bytes.Contains(judged, judgement(p, statement)), err
}
