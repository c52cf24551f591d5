package zone

import (
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256r1/fp"
)

// Most words are ones at which a carry begins or ends.
func TestTheFieldIsTheLibrarys(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 56))
	draw := func() (x fp.Element) {
		for {
			for i := range x {
				x[i] = pick(r, 0, 1, p0, p0-1, p1, p1+1, p3, p3-1, 1<<63, r.Uint64(), r.Uint64())
			}
			if isBelowP := x[3] < p3 || x[3] == p3 && x[2] == 0 && (x[1] < p1 || x[1] == p1 && x[0] < p0); isBelowP {
				return x
			}
		}
	}
	for range 500_000 {
		x, y := draw(), draw()
		product, plain, difference := x, y, y
		fieldMul(&product, &product, &y)
		plainFieldMul(&plain, &x, &plain)
		fieldSub(&difference, &x, &difference)
		if product != *new(fp.Element).Mul(&x, &y) || plain != product || difference != *new(fp.Element).Sub(&x, &y) {
			t.Fatalf("%x and %x make the products %x and %x, and the difference %x", x[:], y[:], product[:], plain[:], difference[:])
		}
	}
}
