package orders

import (
	"slices"

	"halden.example/halden/cosign"
)

// Approved reports whether the operator of a witness has approved the proposed roster.
func (o *Orders) Approved(witness int) bool {
	return o.Summed.Approvals.Signers.Has(witness) || slices.ContainsFunc(o.Approvals, func(a Approve) bool { return a.Witness == witness })
}

// Approvers returns how many have.
func (o *Orders) Approvers() int { return o.Summed.Approvals.Signers.Count() + len(o.Approvals) }

// WithApprovals returns o with those approvals of other orders that are of its proposal. It returns o itself if that adds none.
func (o *Orders) WithApprovals(other *Orders) *Orders {
	if o.Proposal == nil {
		return o
	}
	next, has := o.WithSum(other.Summed), map[int]bool{}
	for _, a := range next.Approvals {
		has[a.Witness] = true
	}
	for _, a := range other.Approvals {
		if a.Roster == o.Proposal.Roster && !has[a.Witness] && !next.Summed.Approvals.Signers.Has(a.Witness) {
			next.Approvals, has[a.Witness] = append(next.Approvals, a), true
		}
	}
	if next.Approvers() == o.Approvers() {
		return o
	}
	return next
}

// WithSum returns a copy of o, which must have a proposal, with a sum in place of the approvals that are in it.
// No sum can be taken apart, so it is ignored if it lacks any of o's own.
func (o *Orders) WithSum(sum cosign.Handover) *Orders {
	next, signers := o.Clone(), sum.Approvals.Signers
	for i := range o.Summed.Approvals.Signers.All() {
		if !signers.Has(i) {
			return next
		}
	}
	if sum.Roster == o.Proposal.Roster {
		next.Summed, next.Approvals = sum, slices.DeleteFunc(slices.Clone(o.Approvals), func(a Approve) bool { return signers.Has(a.Witness) })
	}
	return next
}

// Sum returns o with all its approvals in [Orders.Summed]. Its set of signers may be shorter than the roster.
func (o *Orders) Sum(add func([]cosign.Signature) (cosign.Signature, error)) (*Orders, error) {
	if len(o.Approvals) == 0 {
		return o, nil
	}
	before := o.Summed.Approvals
	signers := slices.Clone(before.Signers)
	var terms []cosign.Signature
	for _, a := range o.Approvals {
		if a.Witness >= 0 && a.Witness < cosign.MaxWitnesses { // a thief of the key may have written any
			signers = append(signers, make(cosign.Set, max(0, a.Witness/8+1-len(signers)))...)
			signers.Add(a.Witness)
			terms = append(terms, a.Signature)
		}
	}
	if before.Signers.Count() > 0 {
		terms = append(terms, before.Signature)
	}
	signature, err := add(terms)
	if err != nil {
		return o, err
	}
	next := o.Clone()
	next.Approvals, next.Summed = nil, cosign.Handover{Roster: o.Approvals[0].Roster, Approvals: cosign.Aggregate{Signers: signers, Signature: signature}}
	return next, nil
}
