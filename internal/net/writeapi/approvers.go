package writeapi

import (
	"context"
	"net/http"

	"halden.example/halden/cosign"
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
	all := []Approvers{}
	p, err := s.proposal(r)
	if err == nil {
		all = append(all, Approvers{p.state.Roster, true, p.state.Approved})
	} else if statusOf(err) != http.StatusNotFound {
		return nil, err
	}
	return ask(r.Context(), s, func() []Approvers {
		inOffice, sums := s.Replica.Shelved()
		for _, sum := range sums {
			signers := cosign.NewSet(len(inOffice.Witnesses))
			copy(signers, sum.Approvals.Signers)
			if signers.Fits(len(inOffice.Witnesses)) { // orders do not say how large their roster is
				all = append(all, Approvers{sum.Roster, false, inOffice.Names(signers)})
			}
		}
		return all
	})
}
