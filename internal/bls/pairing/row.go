package pairing

import (
	"math/big"
	"math/bits"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// A vector is eight numbers of the base field, by limb and then by lane. Each is in Montgomery's form
// for 2^416, in eight limbs of 52 bits, and is below three times the prime.
type vector [8][8]uint64

const limbBits = 52

// lanes says, for each lane of a result, from which lane of an operand it comes.
type lanes [8]uint64

// A product multiplies lanes of one row by lanes of another.
type product struct{ left, right lanes }

// xi, added to a lane on a product's right, multiplies it by ξ = 1 + u.
const xi = 8

// A term multiplies lanes of a row by small numbers.
type term struct {
	from  lanes
	times factors
}

type factors [8]int64

const maxTerms = 4

// A row is eight numbers re + im·u of the quadratic extension. The second of each pair of vectors is room for ξ times the row.
type row struct{ re, im [2]vector }

var (
	inPlace    = lanes{0, 1, 2, 3, 4, 5, 6, 7}
	plus       = term{inPlace, factors{1, 1, 1, 1, 1, 1, 1, 1}}
	minus      = term{inPlace, factors{-1, -1, -1, -1, -1, -1, -1, -1}}
	difference = []term{plus, minus}
	total      = []term{plus, plus}
)

// multiply sets z to the sum of products of a and b, none of which has [xi].
func (z *row) multiply(a, b *row, products []product) {
	var negated, re vector
	sum(&negated, &[maxTerms]*vector{&a.im[0]}, difference[1:])
	dot(&re, &a.re[0], &b.re, &negated, &b.im, products)
	dot(&z.im[0], &a.re[0], &b.im, &a.im[0], &b.re, products)
	z.re[0] = re
}

// multiplyXi is [row.multiply] for products that may have [xi].
func (z *row) multiplyXi(a, b *row, products []product) {
	parts := &[maxTerms]*vector{&b.re[0], &b.im[0]}
	sum(&b.re[1], parts, difference)
	sum(&b.im[1], parts, total)
	z.multiply(a, b, products)
}

// combine sets z to the sum of terms, each of its own source.
func (z *row) combine(terms []term, sources ...*row) {
	var re, im [maxTerms]*vector
	for i := range terms {
		re[i], im[i] = &sources[i].re[0], &sources[i].im[0]
	}
	sum(&z.re[0], &re, terms)
	sum(&z.im[0], &im, terms)
}

func (z *row) set(lane int, x *curve.E2) {
	z.re[0].set(lane, &x.A0)
	z.im[0].set(lane, &x.A1)
}

func (z *row) get(lane int) curve.E2 { return curve.E2{A0: z.re[0].get(lane), A1: z.im[0].get(lane)} }

// An [fp.Element] is in Montgomery's form for 2^384. These factors lead to that for 2^416, and back.
var (
	widen  = fp.NewElement(1 << 32)
	narrow = *new(fp.Element).Inverse(&widen)
	prime  = wordsOf(fp.Modulus())
)

func wordsOf(n *big.Int) (words fp.Element) {
	for i := range words {
		words[i] = new(big.Int).Rsh(n, uint(64*i)).Uint64()
	}
	return words
}

func (v *vector) set(lane int, x *fp.Element) {
	var words [7]uint64
	copy(words[:], new(fp.Element).Mul(x, &widen)[:])
	for i := range v {
		word, shift := i*limbBits/64, i*limbBits%64
		v[i][lane] = (words[word]>>shift | words[word+1]<<(64-shift)) & (1<<limbBits - 1)
	}
}

func (v *vector) get(lane int) fp.Element {
	var words [7]uint64
	for i := range v {
		word, shift := i*limbBits/64, i*limbBits%64
		words[word] |= v[i][lane] << shift
		words[word+1] |= v[i][lane] >> (64 - shift)
	}
	x := reduced(fp.Element(words[:6]))
	return *x.Mul(&x, &narrow)
}

// reduced takes the prime from x for as long as it can.
func reduced(x fp.Element) fp.Element {
	for {
		var less fp.Element
		var borrow uint64
		for i := range x {
			less[i], borrow = bits.Sub64(x[i], prime[i], borrow)
		}
		if borrow != 0 {
			return x
		}
		x = less
	}
}
