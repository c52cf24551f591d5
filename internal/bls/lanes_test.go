//go:build cgo && !purego && (arm64 || (amd64 && (linux || freebsd)))

package bls

import (
	"flag"
	"math/big"
	"math/rand/v2"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

var edgePairings = flag.Int("edge-pairings", 300, "how many odd keys and signatures are verified with and without lanes")

// edgeOf returns a number near 0, the modulus or a power of two, or any below the modulus.
func edgeOf(r *rand.Rand, modulus *big.Int) *big.Int {
	n := big.NewInt(r.Int64N(5) - 2)
	switch r.IntN(3) {
	case 0:
		n.Add(n, new(big.Int).Lsh(big.NewInt(1), r.UintN(384)))
	case 1:
		for range 7 {
			n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(r.Uint64()))
		}
	}
	return n.Mod(n, modulus)
}

// oddCase returns a key as it is saved, and a signature of the message that is true in about a third of the cases.
func oddCase(r *rand.Rand, message, domain []byte) (saved [SavedSize]byte, signature [SignatureSize]byte, isTrue bool) {
	secret := edgeOf(r, fr.Modulus())
	hash, _ := curve.HashToG1(message, domain)
	key, point := new(curve.G2Affine).ScalarMultiplicationBase(secret), new(curve.G1Affine).ScalarMultiplication(&hash, secret)
	right := point.Bytes()
	var u fp.Element
	u.SetBigInt(edgeOf(r, fp.Modulus()))
	kind := r.IntN(12)
	switch kind {
	case 0:
		point.Neg(point)
	case 1:
		point.Double(point)
	case 2:
		point.ScalarMultiplicationBase(edgeOf(r, fr.Modulus()))
	case 3: // (0, 2) has the order 3, and no pairing sees it
		point.Add(point, &curve.G1Affine{Y: fp.NewElement(2)})
	case 4: // on the curve, but outside the subgroup
		stray := curve.GeneratePointNotInG2(curve.E2{A0: u, A1: fp.One()})
		key.FromJacobian(stray.AddMixed(key))
	case 5: // off the curve
		key.Y.A0.Add(&key.Y.A0, new(fp.Element).SetOne())
	}
	saved, signature = key.RawBytes(), point.Bytes()
	switch kind {
	case 6:
		signature[r.IntN(SignatureSize)] ^= 1 << r.IntN(8)
	case 7: // x + p, which may run into the flags
		x := new(big.Int).SetBytes(signature[:])
		x.Add(x, fp.Modulus()).FillBytes(signature[:])
	}
	return saved, signature, signature == right && secret.Sign() != 0 && kind != 4 && kind != 5
}

func TestLanesAndBlstAgreeOnOddKeysAndSignatures(t *testing.T) {
	if !inLanes {
		t.Skip("this processor lacks AVX-512 IFMA")
	}
	defer func() { inLanes = true }()
	r, domain, verdicts := rand.New(rand.NewPCG(3, 81)), []byte("domain"), map[error]int{}
	for range *edgePairings {
		message := edgeOf(r, fp.Modulus()).Bytes()
		saved, signature, isTrue := oddCase(r, message, domain)
		var key Key
		if !(blst{}).Load(&key, &saved) {
			continue
		}
		inLanes = false
		want := blst{}.Verify(&key, message, domain, signature)
		inLanes = true
		got := blst{}.Verify(&key, message, domain, signature)
		if got != want || (got == nil) != isTrue {
			t.Fatalf("the key %x and the signature %x of %x give %v, and %v without lanes; true is %v", saved, signature, message, got, want, isTrue)
		}
		verdicts[got]++
	}
	t.Log(verdicts)
	if verdicts[nil] == 0 || verdicts[ErrMismatch] == 0 || verdicts[ErrNotInGroup] == 0 {
		t.Error("a verdict never came")
	}
}
