// Package bls is the arithmetic of BLS12-381 signatures, with signatures in G1 and
// keys in G2. Packages cosign and private are its users.
//
// Two libraries can do the work, and give the same bytes and the same verdicts.
// blst is C and assembly, and is used where it is built in and the processor can
// run it. gnark-crypto is Go, and is used everywhere else. Begin with [Library].
package bls

import (
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// A Library does the arithmetic. It starts no goroutine, and keeps no state.
type Library interface {
	// Name returns "blst" or "gnark-crypto".
	Name() string

	// PublicKey returns the compressed key of a secret.
	PublicKey(secret *Secret) [KeySize]byte
	// Sign returns a compressed signature, which is always the same.
	Sign(secret *Secret, message, domain []byte) [SignatureSize]byte
	// Multiply returns a point times a secret. It refuses the identity, and a point
	// outside the subgroup, whose product would give away part of the secret.
	Multiply(secret *Secret, point [SignatureSize]byte) (_ [SignatureSize]byte, ok bool)
	// Add sums signatures, whether or not they are in the subgroup. It also
	// returns the index of the first that is not a point of the curve, or -1.
	Add(signatures [][SignatureSize]byte) (sum [SignatureSize]byte, bad int)

	// Open decodes a key, and reports whether it is in the subgroup and is not
	// the identity.
	Open(into *Key, compressed *[KeySize]byte) bool
	// Compress is the inverse of Open.
	Compress(*Key) [KeySize]byte
	// Save encodes a key with both of its coordinates.
	Save(*Key) [SavedSize]byte
	// Load is the inverse of Save. It checks the curve, but not the subgroup,
	// which makes it about 100 times as fast as Open.
	Load(into *Key, saved *[SavedSize]byte) bool
	// Sum returns the sum of plus, less that of minus.
	Sum(plus, minus []*Key) Key

	// Verify checks that e(H(message), key) = e(signature, generator). The key
	// must be in the subgroup.
	Verify(key *Key, message, domain []byte, signature [SignatureSize]byte) error
	// VerifyAll checks one or more claims in one product of pairings. Their keys
	// must have passed Open.
	VerifyAll(claims []Claim, domain []byte) bool
}

// Default is blst if that can run on this machine, since it signs in constant time.
var Default = Available()[0]

// Available returns the libraries that can run on this machine, the default first.
func Available() []Library { return append(native(), gnark{}) }

// The sizes of encoded points.
const (
	SignatureSize = 48
	KeySize       = 96
	SavedSize     = 192
)

// A Key is a decoded point of G2, in the form of the library that decoded it. The
// zero Key is the identity.
type Key struct{ limbs [24]uint64 }

// A Claim says that Signature is Key's signature of Message.
type Claim struct {
	Key       *Key
	Message   []byte
	Signature [SignatureSize]byte
	// Weight is a big-endian number by which the claim is multiplied. False claims
	// can be made to cancel, unless their author cannot foresee the weights.
	Weight [16]byte
}

// The errors of [Library.Verify].
var (
	ErrNotInGroup = errors.New("the signature is not a point of the subgroup, or is its identity")
	ErrIdentity   = errors.New("the signers' keys add up to the identity")
	ErrMismatch   = errors.New("the signature does not match")
)

// A Secret is a big-endian number above zero and below the order of the groups.
type Secret [32]byte

// Valid reports whether s is in that range.
func (s *Secret) Valid() bool {
	var scalar fr.Element
	return scalar.SetBytesCanonical(s[:]) == nil && !scalar.IsZero()
}

// Inverse returns the secret that undoes a multiplication by s. Its time depends on s.
func (s *Secret) Inverse() Secret {
	var scalar fr.Element
	return scalar.Inverse(scalar.SetBytes(s[:])).Bytes()
}

// KeyGen derives a secret from a seed, as in section 2.3 of
// draft-irtf-cfrg-bls-signature-04, with no key_info.
func KeyGen(seed [32]byte) (secret Secret) {
	const length = 48
	for salt := sha256.Sum256([]byte("BLS-SIG-KEYGEN-SALT-")); !secret.Valid(); salt = sha256.Sum256(salt[:]) {
		expanded, err := hkdf.Key(sha256.New, append(seed[:], 0), salt[:], string([]byte{0, length}), length)
		if err != nil {
			panic(err) // only for a length over 8,160
		}
		n := new(big.Int).SetBytes(expanded)
		n.Mod(n, fr.Modulus()).FillBytes(secret[:])
	}
	return secret
}

// The top bit of an encoded point says that it is compressed.
const compressedFlag = 0x80
