package client

import (
	"fmt"
	"slices"

	"halden.example/halden/cosign"
)

// earlierEntries accepts statements from before the pinned roster, whose own certificate the
// client cannot check. They need none if they are proved to be of the mark's log. So a
// follower keeps its place when a later roster is pinned.
func (s server) earlierEntries(data []byte) ([]*Entry, error) {
	x, err := cosign.ParseExcerpt(data)
	if err != nil {
		return nil, err
	}
	leaves, err := x.UncertifiedLeaves()
	if err != nil {
		return nil, err
	}
	last := leaves[len(leaves)-1].Checkpoint
	voucher := s.markVouching(last.Number + 1)
	if voucher == nil {
		head, _, err := s.head("/head")
		if err == nil {
			err = s.accept(head)
		}
		if err != nil {
			return nil, err
		}
		if voucher = head.Certificate; voucher.Number <= last.Number {
			return nil, wrongRoster{s.Roster()}
		}
	}
	// The voucher's roster is known, and so are all from the pinned one to that.
	if signer := leaves[len(leaves)-1].Statement.Roster; slices.ContainsFunc(s.Rosters(), func(r *cosign.Roster) bool { return r.ID() == signer }) {
		return nil, fmt.Errorf("it sent statement %d without a certificate of its roster", last.Number)
	}
	if err := s.prove(last, voucher.Checkpoint); err != nil {
		return nil, err
	}
	return entriesOf(x, leaves, voucher, s.url), nil
}
