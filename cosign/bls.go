package cosign

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"halden.example/halden/internal/bls"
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
type SecretKey struct{ scalar bls.Secret }

// GenerateKey makes a key from 32 bytes of rand.
func GenerateKey(rand io.Reader) (*SecretKey, error) {
	var seed [32]byte
	if _, err := io.ReadFull(rand, seed[:]); err != nil {
		return nil, fmt.Errorf("generating a signing key: %w", err)
	}
	return &SecretKey{bls.KeyGen(seed)}, nil
}

// ParseSecretKey is the inverse of [SecretKey.Bytes].
func ParseSecretKey(data []byte) (*SecretKey, error) {
	if len(data) != len(bls.Secret{}) || !(*bls.Secret)(data).Valid() {
		return nil, errors.New("a signing key must be 32 bytes, above zero and below the group's order")
	}
	return &SecretKey{bls.Secret(data)}, nil
}

// Bytes returns the secret, as a big-endian number of 32 bytes.
func (k *SecretKey) Bytes() []byte { return bytes.Clone(k.scalar[:]) }

// PublicKey returns the key that the roster lists.
func (k *SecretKey) PublicKey() PublicKey { return bls.Default.PublicKey(&k.scalar) }

// Sign returns the key's signature of message, which is always the same.
func (k *SecretKey) Sign(message []byte) Signature {
	return bls.Default.Sign(&k.scalar, message, signatureDomain)
}

// ProvePossession returns the proof that goes with the key in a roster. Without
// it, a witness could list a key that cancels the others', and sign for them all.
func (k *SecretKey) ProvePossession() Signature {
	public := k.PublicKey()
	return bls.Default.Sign(&k.scalar, public[:], possessionDomain)
}

// Verify checks one key's signature. The key need not be in any roster.
func (key PublicKey) Verify(message []byte, s Signature) error {
	var point bls.Key
	if !bls.Default.Open(&point, (*[bls.KeySize]byte)(&key)) {
		return errBadKey
	}
	return bls.Default.Verify(&point, message, signatureDomain, s)
}

// Add sums signatures. It fails if one is not a point of the curve. Whether the
// sum is in the subgroup is left to [Roster.Verify], which then checks it once.
func Add(signatures []Signature) (Signature, error) {
	terms := make([][bls.SignatureSize]byte, len(signatures))
	for i, s := range signatures {
		terms[i] = s
	}
	sum, bad := bls.Default.Add(terms)
	if bad >= 0 {
		return Signature{}, fmt.Errorf("signature %d is not a point of the curve", bad)
	}
	return sum, nil
}

// Library names the library that does the arithmetic on this machine: "blst" in a
// build with cgo, if the processor can run it, and otherwise "gnark-crypto".
func Library() string { return bls.Default.Name() }

var errBadKey = errors.New("its key is not a point of the subgroup, or is its identity")

// checkPossession checks a key, and its proof of possession.
func checkPossession(key PublicKey, proof Signature) error {
	var point bls.Key
	if !bls.Default.Open(&point, (*[bls.KeySize]byte)(&key)) {
		return errBadKey
	}
	if err := bls.Default.Verify(&point, key[:], possessionDomain, proof); err != nil {
		return fmt.Errorf("its proof of possession fails: %w", err)
	}
	return nil
}
