package tree

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// A part is something to be added: a witness's piece, or a relay's report.
type part struct {
	from      int    // the authenticated sender, who alone is blamed if it is wrong
	tally     *tally // at the leader, the one that it belongs to
	signers   []int
	signature cosign.Signature
	verdict   verdict
}

// A verdict is what is known of a part by itself. That a sum is valid says
// nothing of its parts, since wrong pieces can cancel.
type verdict uint8

const (
	unchecked verdict = iota
	plausible         // a sum that it was in has verified
	suspect           // or has failed to
	valid
	wrong
)

func newPiece(from int, signature cosign.Signature) *part {
	return &part{from: from, signers: []int{from}, signature: signature}
}

// An adder adds and checks the parts of one round.
type adder struct {
	crypto  core.Crypto
	roster  *cosign.Roster
	message []byte
}

// add sums parts whose signers are disjoint. It fails if one is not a point.
func (a adder) add(parts ...*part) (cosign.Aggregate, error) {
	signers := cosign.NewSet(len(a.roster.Witnesses))
	signatures := make([]cosign.Signature, len(parts))
	for i, p := range parts {
		signatures[i] = p.signature
		for _, signer := range p.signers {
			signers.Add(signer)
		}
	}
	if len(parts) == 1 {
		return cosign.Aggregate{Signers: signers, Signature: signatures[0]}, nil
	}
	sum, err := a.crypto.Add(signatures)
	return cosign.Aggregate{Signers: signers, Signature: sum}, err
}

// sum adds parts and verifies the result: one pairing, however many they are.
func (a adder) sum(parts []*part) (_ cosign.Aggregate, ok bool) {
	sum, err := a.add(parts...)
	return sum, err == nil && a.crypto.Verify(a.roster, a.message, sum)[0]
}

// verify reports for each lot of parts whether their sum is valid: one pairing each.
func (a adder) verify(lots [][]*part) []bool {
	valid := make([]bool, len(lots))
	var sums []cosign.Aggregate
	var of []int
	for i, lot := range lots {
		if sum, err := a.add(lot...); err == nil {
			sums, of = append(sums, sum), append(of, i)
		}
	}
	if len(sums) > 0 {
		for i, ok := range a.crypto.Verify(a.roster, a.message, sums...) {
			valid[of[i]] = ok
		}
	}
	return valid
}

// check gives each part its own verdict.
func (a adder) check(parts []*part) {
	for i, ok := range a.verify(slices.Collect(slices.Chunk(parts, 1))) {
		parts[i].verdict = wrong
		if ok {
			parts[i].verdict = valid
		}
	}
}

// A doubt counts the valid parts that a caught liar must send before its parts
// are again added unchecked. Its pieces are never simply dropped: machines get
// repaired, and the threshold may need them.
type doubt uint8

const fullDoubt doubt = 8

// hasTurn reports whether a witness's piece is looked at in this round. One whose
// last was wrong gets a pairing in every fourth: a repair shows soon enough.
func (d doubt) hasTurn(number uint64, index int) bool {
	return d < fullDoubt || (number+uint64(index))%4 == 0
}

func (d *doubt) learn(v verdict) {
	switch {
	case v == wrong:
		*d = fullDoubt
	case *d > 0:
		*d--
	}
}
