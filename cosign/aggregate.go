package cosign

import (
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/internal/bls"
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
	return bls.Default.Verify(r.keyOf(a.Signers), message, signatureDomain, a.Signature)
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
	key     bls.Key
}

// keyOf returns the sum of the signers' keys. It starts from the nearest sum
// that it knows: nobody's, everybody's, or the last to reach the threshold,
// since much the same witnesses sign one certificate after another.
func (r *Roster) keyOf(signers Set) *bls.Key {
	start := &keySum{members: NewSet(len(r.Witnesses))}
	for _, known := range []*keySum{r.everybody, r.lastQuorum.Load()} {
		if known != nil && known.members.distance(signers) < start.members.distance(signers) {
			start = known
		}
	}
	from := start.key // a copy, since C may not be given a part of a struct that holds pointers
	key := bls.Default.Sum(append(r.keysOf(signers, start.members), &from), r.keysOf(start.members, signers))
	if signers.Count() >= r.Threshold {
		r.lastQuorum.Store(&keySum{slices.Clone(signers), key})
	}
	return &key
}

// keysOf returns the keys of those that are in members but not in except.
func (r *Roster) keysOf(members, except Set) []*bls.Key {
	only := slices.Clone(members)
	for i := range except {
		only[i] &^= except[i]
	}
	terms := make([]*bls.Key, 0, only.Count()+1)
	for i := range only.All() {
		terms = append(terms, &r.keys[i])
	}
	return terms
}
