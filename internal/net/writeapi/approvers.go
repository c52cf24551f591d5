package writeapi

import (
	"context"
	"net/http"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
)

// Approvers are the witnesses in office whose operators have approved a roster.
type Approvers struct {
	Roster    cosign.Hash `json:"roster"`
	Proposed  bool        `json:"proposed"` // false once it is withdrawn or replaced
	Witnesses []string    `json:"witnesses"`
}

// Approvers lists them for the proposed roster, and then for those that were proposed before it.
func (c *Client) Approvers(ctx context.Context) (all []Approvers, err error) {
	err = c.call(ctx, request{method: "GET", path: "/handover/approvals"}, &all)
	return all, err
}

func (s Server) getApprovers(r *http.Request) (any, error) {
	p, err := s.proposals.fresh(r.Context())
	if err != nil {
		return nil, err
	}
	return p.approvers, nil
}

// approversOf takes the state of the proposal, or nil, and the approvals of earlier ones.
func approversOf(state *authority.Handover, inOffice *cosign.Roster, shelved []cosign.Handover) []Approvers {
	all := []Approvers{}
	if state != nil {
		all = append(all, Approvers{state.Roster, true, state.Approved})
	}
	for _, sum := range shelved {
		signers := cosign.NewSet(len(inOffice.Witnesses))
		copy(signers, sum.Approvals.Signers)
		if signers.Fits(len(inOffice.Witnesses)) { // orders do not say how large their roster is
			all = append(all, Approvers{sum.Roster, false, inOffice.Names(signers)})
		}
	}
	return all
}
