//go:build !purego

package zone

import (
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256r1"
	"github.com/consensys/gnark-crypto/ecc/secp256r1/fp"
	"golang.org/x/sys/cpu"
)

var hasADX = cpu.X86.HasADX && cpu.X86.HasBMI2

// fieldMul is [plainFieldMul], and quicker if the processor [hasADX].
//
//go:noescape
func fieldMul(z, x, y *fp.Element)

// With AVX-512 IFMA, eight sums are made side by side. Everything here is public, so nothing needs to take constant time.

const (
	laneCount = 8
	limbBits  = 52
)

// limbs are a number below 2p, in digits of 52 bits from the lowest up.
type limbs [5]uint64

// lanes are eight such numbers, by limb and then by lane. A coordinate x is kept as x·2^260 modulo p.
type lanes [len(limbs{})][laneCount]uint64

// mulLanes makes z congruent to x·y/2^260. It is below p + x·y/2^260, and so below 1.25p.
//
//go:noescape
func mulLanes(z, x, y *lanes)

// subLanes makes z congruent to x-y. It is below 2^256 + 2^226, and so below 2p.
//
//go:noescape
func subLanes(z, x, y *lanes)

func limbsOf(words [4]uint64) limbs {
	const mask = 1<<limbBits - 1
	return limbs{words[0] & mask, (words[0]>>52 | words[1]<<12) & mask, (words[1]>>40 | words[2]<<24) & mask, (words[2]>>28 | words[3]<<36) & mask, words[3] >> 16}
}

// coordinate returns x as [lanes] keep it. The library keeps x·2^256.
func coordinate(x fp.Element) limbs {
	for range 4 {
		x.Double(&x)
	}
	return limbsOf(x)
}

func (z *lanes) set(lane int, x *limbs) {
	z[0][lane], z[1][lane], z[2][lane], z[3][lane], z[4][lane] = x[0], x[1], x[2], x[3], x[4]
}

func (z *lanes) get(lane int) limbs {
	return limbs{z[0][lane], z[1][lane], z[2][lane], z[3][lane], z[4][lane]}
}

func inAllLanes(x limbs) (z lanes) {
	for lane := range laneCount {
		z.set(lane, &x)
	}
	return z
}

var (
	modulus       = limbsOf([4]uint64{p0, p1, 0, p3})
	coordinateOne = inAllLanes(coordinate(fp.One()))
	plainOne      = inAllLanes(limbs{1})
)

func (x limbs) isZero() bool { return x == limbs{} || x == modulus }

// A laneSum is eight points, each (x/zz, y/zzz) with zz³ = zzz².
type laneSum struct{ x, y, zz, zzz lanes }

// add adds the points (x, y). Where one has the x coordinate of its sum, zz becomes zero and stays so.
func (s *laneSum) add(x, y *lanes) {
	var run, rise, run2, run3, q, t lanes
	mulLanes(&run, x, &s.zz)
	mulLanes(&rise, y, &s.zzz)
	subLanes(&run, &run, &s.x)
	subLanes(&rise, &rise, &s.y)
	mulLanes(&run2, &run, &run)
	mulLanes(&t, &rise, &rise)
	mulLanes(&run3, &run, &run2)
	mulLanes(&q, &s.x, &run2)
	subLanes(&t, &t, &run3)
	mulLanes(&s.zz, &s.zz, &run2)
	subLanes(&t, &t, &q)
	mulLanes(&s.zzz, &s.zzz, &run3)
	subLanes(&s.x, &t, &q)
	mulLanes(&s.y, &s.y, &run3)
	subLanes(&t, &q, &s.x)
	mulLanes(&t, &t, &rise)
	subLanes(&s.y, &t, &s.y)
}

type lanePoint struct{ x, y limbs }

// laneTerms are the next point of each lane, or nil for a lane that is idle.
type laneTerms [laneCount]*lanePoint

// prefetchLanes has the processor fetch the points, and does not wait for them.
//
//go:noescape
func prefetchLanes(t *laneTerms)

func (t *laneTerms) load(x, y *lanes) {
	for lane, p := range t {
		if p != nil {
			x.set(lane, &p.x)
			y.set(lane, &p.y)
		}
	}
}

// laneMultiples are [multiples] as coordinates. They take 2.1 MB.
type laneMultiples [digits][1 << digitBits]lanePoint

func laneMultiplesOf(p point) *laneMultiples {
	m := new(laneMultiples)
	for i, row := range multiplesOf(p) {
		for d, p := range row {
			m[i][d].x, m[i][d].y = coordinate(p.X), coordinate(p.Y)
		}
	}
	return m
}

var generatorLaneMultiples = sync.OnceValue(func() *laneMultiples {
	_, g := secp256r1.Generators()
	return laneMultiplesOf(g)
})

func quickestSolver(key point) solver {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA {
		return laneSolver(key)
	}
	return portableSolver(key)
}

func laneSolver(key point) solver {
	tables := [2]*laneMultiples{generatorLaneMultiples(), laneMultiplesOf(key)}
	return func(equations []equation, holds []bool) {
		var terms [2 * digits]laneTerms
		var x, y lanes
		for at := 0; at < len(equations); at += laneCount {
			some := equations[at:min(at+laneCount, len(equations))]
			var r lanes
			for lane := range some {
				e := &some[lane]
				for i := range terms {
					terms[i][lane] = &tables[i%2][i/2][e.digits[i%2][i/2]]
				}
				r.set(lane, new(limbsOf(e.r)))
			}
			sum := laneSum{zz: coordinateOne, zzz: coordinateOne}
			terms[0].load(&sum.x, &sum.y)
			for i := 1; i < len(terms); i++ {
				prefetchLanes(&terms[min(i+2, len(terms)-1)])
				terms[i].load(&x, &y)
				sum.add(&x, &y)
			}
			var gap lanes // x - r·zz
			mulLanes(&gap, &sum.x, &plainOne)
			mulLanes(&r, &r, &sum.zz)
			subLanes(&gap, &gap, &r)
			for lane := range some {
				holds[at+lane] = holds[at+lane] && gap.get(lane).isZero() && !sum.zz.get(lane).isZero()
			}
		}
	}
}
