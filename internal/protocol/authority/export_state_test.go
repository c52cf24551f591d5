package authority

import "time"

// NextSweep changes whenever the replica looks at all its requests.
func (r *Replica) NextSweep() time.Time { return r.inbox.SweepAt }

// ProposalNonce returns what a withdrawal of the proposed roster would name, or 0.
func (r *Replica) ProposalNonce() uint64 {
	if p := r.orders().Proposal; p != nil {
		return p.Nonce
	}
	return 0
}
