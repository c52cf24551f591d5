package pairing

import (
	"math/big"
	"math/rand/v2"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

func needProcessor(t testing.TB) {
	if !Available() {
		t.Skip("this processor lacks AVX-512 IFMA, so the package is not used")
	}
}

// multiples returns the pair of those multiples of the generators.
func multiples(a, b *big.Int) Pair {
	return Pair{new(curve.G1Affine).ScalarMultiplicationBase(a), new(curve.G2Affine).ScalarMultiplicationBase(b)}
}

func random(r *rand.ChaCha8, bytes int) *big.Int {
	data := make([]byte, bytes)
	r.Read(data)
	data[bytes-1] |= 1
	return new(big.Int).SetBytes(data)
}

func TestThePairingIsThatOfTheLibrary(t *testing.T) {
	needProcessor(t)
	r := rand.NewChaCha8([32]byte{1})
	for i := range 200 {
		size := 1 + i%31
		a, b, c := random(r, size), random(r, size), random(r, size)
		pairs := [2]Pair{multiples(a, b), multiples(c, a)}
		want, err := curve.Pair([]curve.G1Affine{*pairs[0].P, *pairs[1].P}, []curve.G2Affine{*pairs[0].Q, *pairs[1].Q})
		got := finalPower(millerLoop(pairs))
		if err != nil || !got.Conjugate(got).Equal(&want) || Check(pairs) {
			t.Fatalf("the pairings of %v, %v and %v differ: %v", a, b, c, err)
		}
		pairs[1] = multiples(b.Neg(b), a)
		if !Check(pairs) {
			t.Fatalf("the pairings of %v and %v do not cancel", a, b)
		}
	}
}

// raw returns the integer in a lane, after checking the bounds of a [vector].
func raw(t *testing.T, v *vector, lane int) *big.Int {
	n := new(big.Int)
	for i := 7; i >= 0; i-- {
		if v[i][lane]>>limbBits != 0 {
			t.Fatalf("limb %d is %x", i, v[i][lane])
		}
		n.Lsh(n, limbBits).Add(n, new(big.Int).SetUint64(v[i][lane]))
	}
	if new(big.Int).Div(n, fp.Modulus()).Cmp(big.NewInt(3)) >= 0 {
		t.Fatalf("%x is over three times the prime", n)
	}
	return n
}

// extreme returns numbers at the edges of what a vector may hold: near multiples of the prime, or with limbs that are empty or full.
func extreme(r *rand.Rand) (v vector) {
	const full = 1<<limbBits - 1
	for lane := range 8 {
		n := new(big.Int).Mul(fp.Modulus(), big.NewInt(r.Int64N(4)))
		n.Abs(n.Sub(n, big.NewInt(r.Int64N(2)+int64(n.BitLen()/383))))
		near := r.IntN(2) == 0
		for i := range v {
			v[i][lane] = new(big.Int).Rsh(n, uint(i*limbBits)).Uint64() & full
			if !near {
				v[i][lane] = []uint64{0, full, r.Uint64N(full)}[r.IntN(3)]
			}
		}
		if !near {
			v[7][lane] %= 3 * (prime[5] >> 44)
		}
	}
	return v
}

func TestVectorsAtTheirBounds(t *testing.T) {
	needProcessor(t)
	r, p := rand.New(rand.NewPCG(1, 2)), fp.Modulus()
	for range 3000 {
		a, b := [2]vector{extreme(r), extreme(r)}, [2]vector{extreme(r), extreme(r)}
		terms := []term{plus, plus}
		for lane := range 8 {
			first := []int64{-200, 200, r.Int64N(401) - 200}[r.IntN(3)]
			terms[0].times[lane], terms[1].times[lane] = first, (200-max(first, -first))*(r.Int64N(3)-1)
		}
		var summed, multiplied vector
		sum(&summed, &[maxTerms]*vector{&a[0], &a[1]}, terms)
		dot(&multiplied, &a[0], &b, &a[1], &a, wholeProduct)
		for lane := range 8 {
			rest := raw(t, &summed, lane)
			for i, term := range terms {
				rest.Sub(rest, new(big.Int).Mul(raw(t, &a[i], lane), big.NewInt(term.times[lane])))
			}
			if rest.Mod(rest, p).Sign() != 0 {
				t.Fatalf("wrong sum in lane %d of %x times %v", lane, a, terms)
			}
			rest.Lsh(raw(t, &multiplied, lane), 8*limbBits)
			for _, product := range wholeProduct {
				left, right := int(product.left[lane]), int(product.right[lane])
				rest.Sub(rest, new(big.Int).Mul(raw(t, &a[0], left), raw(t, &b[right/xi], right%xi)))
				rest.Sub(rest, new(big.Int).Mul(raw(t, &a[1], left), raw(t, &a[right/xi], right%xi)))
			}
			if rest.Mod(rest, p).Sign() != 0 {
				t.Fatalf("wrong product in lane %d of %x and %x", lane, a, b)
			}
			x := a[0].get(lane)
			if rest.Lsh(x.BigInt(rest), 8*limbBits).Sub(rest, raw(t, &a[0], lane)).Mod(rest, p).Sign() != 0 {
				t.Fatalf("lane %d of %x is read as %v", lane, a[0], x)
			}
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	needProcessor(b)
	pairs := [2]Pair{multiples(big.NewInt(3), big.NewInt(5)), multiples(big.NewInt(-5), big.NewInt(3))}
	b.Run("lanes", func(b *testing.B) {
		for b.Loop() {
			Check(pairs)
		}
	})
	b.Run("gnark-crypto", func(b *testing.B) {
		for b.Loop() {
			curve.PairingCheck([]curve.G1Affine{*pairs[0].P, *pairs[1].P}, []curve.G2Affine{*pairs[0].Q, *pairs[1].Q})
		}
	})
}
