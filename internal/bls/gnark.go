package bls

import (
	"bytes"
	"math/big"
	"unsafe"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// gnark is the [Library] that builds wherever Go does.
type gnark struct{}

func (gnark) Name() string { return "gnark-crypto" }

// The build fails here unless a Key has just the size of a point.
var _ [unsafe.Sizeof(Key{})]byte = [unsafe.Sizeof(curve.G2Affine{})]byte{}

func (k *Key) gnark() *curve.G2Affine { return (*curve.G2Affine)(unsafe.Pointer(k)) }

// shares splits a secret into two random numbers that add up to it. The time of
// gnark-crypto's multiplication depends on the multiplier, and a witness lets
// anyone on its path time a signature every second. So the secret itself is never
// the multiplier, and no multiplier is used twice.
func (s *Secret) shares() (*big.Int, *big.Int) {
	var a, b fr.Element
	a.MustSetRandom()
	b.SetBytes(s[:]).Sub(&b, &a)
	return a.BigInt(new(big.Int)), b.BigInt(new(big.Int))
}

func (gnark) PublicKey(secret *Secret) [KeySize]byte {
	var p, q curve.G2Jac
	a, b := secret.shares()
	return new(curve.G2Affine).FromJacobian(p.ScalarMultiplicationBase(a).AddAssign(q.ScalarMultiplicationBase(b))).Bytes()
}

func (gnark) Sign(secret *Secret, message, domain []byte) [SignatureSize]byte {
	return gnarkMultiply(secret, gnarkHash(message, domain))
}

func (gnark) Multiply(secret *Secret, point [SignatureSize]byte) ([SignatureSize]byte, bool) {
	valid := gnarkValid(&point)
	if valid == nil {
		return [SignatureSize]byte{}, false
	}
	return gnarkMultiply(secret, valid), true
}

func gnarkMultiply(secret *Secret, point *curve.G1Affine) [SignatureSize]byte {
	var base, p, q curve.G1Jac
	base.FromAffine(point)
	a, b := secret.shares()
	return new(curve.G1Affine).FromJacobian(p.ScalarMultiplication(&base, a).AddAssign(q.ScalarMultiplication(&base, b))).Bytes()
}

func gnarkHash(message, domain []byte) *curve.G1Affine {
	point, err := curve.HashToG1(message, domain)
	if err != nil {
		panic(err) // only for a domain of over 255 bytes
	}
	return &point
}

// gnarkDecode decodes a point without checking its subgroup.
func gnarkDecode(point any, data []byte) bool {
	return curve.NewDecoder(bytes.NewReader(data), curve.NoSubgroupChecks()).Decode(point) == nil
}

// gnarkSignature returns a point of the curve, or nil. Like blst, it refuses
// (0, ±2), the two points of order 3.
func gnarkSignature(signature *[SignatureSize]byte) *curve.G1Affine {
	var point curve.G1Affine
	if !gnarkDecode(&point, signature[:]) || point.X.IsZero() && !point.Y.IsZero() {
		return nil
	}
	return &point
}

// gnarkValid returns a point of the subgroup other than its identity, or nil.
func gnarkValid(signature *[SignatureSize]byte) *curve.G1Affine {
	if point := gnarkSignature(signature); point != nil && !point.IsInfinity() && point.IsInSubGroup() {
		return point
	}
	return nil
}

func (gnark) Add(signatures [][SignatureSize]byte) ([SignatureSize]byte, int) {
	var sum curve.G1Jac
	for i := range signatures {
		point := gnarkSignature(&signatures[i])
		if point == nil {
			return [SignatureSize]byte{}, i
		}
		sum.AddMixed(point)
	}
	return new(curve.G1Affine).FromJacobian(&sum).Bytes(), -1
}

func (gnark) Open(into *Key, compressed *[KeySize]byte) bool {
	point := into.gnark()
	return gnarkDecode(point, compressed[:]) && !point.IsInfinity() && point.IsInSubGroup()
}

func (gnark) Compress(k *Key) [KeySize]byte { return k.gnark().Bytes() }

func (gnark) Save(k *Key) [SavedSize]byte { return k.gnark().RawBytes() }

func (gnark) Load(into *Key, saved *[SavedSize]byte) bool {
	point := into.gnark()
	// gnark-crypto would also take all zeros for the identity, which has a flag.
	return saved[0]&compressedFlag == 0 && *saved != [SavedSize]byte{} && gnarkDecode(point, saved[:]) && point.IsOnCurve()
}

func (gnark) Sum(plus, minus []*Key) (sum Key) {
	var total curve.G2Jac
	for _, k := range minus {
		total.AddMixed(k.gnark())
	}
	total.Neg(&total)
	for _, k := range plus {
		total.AddMixed(k.gnark())
	}
	sum.gnark().FromJacobian(&total)
	return sum
}

// gnarkPairs reports whether the product of e(hashes[i], keys[i]) is
// e(signature, generator).
func gnarkPairs(hashes []curve.G1Affine, keys []curve.G2Affine, signature *curve.G1Affine) bool {
	_, _, _, generator := curve.Generators()
	ok, err := curve.PairingCheck(append(hashes, *new(curve.G1Affine).Neg(signature)), append(keys, generator))
	return ok && err == nil
}

func (gnark) Verify(key *Key, message, domain []byte, signature [SignatureSize]byte) error {
	switch point := gnarkValid(&signature); {
	case point == nil:
		return ErrNotInGroup
	case *key == Key{}:
		return ErrIdentity
	case !gnarkPairs([]curve.G1Affine{*gnarkHash(message, domain)}, []curve.G2Affine{*key.gnark()}, point):
		return ErrMismatch
	}
	return nil
}

func (gnark) VerifyAll(claims []Claim, domain []byte) bool {
	hashes, keys := make([]curve.G1Affine, len(claims)), make([]curve.G2Affine, len(claims))
	var sum curve.G1Jac
	for i, c := range claims {
		point := gnarkValid(&c.Signature)
		if point == nil {
			return false
		}
		weight := new(big.Int).SetBytes(c.Weight[:])
		sum.AddMixed(point.ScalarMultiplication(point, weight))
		hashes[i].ScalarMultiplication(gnarkHash(c.Message, domain), weight)
		keys[i] = *c.Key.gnark()
	}
	return gnarkPairs(hashes, keys, new(curve.G1Affine).FromJacobian(&sum))
}
