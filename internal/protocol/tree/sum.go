package tree

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// A part is something to be added: a witness's piece, or a relay's report.
type part struct {
	from       int   // the roster index of its authenticated sender, who alone is blamed for it
	signers    []int // ascending
	signature  cosign.Signature
	distrusted bool // its sender was, when it came
}

func newPiece(from int, signature cosign.Signature) *part {
	return &part{from: from, signers: []int{from}, signature: signature}
}

// lists reports whether i is a signer of p, which may be nil.
func (p *part) lists(i int) bool {
	if p == nil {
		return false
	}
	_, found := slices.BinarySearch(p.signers, i)
	return found
}

func (p *part) size() int {
	if p == nil {
		return 0
	}
	return len(p.signers)
}

// A sum is a valid aggregate that grows. What has been added is never taken out again,
// because wrong pieces can cancel: a valid sum says nothing about any one of its parts.
type sum struct {
	crypto  core.Crypto
	roster  *cosign.Roster
	message []byte

	signers cosign.Set
	count   int                // of signers
	terms   []cosign.Signature // each is valid for some of the signers, and all add up to the aggregate
}

func newSum(crypto core.Crypto, roster *cosign.Roster, stamp *cosign.Stamp) *sum {
	return &sum{crypto: crypto, roster: roster, message: stamp.Message(), signers: cosign.NewSet(len(roster.Witnesses))}
}

// reset makes s an aggregate that has been verified.
func (s *sum) reset(a cosign.Aggregate) {
	s.signers = slices.Clone(a.Signers)
	s.count = a.Signers.Count()
	s.terms = []cosign.Signature{a.Signature}
}

// add verifies each lot with one pairing, adds those that are valid, and returns the
// rest. No signer may be in two parts, or in the sum already.
func (s *sum) add(lots ...[]*part) (wrong [][]*part) {
	var points [][]*part
	var aggregates []cosign.Aggregate
	for _, lot := range lots {
		if a, err := s.combine(lot); err == nil {
			points, aggregates = append(points, lot), append(aggregates, a)
		} else {
			wrong = append(wrong, lot)
		}
	}
	if len(aggregates) == 0 {
		return wrong
	}
	for i, valid := range s.crypto.Verify(s.roster, s.message, aggregates...) {
		if !valid {
			wrong = append(wrong, points[i])
			continue
		}
		s.terms = append(s.terms, aggregates[i].Signature)
		for signer := range aggregates[i].Signers.All() {
			s.signers.Add(signer)
			s.count++
		}
	}
	return wrong
}

// addSingly adds the parts that are valid by themselves, and returns the rest.
// It is the only way in which anyone comes to be blamed.
func (s *sum) addSingly(parts []*part) (wrong []*part) {
	return slices.Concat(s.add(slices.Collect(slices.Chunk(parts, 1))...)...)
}

// combine fails if a signature is not a point of the curve.
func (s *sum) combine(lot []*part) (a cosign.Aggregate, err error) {
	a.Signers = cosign.NewSet(len(s.roster.Witnesses))
	signatures := make([]cosign.Signature, len(lot))
	for i, p := range lot {
		signatures[i] = p.signature
		for _, signer := range p.signers {
			a.Signers.Add(signer)
		}
	}
	a.Signature = signatures[0]
	if len(lot) > 1 {
		a.Signature, err = s.crypto.Add(signatures)
	}
	return a, err
}

// aggregate returns the sum so far, which must not be empty.
func (s *sum) aggregate() cosign.Aggregate {
	if len(s.terms) > 1 {
		total, _ := s.crypto.Add(s.terms) // each has verified, so each is a point
		s.terms = append(s.terms[:0], total)
	}
	return cosign.Aggregate{Signers: slices.Clone(s.signers), Signature: s.terms[0]}
}
