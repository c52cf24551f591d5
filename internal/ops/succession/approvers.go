package succession

import (
	"context"
	"errors"
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
)

// Approvers returns who approved the handover from old to next, which has taken office. It verifies their signatures.
func Approvers(ctx context.Context, old, next *cosign.Roster, servers *writeapi.Client) ([]string, error) {
	data, err := servers.Read(ctx, fmt.Sprint("/handover/", next.Generation))
	if err != nil {
		return nil, err
	}
	h, err := OpenHandover(old, data)
	if err == nil && h.Roster != next.ID() {
		err = errors.New("the server has shown the handover to another roster")
	}
	if err == nil {
		err = old.CheckApprovals(h)
	}
	if err != nil {
		return nil, err
	}
	return old.Names(h.Approvals.Signers), nil
}

// OpenHandover returns the handover in an excerpt of one statement, which old must have certified.
func OpenHandover(old *cosign.Roster, excerpt []byte) (*cosign.Handover, error) {
	x, err := cosign.ParseExcerpt(excerpt)
	if err != nil {
		return nil, err
	}
	c, err := old.OpenCertificate(x.Certificate)
	if err != nil {
		return nil, err
	}
	leaves, err := x.Leaves(c)
	if err != nil {
		return nil, err
	}
	if len(leaves) != 1 || leaves[0].Statement.Handover == nil {
		return nil, errors.New("it is no handover")
	}
	return leaves[0].Statement.Handover, nil
}
