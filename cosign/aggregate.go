package cosign

import (
	"errors"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// An Aggregate is the sum of its signers' signatures of one message.
type Aggregate struct {
	Signers   Set
	Signature Signature
}

// Verify checks that exactly the signers of a signed message, however few they
// are. It says nothing about the pieces that were added: wrong ones can cancel.
func (r *Roster) Verify(message []byte, a Aggregate) error {
	if r.keys == nil {
		return errors.New("the roster's keys were never checked: read it with ParseRoster")
	}
	if err := r.checkSigners(a.Signers, 1); err != nil {
		return err
	}
	return verify(r.keyOf(a.Signers), message, signatureDomain, a.Signature)
}

func (r *Roster) checkSigners(signers Set, least int) error {
	if !signers.Fits(len(r.Witnesses)) {
		return fmt.Errorf("the list of signers is not for a roster of %d", len(r.Witnesses))
	}
	if n := signers.Count(); n < least {
		return fmt.Errorf("%d witnesses signed, and it takes %d", n, least)
	}
	return nil
}

// A keySum is a set of witnesses and the sum of their keys. It never changes.
type keySum struct {
	members Set
	key     blst.P2
}

// keyOf returns the sum of the signers' keys. It starts from the nearest sum
// that it knows: nobody's, everybody's, or the last to reach the threshold,
// since much the same witnesses sign one certificate after another.
func (r *Roster) keyOf(signers Set) *blst.P2Affine {
	start := &keySum{members: NewSet(len(r.Witnesses))}
	for _, known := range []*keySum{r.everybody, r.lastQuorum.Load()} {
		if known != nil && known.members.distance(signers) < start.members.distance(signers) {
			start = known
		}
	}
	key := start.key
	key.AddAssign(r.sumKeys(signers, start.members))
	key.SubAssign(r.sumKeys(start.members, signers))
	if signers.Count() >= r.Threshold {
		r.lastQuorum.Store(&keySum{slices.Clone(signers), key})
	}
	return key.ToAffine()
}

// sumKeys adds the keys of those that are in members but not in except. Adding
// them all at once lets them share their field inversions.
func (r *Roster) sumKeys(members, except Set) *blst.P2 {
	only := slices.Clone(members)
	for i := range except {
		only[i] &^= except[i]
	}
	terms := make([]*blst.P2Affine, 0, only.Count())
	for i := range only.All() {
		terms = append(terms, &r.keys[i])
	}
	if len(terms) == 0 {
		return new(blst.P2)
	}
	return blst.P2AffinesAdd(terms)
}
