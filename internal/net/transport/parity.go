package transport

import "crypto/subtle"

// Parities are a Reed-Solomon code: any frames of a message will do, if they are as
// many as its shards. Each is a sum of all shards, times factors from a Cauchy matrix,
// in the field of 256 elements. The first has only ones, and so is their exclusive or.

// factor returns how often a shard is in a parity. The two must add up to under 255.
func factor(parity, shard int) byte {
	if parity == 0 {
		return 1
	}
	return times(byte(255^shard), inverse(byte((255-parity)^shard)))
}

// times multiplies modulo x⁸ + x⁴ + x³ + x + 1.
func times(a, b byte) (product byte) {
	for ; b != 0; a, b = a<<1^a>>7*0x1b, b>>1 {
		product ^= b & 1 * a
	}
	return product
}

// inverse returns a to the power of 254.
func inverse(a byte) byte {
	power := byte(1)
	for range 7 {
		a = times(a, a)
		power = times(power, a)
	}
	return power
}

// addTimes adds src, times f, to dst.
func addTimes(dst, src []byte, f byte) {
	if f == 1 {
		subtle.XORBytes(dst, dst, src)
		return
	}
	var products [256]byte
	for b := 1; b < len(products); b++ {
		half := products[b/2]
		products[b] = half<<1 ^ half>>7*0x1b ^ byte(b&1)*f
	}
	for i, b := range src {
		dst[i] ^= products[b]
	}
}

// rebuild fills in the missing shards, which must be zeros. It needs as many parities, and spoils them.
func (a *assembly) rebuild(data []byte) {
	size := a.shardSize()
	frame := func(i int) []byte { return data[i*size:][:size] }
	var missing []int
	for i := range a.shards {
		if !a.has.has(i) {
			missing = append(missing, i)
		}
	}
	// A parity less the shards that have come is an equation in those that have not.
	type equation struct{ factors, sum []byte }
	var equations []equation
	for parity := 0; len(equations) < len(missing); parity++ {
		if !a.has.has(a.shards + parity) {
			continue
		}
		e := equation{sum: frame(a.shards + parity)}
		for i := range a.shards {
			if f := factor(parity, i); a.has.has(i) {
				addTimes(e.sum, frame(i), f)
			} else {
				e.factors = append(e.factors, f)
			}
		}
		equations = append(equations, e)
	}
	// Every square part of a Cauchy matrix can be inverted, so no pivot is zero.
	for i, pivot := range equations {
		for j, e := range equations {
			if j != i {
				f := times(e.factors[i], inverse(pivot.factors[i]))
				addTimes(e.factors, pivot.factors, f)
				addTimes(e.sum, pivot.sum, f)
			}
		}
	}
	for i, e := range equations {
		addTimes(frame(missing[i]), e.sum, inverse(e.factors[i]))
	}
}
