package cosign

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"weak"

	"halden.example/halden/internal/bls"
)

// A Vetting is the check of a roster's keys and proofs, part of the way through.
type Vetting struct {
	roster, predecessor *Roster
	listings            []Listing
	unchecked           []int // indexes of listings
}

// A provenKey is a key with the proof that was checked for it.
type provenKey struct {
	key   PublicKey
	proof Signature
}

// newVetting takes over what predecessor, which may be nil, has checked already.
func newVetting(r *Roster, listings []Listing, predecessor *Roster) *Vetting {
	kept, edited := make([]*bls.Key, len(listings)), map[provenKey]*bls.Key{}
	if predecessor != nil {
		for i := range predecessor.Witnesses {
			if j, same := predecessor.SameLine(i, r); same {
				kept[j] = &predecessor.keys[i]
			} else {
				l := predecessor.Listing(i)
				edited[provenKey{l.Key, l.Proof}] = &predecessor.keys[i]
			}
		}
	}
	v := &Vetting{roster: r, predecessor: predecessor, listings: listings}
	r.keys = make([]bls.Key, len(listings))
	for i, l := range listings {
		if point := cmp.Or(kept[i], edited[provenKey{l.Key, l.Proof}]); point != nil {
			r.keys[i] = *point
		} else {
			v.unchecked = append(v.unchecked, i)
		}
	}
	return v
}

// Continue checks up to so many more keys. It returns the roster if they were the
// last, and nil if there are others. After an error, it returns that again.
func (v *Vetting) Continue(keys int) (*Roster, error) {
	keys = min(keys, len(v.unchecked))
	if err := v.check(v.unchecked[:keys]); err != nil {
		return nil, fmt.Errorf("invalid roster: %w", err)
	}
	if v.unchecked = v.unchecked[keys:]; len(v.unchecked) > 0 {
		return nil, nil
	}
	r := v.roster
	if r.keys != nil && r.everybody == nil {
		all := Set(nil).Complement(len(r.keys))
		r.everybody = &keySum{all, bls.Default.Sum(r.keysOf(all, nil), nil)}
	}
	if v.predecessor != nil {
		v.predecessor.vetted.Store(new(weak.Make(r)))
	}
	return r, nil
}

// check shares some listings out among the processors.
func (v *Vetting) check(indexes []int) error {
	const leastShare = 16 // fewer would not repay the sum's own pairing
	shares := slices.Collect(slices.Chunk(indexes, max(leastShare, len(indexes)/runtime.GOMAXPROCS(0)+1)))
	valid := make([]bool, len(shares))
	var workers sync.WaitGroup
	for i, share := range shares {
		workers.Go(func() { valid[i] = v.openTogether(share) })
	}
	workers.Wait()
	bad := slices.Index(valid, false)
	if bad < 0 {
		return nil
	}
	for _, i := range shares[bad] {
		if err := v.listings[i].Check(); err != nil {
			return err
		}
	}
	return errors.New("its proofs of possession fail together")
}

// openTogether decodes some keys, and checks all their proofs in one product of
// pairings, at half the cost. Wrong proofs could be made to cancel, so each is first
// multiplied by a factor that whoever wrote the roster could not foresee.
func (v *Vetting) openTogether(indexes []int) bool {
	claims := make([]bls.Claim, 0, len(indexes))
	for _, i := range indexes {
		compressed, key := [bls.KeySize]byte(v.listings[i].Key), &v.roster.keys[i]
		if !bls.Default.Open(key, &compressed) {
			return false
		}
		factor := sha256.Sum256(fmt.Appendf(nil, "halden-vetting/v1 %s %d", v.roster.id, i))
		claims = append(claims, bls.Claim{Key: key, Message: compressed[:], Signature: v.listings[i].Proof, Weight: [16]byte(factor[:])})
	}
	return bls.Default.VerifyAll(claims, possessionDomain)
}
