package zone

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256r1/fp"
)

// The library's product and difference are for any modulus, and end in a branch that the processor guesses wrong half the time.
// These take and give the same numbers: x·2^256 modulo p, below p. Everything here is public.

// The words of p = 2^256 - 2^224 + 2^192 + 2^96 - 1, from the lowest up. The third is 0.
const p0, p1, p3 = 1<<64 - 1, 1<<32 - 1, 1<<64 - 1<<32 + 1

// fieldSub sets z to x-y.
func fieldSub(z, x, y *fp.Element) {
	d0, borrow := bits.Sub64(x[0], y[0], 0)
	d1, borrow := bits.Sub64(x[1], y[1], borrow)
	d2, borrow := bits.Sub64(x[2], y[2], borrow)
	d3, borrow := bits.Sub64(x[3], y[3], borrow)
	mask := -borrow
	m1, m3 := mask&p1, mask&p3
	d0, carry := bits.Add64(d0, mask, 0)
	d1, carry = bits.Add64(d1, m1, carry)
	d2, carry = bits.Add64(d2, 0, carry)
	d3, _ = bits.Add64(d3, m3, carry)
	z[0], z[1], z[2], z[3] = d0, d1, d2, d3
}

// plainFieldMul sets z to x·y, by Montgomery's method.
func plainFieldMul(z, x, y *fp.Element) {
	var t0, t1, t2, t3, t4 uint64 // the sum so far, which is below 2p
	for _, word := range x {
		h0, l0 := bits.Mul64(word, y[0])
		h1, l1 := bits.Mul64(word, y[1])
		h2, l2 := bits.Mul64(word, y[2])
		h3, l3 := bits.Mul64(word, y[3])
		l1, carry := bits.Add64(l1, h0, 0)
		l2, carry = bits.Add64(l2, h1, carry)
		l3, carry = bits.Add64(l3, h2, carry)
		h3, _ = bits.Add64(h3, 0, carry)
		l0, carry = bits.Add64(l0, t0, 0)
		l1, carry = bits.Add64(l1, t1, carry)
		l2, carry = bits.Add64(l2, t2, carry)
		l3, carry = bits.Add64(l3, t3, carry)
		h3, _ = bits.Add64(h3, t4, carry) // (2^64+1)·p is below 2^320

		// To add l0·p clears the lowest word, which is then dropped.
		high, low := bits.Mul64(l0, p3)
		up, down := l0<<32, l0>>32
		t0, carry = bits.Add64(l1, up, 0)
		t1, carry = bits.Add64(l2, down, carry)
		t2, carry = bits.Add64(l3, low, carry)
		t3, t4 = bits.Add64(h3, high, carry)
	}
	d0, borrow := bits.Sub64(t0, p0, 0)
	d1, borrow := bits.Sub64(t1, p1, borrow)
	d2, borrow := bits.Sub64(t2, 0, borrow)
	d3, borrow := bits.Sub64(t3, p3, borrow)
	keep, _ := bits.Sub64(t4, 0, borrow) // all ones if the sum is below p, and otherwise 0
	z[0], z[1], z[2], z[3] = d0^(d0^t0)&keep, d1^(d1^t1)&keep, d2^(d2^t2)&keep, d3^(d3^t3)&keep
}
