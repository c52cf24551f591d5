//go:build !purego

package zone

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256r1/fp"
	"golang.org/x/sys/cpu"
)

func (x limbs) number() *big.Int {
	n := new(big.Int)
	for _, limb := range slices.Backward(x[:]) {
		n.Add(n.Lsh(n, limbBits), new(big.Int).SetUint64(limb))
	}
	return n
}

func limbsOfNumber(n *big.Int) (x limbs) {
	for i := range x {
		x[i] = new(big.Int).And(new(big.Int).Rsh(n, uint(i*limbBits)), big.NewInt(1<<limbBits-1)).Uint64()
	}
	return x
}

// edgeNumbers are all below 2p: those next to 0, p, 2p and each power of two, and those whose limbs are all empty or full.
func edgeNumbers() (all []*big.Int) {
	p := fp.Modulus()
	twice := new(big.Int).Lsh(p, 1)
	near := []*big.Int{new(big.Int), p, twice}
	for _, bits := range []uint{44, 52, 96, 104, 156, 192, 208, 224, 255, 256} {
		power := new(big.Int).Lsh(big.NewInt(1), bits)
		near = append(near, power, new(big.Int).Add(p, power), new(big.Int).Sub(twice, power))
	}
	for full := range 1 << len(limbs{}) {
		var x limbs
		for i := range x {
			x[i] = uint64(full>>i&1) * (1<<limbBits - 1)
		}
		x[4] >>= 4
		near = append(near, x.number())
	}
	for _, n := range near {
		for _, step := range []int64{-1, 0, 1} {
			if n := new(big.Int).Add(n, big.NewInt(step)); n.Sign() >= 0 && n.Cmp(twice) < 0 {
				all = append(all, n)
			}
		}
	}
	return all
}

func TestAProductNeedsNoADX(t *testing.T) {
	defer func(has bool) { hasADX = has }(hasADX)
	hasADX = false
	TestTheFieldIsTheLibrarys(t)
}

func TestLanesComputeAsBigNumbersDo(t *testing.T) {
	if !cpu.X86.HasAVX512IFMA {
		t.Skip("the processor lacks AVX-512 IFMA, so this code is not used")
	}
	p := fp.Modulus()
	if modulus.number().Cmp(p) != 0 {
		t.Fatal("the modulus is wrong")
	}
	twice, unit := new(big.Int).Lsh(p, 1), new(big.Int).ModInverse(new(big.Int).Lsh(big.NewInt(1), 260), p)
	random, edges := rand.NewChaCha8([32]byte{1}), edgeNumbers()
	draw := func() *big.Int {
		var data [40]byte
		random.Read(data[:])
		return new(big.Int).Mod(number(data[:]), twice)
	}
	var pairs [][2]*big.Int
	for _, x := range edges {
		for _, y := range edges {
			pairs = append(pairs, [2]*big.Int{x, y}, [2]*big.Int{x, draw()}, [2]*big.Int{draw(), y}, [2]*big.Int{draw(), draw()})
		}
	}
	for some := range slices.Chunk(pairs, laneCount) {
		var x, y, product, difference lanes
		for lane, pair := range some {
			x.set(lane, new(limbsOfNumber(pair[0])))
			y.set(lane, new(limbsOfNumber(pair[1])))
		}
		mulLanes(&product, &x, &y)
		subLanes(&difference, &x, &y)
		for lane, pair := range some {
			check := func(name string, got limbs, want *big.Int) {
				if n := got.number(); got != limbsOfNumber(n) || n.Cmp(twice) >= 0 || want.Mod(want.Sub(want, n), p).Sign() != 0 {
					t.Fatalf("the %s of %x and %x is %x", name, pair[0], pair[1], got)
				}
			}
			check("product", product.get(lane), new(big.Int).Mul(new(big.Int).Mul(pair[0], pair[1]), unit))
			check("difference", difference.get(lane), new(big.Int).Sub(pair[0], pair[1]))
		}
	}
}
