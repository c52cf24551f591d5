package cosign

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
)

// A Handover passes the log to a new roster. The old roster signs the statement
// that holds it, and the new one signs from the next.
type Handover struct {
	Roster    Hash      // the id of the new roster
	Approvals Aggregate // by the old roster's operators, of [ApprovalMessage]
}

// ApprovalMessage is what an operator signs to agree to a change of roster.
func ApprovalMessage(old, next Hash) []byte {
	return fmt.Appendf(nil, "halden-approval/v1\nfrom %s\nto %s\n", old, next)
}

// CheckApprovals checks that a threshold of r's operators approved h. It is what
// keeps the authority from installing puppets.
func (r *Roster) CheckApprovals(h *Handover) error {
	err := r.checkSigners(h.Approvals.Signers, r.Threshold)
	if err == nil {
		err = r.Verify(ApprovalMessage(r.id, h.Roster), h.Approvals)
	}
	if err != nil {
		return fmt.Errorf("the change of roster is not approved: %w", err)
	}
	return nil
}

// OpenHandover checks that data is the roster to which h validly hands over.
func (r *Roster) OpenHandover(h *Handover, data []byte) (*Roster, error) {
	if sha256.Sum256(data) != h.Roster {
		return nil, errors.New("the new roster is not the one that the handover names")
	}
	if err := r.CheckApprovals(h); err != nil {
		return nil, err
	}
	return r.ParseSuccessor(data)
}

// ParseSuccessor is [ParseRoster] for the next generation of the same log, and
// checks only the keys that are new. If r came from [PeekRoster], its successor
// is as good as peeked too.
func (r *Roster) ParseSuccessor(data []byte) (*Roster, error) {
	if vetted := r.vetted.Load(); vetted != nil {
		if next := vetted.Value(); next != nil && bytes.Equal(next.data, data) {
			return next, nil
		}
	}
	v, err := r.VetSuccessor(data)
	if err != nil {
		return nil, err
	}
	return v.Continue(MaxWitnesses)
}

// VetSuccessor begins the work of [Roster.ParseSuccessor], for a caller that
// cannot stop for seconds. Once it is finished, and for as long as the caller holds
// the outcome, neither that nor [Roster.OpenHandover] does it again.
func (r *Roster) VetSuccessor(data []byte) (*Vetting, error) {
	next, listings, err := peekRoster(data)
	if err != nil {
		return nil, err
	}
	if next.Origin != r.Origin || next.Generation != r.Generation+1 {
		return nil, fmt.Errorf("the new roster is generation %d of %s, and must be generation %d of %s",
			next.Generation, next.Origin, r.Generation+1, r.Origin)
	}
	if r.keys == nil {
		return &Vetting{roster: next}, nil
	}
	return newVetting(next, listings, r), nil
}
