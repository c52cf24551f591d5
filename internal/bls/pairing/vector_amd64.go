//go:build !purego

package pairing

import "golang.org/x/sys/cpu"

// Available reports whether this processor can run [Check].
func Available() bool { return cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ }

// dot sets each lane of dst to the sum, over one or more products, of a0·b0 + a1·b1.
//
//go:noescape
func dot(dst, a0 *vector, b0 *[2]vector, a1 *vector, b1 *[2]vector, products []product)

// sum sets dst to the sum of one or more terms, each of its own source. In a lane, the factors' sizes may add up to 200.
//
//go:noescape
func sum(dst *vector, sources *[maxTerms]*vector, terms []term)
