package zone

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"flag"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

var p256Keys = flag.Int("p256-keys", 20, "how many keys get signatures with chosen scalars")

// edgeScalar returns a number below the order: near its ends or a power of two, with extreme digits in the tables, or any.
func edgeScalar(r *rand.Rand) *big.Int {
	n, kind := new(big.Int), r.IntN(4)
	switch kind {
	case 0:
		n.SetInt64(r.Int64N(7) - 3)
	case 1:
		n.Add(n.Lsh(big.NewInt(r.Int64N(5)-2), r.UintN(257)), big.NewInt(r.Int64N(3)-1))
	default:
		for range digits {
			digit := []int64{1, 2, 1 << digitBits, r.Int64N(1 << digitBits)}[max(r.IntN(4), 3*(kind-2))]
			n.Add(n.Lsh(n, digitBits), big.NewInt(digit))
		}
	}
	return n.Mod(n, elliptic.P256().Params().N)
}

// chosenClaim makes a verifier work out u1·G + u2·key. It is true unless that is the point at infinity, or u2 is 0.
func chosenClaim(secret, u1, u2 *big.Int) claim {
	order := elliptic.P256().Params().N
	k, r := new(big.Int).Mul(u2, secret), big.NewInt(1)
	nonce, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), k.Mod(k.Add(k, u1), order).FillBytes(make([]byte, 32)))
	if err == nil {
		public, _ := nonce.PublicKey.Bytes()
		r.Mod(number(public[1:33]), order)
	}
	s := new(big.Int).Exp(u2, new(big.Int).Sub(order, big.NewInt(2)), order)
	s.Mod(s.Mul(s, r), order)
	digest := new(big.Int).Mul(u1, s)
	return claim{[32]byte(digest.Mod(digest, order).FillBytes(make([]byte, 32))), signatureOf(r, s)}
}

// spoil changes r or s to a value at which a check of its range or of a coordinate could slip.
func spoil(r *rand.Rand, c claim) claim {
	curve, signature := elliptic.P256().Params(), slices.Clone(c.signature)
	half := signature[32*r.IntN(2):][:32]
	n := new(big.Int).Set([]*big.Int{new(big.Int), curve.N, curve.P, number(half)}[r.IntN(4)])
	n.Add(n, []*big.Int{new(big.Int), big.NewInt(1), big.NewInt(-1), curve.N, new(big.Int).Lsh(big.NewInt(1), r.UintN(256))}[r.IntN(5)])
	n.Mod(n, new(big.Int).Lsh(big.NewInt(1), 256)).FillBytes(half)
	return claim{c.digest, signature}
}

func TestNoFalseSignatureWithChosenScalarsIsProved(t *testing.T) {
	order := elliptic.P256().Params().N
	var all, truths, proofs, portableProofs int
	for seed := range uint64(*p256Keys) {
		r, secret := rand.New(rand.NewPCG(seed, 256)), new(big.Int)
		for secret.Sign() == 0 {
			secret = edgeScalar(r)
		}
		private, key, _ := p256Claims(t, secret, 0)
		portable := portableKey(private)
		for size := range 35 {
			claims := make([]claim, size)
			for i := range claims {
				u1, u2 := edgeScalar(r), edgeScalar(r)
				if r.IntN(4) == 0 { // the halves of the sum are equal, opposite, or nearly so
					u1.Mod(u1.Add(u1.Mul(u1.Mul(u2, secret), big.NewInt(2*r.Int64N(2)-1)), big.NewInt(r.Int64N(2))), order)
				}
				claims[i] = chosenClaim(secret, u1, u2)
				if r.IntN(3) == 0 {
					claims[i] = spoil(r, claims[i])
				}
			}
			quickly, portably := key.prove(claims), portable.prove(claims)
			for i, c := range claims {
				isTrue := isTrueClaim(private, c)
				if !isTrue && (quickly[i] || portably[i]) {
					t.Fatalf("with the secret %x, the false claim %x is proved: %v, and by the portable code: %v", secret, c, quickly[i], portably[i])
				}
				all, truths, proofs, portableProofs = all+1, truths+oneIf(isTrue), proofs+oneIf(quickly[i]), portableProofs+oneIf(portably[i])
			}
		}
	}
	t.Logf("of %d claims %d are true, %d proved, and %d by the portable code", all, truths, proofs, portableProofs)
	if 3*min(proofs, portableProofs) < truths || 3*truths < all {
		t.Error("too few are true or proved to show anything")
	}
}
