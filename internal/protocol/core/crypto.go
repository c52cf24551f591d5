package core

import "halden.example/halden/cosign"

// Crypto is the costly arithmetic, for which the simulator may use a fake.
type Crypto interface {
	// Add sums signatures. It fails if one of them is not a point of the curve.
	Add(signatures []cosign.Signature) (cosign.Signature, error)

	// Verify reports, for each aggregate on its own, whether exactly its signers
	// signed message.
	Verify(r *cosign.Roster, message []byte, aggregates ...cosign.Aggregate) []bool

	// CheckStamp is [cosign.Roster.CheckStamp].
	CheckStamp(r *cosign.Roster, s *cosign.Stamp) error

	// CheckCertificate is [cosign.Roster.CheckCertificate].
	CheckCertificate(r *cosign.Roster, c *cosign.Certificate) error
}

// A Signer makes a witness's pieces. [cosign.SecretKey] is the real one.
type Signer interface {
	Sign(message []byte) cosign.Signature
}

// BLS is the real [Crypto]. Each machine needs its own.
type BLS struct {
	// A stamp comes from two relays, and both the tree and the signing rules
	// check it, so the last good one is remembered.
	roster *cosign.Roster
	stamp  cosign.Stamp
}

// Add implements [Crypto].
func (*BLS) Add(signatures []cosign.Signature) (cosign.Signature, error) {
	return cosign.Add(signatures)
}

// Verify implements [Crypto].
func (*BLS) Verify(r *cosign.Roster, message []byte, aggregates ...cosign.Aggregate) []bool {
	valid := make([]bool, len(aggregates))
	for i, a := range aggregates {
		valid[i] = r.Verify(message, a) == nil
	}
	return valid
}

// CheckStamp implements [Crypto].
func (b *BLS) CheckStamp(r *cosign.Roster, s *cosign.Stamp) error {
	if r == b.roster && *s == b.stamp {
		return nil
	}
	if err := r.CheckStamp(s); err != nil {
		return err
	}
	b.roster, b.stamp = r, *s
	return nil
}

// CheckCertificate implements [Crypto].
func (*BLS) CheckCertificate(r *cosign.Roster, c *cosign.Certificate) error {
	return r.CheckCertificate(c)
}
