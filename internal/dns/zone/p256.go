package zone

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256r1"
	"github.com/consensys/gnark-crypto/ecc/secp256r1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256r1/fr"
)

// A whole zone is millions of ECDSA signatures by one key. With a table of that key's multiples, each is a sum of 52
// points and no doubling, and many such sums share their inversions. Each signature is still checked exactly and alone.
// This only ever says that one is true: any other goes to crypto/ecdsa. See journal/many-signatures-by-one-key.md.

const (
	digitBits = 10
	digits    = (fr.Bits + digitBits - 1) / digitBits
)

type point = secp256r1.G1Affine

// multiples of a point P have (d+1)·2^(i·digitBits)·P at [i][d]. None is the point at infinity. They take 1.7 MB.
type multiples [digits][]point

func multiplesOf(p point) *multiples {
	m, row := new(multiples), make([]secp256r1.G1Jac, 1<<digitBits)
	for i := range m {
		row[0].FromAffine(&p)
		for d := 1; d < len(row); d++ {
			row[d].Set(&row[d-1]).AddMixed(&p)
		}
		m[i] = secp256r1.BatchJacobianToAffineG1(row)
		p = m[i][len(row)-1]
	}
	return m
}

var generatorMultiples = sync.OnceValue(func() *multiples {
	_, g := secp256r1.Generators()
	return multiplesOf(g)
})

// ones is the number whose digits are all 1, which is what the table adds to a scalar.
var ones = sync.OnceValue(func() (sum fr.Element) {
	base, one := fr.NewElement(1<<digitBits), fr.One()
	for range digits {
		sum.Mul(&sum, &base).Add(&sum, &one)
	}
	return sum
})

// digitsOf returns for each row of a point's [multiples] the one that belongs to u times the point.
func digitsOf(u *fr.Element) (d [digits]uint16) {
	offset := ones()
	words := offset.Sub(u, &offset).Bits()
	for i := range d {
		word, shift := i*digitBits/64, i*digitBits%64
		bits := words[word] >> shift
		if word+1 < len(words) {
			bits |= words[word+1] << (64 - shift)
		}
		d[i] = uint16(bits % (1 << digitBits))
	}
	return d
}

const claimSize = 2 * fr.Bytes

// A claim is a signature of claimSize bytes, and the SHA-256 of what it is said to sign.
type claim struct {
	digest    [fr.Bytes]byte
	signature []byte
}

// A p256Key checks many claims at a time, on any goroutine.
type p256Key struct{ solver func() solver }

// An equation says that some multiples of the generator and of a key add up to a point whose x coordinate is r.
type equation struct {
	digits [2][digits]uint16 // of the generator, and of the key
	r      [4]uint64         // from the lowest word up
}

// A solver belongs to one key. It clears the flag of each equation that is false, and of a rare few that are true.
type solver func(equations []equation, holds []bool)

// newP256Key returns nil unless public is a point of the curve, in the form of RFC 6605.
func newP256Key(public []byte) *p256Key {
	if _, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), append([]byte{4}, public...)); err != nil {
		return nil
	}
	var p point
	p.X.SetBytes(public[:fp.Bytes])
	p.Y.SetBytes(public[fp.Bytes:])
	return &p256Key{sync.OnceValue(func() solver { return quickestSolver(p) })}
}

// prove reports for each claim that it is true, by FIPS 186-5, section 6.4.2, or that this is not known.
func (k *p256Key) prove(claims []claim) []bool {
	proved, r, s := make([]bool, len(claims)), make([]fr.Element, len(claims)), make([]fr.Element, len(claims))
	for i, c := range claims {
		proved[i] = r[i].SetBytesCanonical(c.signature[:fr.Bytes]) == nil && s[i].SetBytesCanonical(c.signature[fr.Bytes:]) == nil && !r[i].IsZero() && !s[i].IsZero()
	}
	equations := make([]equation, len(claims))
	for i, inverse := range fr.BatchInvert(s) {
		var u1, u2 fr.Element
		u1.SetBytes(claims[i].digest[:]).Mul(&u1, &inverse)
		u2.Mul(&r[i], &inverse)
		equations[i] = equation{[2][digits]uint16{digitsOf(&u1), digitsOf(&u2)}, r[i].Bits()}
	}
	k.solver()(equations, proved)
	return proved
}

var spareTerms = sync.Pool{New: func() any { return new([]point) }}

// sumsAtOnce share their inversions. The terms of more would not stay in the processor's cache.
const sumsAtOnce = 64

func portableSolver(key point) solver {
	tables := [2]*multiples{generatorMultiples(), multiplesOf(key)}
	return func(equations []equation, holds []bool) {
		spare := spareTerms.Get().(*[]point)
		defer spareTerms.Put(spare)
		for some := range slices.Chunk(equations, sumsAtOnce) {
			terms := (*spare)[:0]
			for _, e := range some {
				for half, table := range tables {
					for i, d := range e.digits[half] {
						terms = append(terms, table[i][d])
					}
				}
			}
			addUp(terms, 2*digits, holds[:len(some)])
			for i, e := range some {
				holds[i] = holds[i] && terms[i*2*digits].X.Bits() == e.r
			}
			*spare, holds = terms, holds[len(some):]
		}
	}
}

// A divisor is the difference of two x coordinates, and the product of those before it.
type divisor struct{ run, before fp.Element }

var spareDivisors = sync.Pool{New: func() any { return new([]divisor) }}

// addUp leaves the sum of each so many terms in the first of them. It adds only points with different x
// coordinates, so no sum is at infinity. Where two have the same, it clears that sum's flag.
func addUp(terms []point, each int, sound []bool) {
	spare := spareDivisors.Get().(*[]divisor)
	defer spareDivisors.Put(spare)
	*spare = slices.Grow((*spare)[:0], len(terms)/2)
	for left := each; left > 1; left -= left / 2 {
		pairs, apart := left/2, left-left/2
		divisors, product := (*spare)[:len(sound)*pairs], fp.One()
		for i := range sound {
			for j := range pairs {
				d := &divisors[i*pairs+j]
				fieldSub(&d.run, &terms[i*each+j+apart].X, &terms[i*each+j].X)
				if d.run.IsZero() {
					d.run, sound[i] = fp.One(), false
				}
				d.before = product
				fieldMul(&product, &product, &d.run)
			}
		}
		product.Inverse(&product) // from here on, of the runs that are left
		for i := len(sound) - 1; i >= 0; i-- {
			for j := pairs - 1; j >= 0; j-- {
				d := &divisors[i*pairs+j]
				fieldMul(&d.before, &d.before, &product)
				fieldMul(&product, &product, &d.run)
				addPoint(&terms[i*each+j], &terms[i*each+j+apart], &d.before)
			}
		}
	}
}

// addPoint adds q to p, given the inverse of the difference of their x coordinates.
func addPoint(p, q *point, inverse *fp.Element) {
	var slope, x, y fp.Element
	fieldSub(&slope, &q.Y, &p.Y)
	fieldMul(&slope, &slope, inverse)
	fieldMul(&x, &slope, &slope)
	fieldSub(&x, &x, &p.X)
	fieldSub(&x, &x, &q.X)
	fieldSub(&y, &p.X, &x)
	fieldMul(&y, &y, &slope)
	fieldSub(&p.Y, &y, &p.Y)
	p.X = x
}
