package orders

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"time"
)

// A nonce names one token or proposal, and says when an order last affirmed it: see [Date].
//
// Replicas pass revocations and withdrawals on as a list of numbers. A nonce in it strikes whatever has that nonce.
// A date, followed by its sum with a subject, strikes that subject if it has not been affirmed since.
// Earlier releases take those two for nonces that nothing has.

// Date returns a nonce that sorts by a time, to the millisecond.
func Date(wall time.Time, random uint64) uint64 { return uint64(wall.UnixMilli())<<12 | random>>52 }

// subjectOf stands for any token of that name, or without one for any proposal.
func subjectOf(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(hash[:])
}

// StrikesAt returns the numbers by which an order of that date strikes what its leader may not know of.
func StrikesAt(order Order, date uint64) []uint64 {
	switch e := order.(type) {
	case *RevokeToken:
		if e.Name != "" {
			return []uint64{date, date + subjectOf(e.Name)}
		}
	case *Withdraw:
		return []uint64{date, date + subjectOf("")}
	}
	return nil
}

// nonces yields that of the proposal, without a name, and those of the tokens.
func (o *Orders) nonces() iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		if o.Proposal != nil && !yield("", o.Proposal.Nonce) {
			return
		}
		for _, t := range o.Tokens {
			if !yield(t.Name, t.Nonce) {
				return
			}
		}
	}
}

// datesIn returns the last date at which such a list strikes each subject.
func datesIn(list []uint64) map[uint64]uint64 {
	dates := map[uint64]uint64{}
	for i := 1; i < len(list); i++ {
		date, subject := list[i-1], list[i]-list[i-1]
		dates[subject] = max(dates[subject], date)
	}
	return dates
}

// LastStruck returns the last date at which such a list strikes what an order affirms, or 0.
func LastStruck(order Order, list []uint64) uint64 {
	if e, adds := order.(*AddToken); adds {
		return datesIn(list)[subjectOf(e.Name)]
	}
	return datesIn(list)[subjectOf("")]
}

// StruckBy returns the nonces of all that such a list strikes.
func (o *Orders) StruckBy(list []uint64) (struck []uint64) {
	if len(list) == 0 {
		return nil
	}
	named, dates := map[uint64]bool{}, datesIn(list)
	for _, n := range list {
		named[n] = true
	}
	for name, nonce := range o.nonces() {
		if named[nonce] || nonce < dates[subjectOf(name)] {
			struck = append(struck, nonce)
		}
	}
	return struck
}

// Strike takes out the token or the proposal that has a nonce.
func (o *Orders) Strike(nonce uint64) {
	if o.Proposal != nil && o.Proposal.Nonce == nonce {
		o.Propose(nil)
	}
	for _, t := range o.Tokens {
		if t.Nonce == nonce {
			o.Revoked = withEnded(o.Revoked, t.Name)
			o.spend(Secret(t.Hash[:]))
		}
	}
	o.Tokens, o.byID = slices.DeleteFunc(slices.Clone(o.Tokens), func(t *Token) bool { return t.Nonce == nonce }), nil
}

// Renew gives the token or the proposal that has a nonce another.
func (o *Orders) Renew(nonce, fresh uint64) {
	if p := o.Proposal; p != nil && p.Nonce == nonce {
		o.Proposal = new(*p)
		o.Proposal.Nonce = fresh
	}
	if i := slices.IndexFunc(o.Tokens, func(t *Token) bool { return t.Nonce == nonce }); i >= 0 {
		o.Tokens, o.byID = slices.Clone(o.Tokens), nil
		o.Tokens[i] = new(*o.Tokens[i])
		o.Tokens[i].Nonce = fresh
	}
}

// Lost returns the nonces of what next has revoked or withdrawn. A proposal that another replaces is not withdrawn.
func (o *Orders) Lost(next *Orders) (nonces []uint64) {
	if p := o.Proposal; p != nil && next.Proposal == nil {
		nonces = append(nonces, p.Nonce)
	}
	if len(next.Tokens) < len(o.Tokens) {
		for _, t := range o.Tokens {
			if next.TokenByID(t.ID()) == nil {
				nonces = append(nonces, t.Nonce)
			}
		}
	}
	return nonces
}
