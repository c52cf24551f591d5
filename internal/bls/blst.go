//go:build cgo && !purego && (arm64 || (amd64 && (linux || freebsd)))

package bls

import (
	"slices"
	"sync"
	"unsafe"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	c "github.com/supranational/blst/bindings/go"

	"halden.example/halden/internal/bls/pairing"
)

// blst is the [Library] in C. It is built in on the two kinds of processor for
// which it has assembly.
type blst struct{}

func (blst) Name() string { return "blst" }

// The build fails here unless a Key has just the size of a point.
var _ [unsafe.Sizeof(Key{})]byte = [unsafe.Sizeof(c.P2Affine{})]byte{}

func (k *Key) blst() *c.P2Affine { return (*c.P2Affine)(unsafe.Pointer(k)) }

func (blst) PublicKey(secret *Secret) [KeySize]byte {
	return [KeySize]byte(new(c.P2Affine).From(new(c.SecretKey).Deserialize(secret[:])).Compress())
}

func (blst) Sign(secret *Secret, message, domain []byte) [SignatureSize]byte {
	return [SignatureSize]byte(new(c.P1Affine).Sign(new(c.SecretKey).Deserialize(secret[:]), message, domain).Compress())
}

// blstValid returns a point of the subgroup other than its identity, or nil.
func blstValid(signature [SignatureSize]byte) *c.P1Affine {
	if point := new(c.P1Affine).Uncompress(signature[:]); point != nil && point.SigValidate(true) {
		return point
	}
	return nil
}

func (blst) Multiply(secret *Secret, point [SignatureSize]byte) ([SignatureSize]byte, bool) {
	valid := blstValid(point)
	if valid == nil {
		return [SignatureSize]byte{}, false
	}
	var product c.P1
	product.FromAffine(valid)
	return [SignatureSize]byte(product.MultAssign(new(c.SecretKey).Deserialize(secret[:])).Compress()), true
}

func (blst) Add(signatures [][SignatureSize]byte) ([SignatureSize]byte, int) {
	points, terms := make([]c.P1Affine, len(signatures)), make([]*c.P1Affine, len(signatures))
	for i := range signatures {
		if terms[i] = points[i].Uncompress(signatures[i][:]); terms[i] == nil {
			return [SignatureSize]byte{}, i
		}
	}
	sum := new(c.P1)
	if len(terms) > 0 {
		sum = c.P1AffinesAdd(terms)
	}
	return [SignatureSize]byte(sum.Compress()), -1
}

func (blst) Open(into *Key, compressed *[KeySize]byte) bool {
	return into.blst().Uncompress(compressed[:]) != nil && into.blst().KeyValidate()
}

func (blst) Compress(k *Key) [KeySize]byte { return [KeySize]byte(k.blst().Compress()) }

func (blst) Save(k *Key) [SavedSize]byte { return [SavedSize]byte(k.blst().Serialize()) }

func (blst) Load(into *Key, saved *[SavedSize]byte) bool {
	return saved[0]&compressedFlag == 0 && into.blst().Deserialize(saved[:]) != nil
}

func (blst) Sum(plus, minus []*Key) (sum Key) {
	*sum.blst() = *blstSum(plus).SubAssign(blstSum(minus)).ToAffine()
	return sum
}

// blstSum adds all the keys at once, so that they share their field inversions.
func blstSum(keys []*Key) *c.P2 {
	if len(keys) == 0 {
		return new(c.P2)
	}
	terms := make([]*c.P2Affine, len(keys))
	for i, k := range keys {
		terms[i] = k.blst()
	}
	return c.P2AffinesAdd(terms)
}

// minusGenerator is not worked out at the start, when blst may be unable to run.
var minusGenerator = sync.OnceValue(func() *c.P2Affine { return new(c.P2).SubAssign(c.P2Generator()).ToAffine() })

// The binding's own Verify is as fast as this one, but starts goroutines, and so
// yields the processor to whoever else wants it.
func (blst) Verify(key *Key, message, domain []byte, signature [SignatureSize]byte) error {
	point := blstValid(signature)
	switch {
	case point == nil:
		return ErrNotInGroup
	case *key == Key{}:
		return ErrIdentity
	}
	if !blstPairs(c.HashToG1(message, domain).ToAffine(), key.blst(), point) {
		return ErrMismatch
	}
	return nil
}

// inLanes says that package pairing does that part of [blst.Verify], in under half the time.
var inLanes = pairing.Available()

// blstPairs reports whether e(hash, key) = e(signature, generator).
func blstPairs(hash *c.P1Affine, key *c.P2Affine, signature *c.P1Affine) bool {
	if inLanes {
		return pairing.Check([2]pairing.Pair{pairOf(hash, key), pairOf(signature, minusGenerator())})
	}
	product := c.PairingCtx(true, nil)
	c.PairingRawAggregate(product, key, hash)
	c.PairingRawAggregate(product, minusGenerator(), signature)
	c.PairingCommit(product)
	return c.PairingFinalVerify(product)
}

var _ [unsafe.Sizeof(curve.G1Affine{})]byte = [unsafe.Sizeof(c.P1Affine{})]byte{}

// pairOf copies nothing. Both libraries keep x and then y, each in six words of Montgomery's form.
func pairOf(p *c.P1Affine, q *c.P2Affine) pairing.Pair {
	return pairing.Pair{P: (*curve.G1Affine)(unsafe.Pointer(p)), Q: (*curve.G2Affine)(unsafe.Pointer(q))}
}

func (blst) VerifyAll(claims []Claim, domain []byte) bool {
	product := c.PairingCtx(true, domain)
	for _, claim := range claims {
		point := blstValid(claim.Signature)
		weight := new(c.Scalar).FromBEndian(slices.Concat(make([]byte, 16), claim.Weight[:]))
		if point == nil || weight == nil ||
			c.PairingMulNAggregatePkInG2(product, claim.Key.blst(), false, point, false, weight, 8*len(claim.Weight), claim.Message) != 0 {
			return false
		}
	}
	c.PairingCommit(product)
	return c.PairingFinalVerify(product)
}
