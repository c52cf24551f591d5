package cosign

import (
	"errors"
	"fmt"
	"io"

	blst "github.com/supranational/blst/bindings/go"
)

// The domains of the IETF draft's proof-of-possession scheme.
var (
	signatureDomain  = []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
	possessionDomain = []byte("BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
)

// A Signature is a compressed point of BLS12-381's G1: a piece, or a sum of them.
type Signature [48]byte

// A PublicKey is a compressed point of BLS12-381's G2.
type PublicKey [96]byte

// A SecretKey is a witness's signing key.
type SecretKey struct{ scalar *blst.SecretKey }

// GenerateKey makes a key from 32 bytes of rand.
func GenerateKey(rand io.Reader) (*SecretKey, error) {
	var seed [32]byte
	if _, err := io.ReadFull(rand, seed[:]); err != nil {
		return nil, fmt.Errorf("generating a signing key: %w", err)
	}
	return &SecretKey{blst.KeyGen(seed[:])}, nil
}

// ParseSecretKey is the inverse of [SecretKey.Bytes].
func ParseSecretKey(data []byte) (*SecretKey, error) {
	scalar := new(blst.SecretKey).Deserialize(data)
	if scalar == nil {
		return nil, errors.New("a signing key must be 32 bytes, above zero and below the group's order")
	}
	return &SecretKey{scalar}, nil
}

// Bytes returns the secret, as a big-endian number of 32 bytes.
func (k *SecretKey) Bytes() []byte { return k.scalar.Serialize() }

// PublicKey returns the key that the roster lists.
func (k *SecretKey) PublicKey() PublicKey {
	return PublicKey(new(blst.P2Affine).From(k.scalar).Compress())
}

// Sign returns the key's signature of message, which is always the same.
func (k *SecretKey) Sign(message []byte) Signature { return k.sign(message, signatureDomain) }

// ProvePossession returns the proof that goes with the key in a roster. Without
// it, a witness could list a key that cancels the others', and sign for them all.
func (k *SecretKey) ProvePossession() Signature {
	public := k.PublicKey()
	return k.sign(public[:], possessionDomain)
}

func (k *SecretKey) sign(message, domain []byte) Signature {
	return Signature(new(blst.P1Affine).Sign(k.scalar, message, domain).Compress())
}

// Add sums signatures. It fails if one is not a point of the curve. Whether the
// sum is in the subgroup is left to [Roster.Verify], which then checks it once.
func Add(signatures []Signature) (Signature, error) {
	points := make([]blst.P1Affine, len(signatures))
	terms := make([]*blst.P1Affine, len(signatures))
	for i := range signatures {
		if terms[i] = points[i].Uncompress(signatures[i][:]); terms[i] == nil {
			return Signature{}, fmt.Errorf("signature %d is not a point of the curve", i)
		}
	}
	if len(terms) == 0 {
		return Signature(new(blst.P1).Compress()), nil
	}
	return Signature(blst.P1AffinesAdd(terms).Compress()), nil
}

var (
	errBadKey     = errors.New("its key is not a point of the subgroup, or is its identity")
	errNotInGroup = errors.New("the signature is not a point of the subgroup, or is its identity")
	errMismatch   = errors.New("the signature does not match")

	minusGenerator = new(blst.P2).SubAssign(blst.P2Generator()).ToAffine()
)

// verify checks that e(H(message), key) · e(signature, -generator) = 1. The
// binding's own Verify is as fast, but starts goroutines, and so yields the
// processor to whoever else wants it. key must be in the subgroup.
func verify(key *blst.P2Affine, message, domain []byte, signature Signature) error {
	point := new(blst.P1Affine).Uncompress(signature[:])
	if point == nil || !point.SigValidate(true) {
		return errNotInGroup
	}
	if *key == (blst.P2Affine{}) {
		return errors.New("the signers' keys add up to the identity")
	}
	pairing := blst.PairingCtx(true, nil)
	blst.PairingRawAggregate(pairing, key, blst.HashToG1(message, domain).ToAffine())
	blst.PairingRawAggregate(pairing, minusGenerator, point)
	blst.PairingCommit(pairing)
	if !blst.PairingFinalVerify(pairing) {
		return errMismatch
	}
	return nil
}

// openKey decodes a key into point, and checks its proof of possession.
func openKey(point *blst.P2Affine, key PublicKey, proof Signature) error {
	if point.Uncompress(key[:]) == nil || !point.KeyValidate() {
		return errBadKey
	}
	if err := verify(point, key[:], possessionDomain, proof); err != nil {
		return fmt.Errorf("its proof of possession fails: %w", err)
	}
	return nil
}
