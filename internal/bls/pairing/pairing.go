// Package pairing checks a product of BLS12-381 pairings with AVX-512 IFMA, which multiplies eight numbers at once.
// That check is the largest part of what a witness computes (journal/a-pairing-in-eight-lanes.md).
//
// It sees only public points, which a library has decoded and checked. Only the two long loops are here: Miller's, and
// the powers in the final exponentiation. gnark-crypto does the steps between them.
//
//	pairing.go  the two loops; begin here
//	lines.go    the steps on the twisted curve
//	row.go      eight numbers of the quadratic extension, and the two operations on them
package pairing

import curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

// seed is the size of the curve's parameter x, which is negative.
const seed uint64 = 0xd201000000010000

// A Pair is a point of each subgroup. Neither may be the identity.
type Pair struct {
	P *curve.G1Affine
	Q *curve.G2Affine
}

// Check reports whether the product of the two pairings is one. It needs [Available].
func Check(pairs [2]Pair) bool {
	result := finalPower(millerLoop(pairs))
	return result.IsOne()
}

// A row holds a number of the twelfth extension as its coefficients of 1, w, ... w⁵, where w⁶ = ξ.
func coefficients(x *curve.GT) [6]*curve.E2 {
	return [6]*curve.E2{&x.C0.B0, &x.C1.B0, &x.C0.B1, &x.C1.B1, &x.C0.B2, &x.C1.B2}
}

func (z *row) setGT(x *curve.GT) {
	for lane, c := range coefficients(x) {
		z.set(lane, c)
	}
}

func (z *row) getGT() *curve.GT {
	x := new(curve.GT)
	for lane, c := range coefficients(x) {
		*c = z.get(lane)
	}
	return x
}

// timesPower multiplies the right by that power of w, and by one lane of the left.
func timesPower(lane, power uint64) (p product) {
	for k := range uint64(6) {
		p.left[k] = lane
		if k >= power {
			p.right[k] = k - power
		} else {
			p.right[k] = k + 6 - power + xi
		}
	}
	return p
}

var (
	wholeProduct = []product{timesPower(0, 0), timesPower(1, 1), timesPower(2, 2), timesPower(3, 3), timesPower(4, 4), timesPower(5, 5)}
	lineProduct  = []product{timesPower(lineOne, 0), timesPower(lineW2, 2), timesPower(lineW3, 3)}
)

// millerLoop returns the product of the Miller functions, up to a conjugation and factors that [finalPower] removes.
func millerLoop(pairs [2]Pair) *curve.GT {
	var walks [len(pairs)]walk
	for i, pair := range pairs {
		walks[i].begin(pair)
	}
	var f row
	f.setGT(new(curve.GT).SetOne())
	for bit := 62; bit >= 0; bit-- {
		f.multiplyXi(&f, &f, wholeProduct)
		for i := range walks {
			w := &walks[i]
			w.double()
			f.multiplyXi(&w.state, &f, lineProduct)
			if seed>>bit&1 == 1 {
				w.add()
				f.multiplyXi(&w.state, &f, lineProduct)
			}
		}
	}
	return f.getGT()
}

// finalPower raises f to 3(p¹² − 1)/r. After the easy part that is (x − 1)²(x + p)(x² + p² − 1) + 3, as in eprint.iacr.org/2020/875.
func finalPower(f *curve.GT) *curve.GT {
	var m, a, b, t curve.GT
	m.Mul(m.Conjugate(f), t.Inverse(f))
	m.Mul(&m, t.FrobeniusSquare(&m)) // from here on, a conjugate is an inverse

	a.Mul(powerOfX(&m), t.Conjugate(&m))
	a.Mul(powerOfX(&a), t.Conjugate(&a))
	b.Mul(powerOfX(&a), t.Frobenius(&a))
	a.Mul(powerOfX(powerOfX(&b)), t.FrobeniusSquare(&b))
	a.Mul(&a, t.Conjugate(&b))
	a.Mul(&a, t.CyclotomicSquare(&m))
	return a.Mul(&a, &m)
}

// Granger and Scott's squaring in the cyclotomic subgroup (eprint.iacr.org/2009/565) is three times these products, and twice the number itself with changing signs.
var (
	squareProducts = []product{
		{lanes{0, 2, 1, 0, 2, 1}, lanes{0, 5 + xi, 1, 3, 2, 4}},
		{lanes{3, 5, 4, 3, 5, 4}, lanes{3 + xi, 2 + xi, 4 + xi, 0, 5 + xi, 1}},
	}
	squareTerms = []term{{inPlace, factors{3, 3, 3, 3, 3, 3}}, {inPlace, factors{-2, 2, -2, 2, -2, 2}}}
)

// powerOfX takes a member of the cyclotomic subgroup.
func powerOfX(g *curve.GT) *curve.GT {
	var base, products row
	base.setGT(g)
	power := base
	for bit := 62; bit >= 0; bit-- {
		products.multiplyXi(&power, &power, squareProducts)
		power.combine(squareTerms, &products, &power)
		if seed>>bit&1 == 1 {
			power.multiplyXi(&base, &power, wholeProduct)
		}
	}
	result := power.getGT()
	return result.Conjugate(result)
}
