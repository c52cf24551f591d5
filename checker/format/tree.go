package format

import "math/bits"

// RootOf returns the root of the RFC 6962 tree that has these leaves' hashes.
func RootOf(leaves []Hash) Hash {
	var f Frontier
	for _, leaf := range leaves {
		f = f.Append(leaf)
	}
	return f.Root()
}

// Consistency returns RFC 6962's proof, joined, that a tree extends its first m leaves.
func Consistency(m int, leaves []Hash) []byte { return subproof(m, leaves, true) }

func subproof(m int, leaves []Hash, whole bool) []byte {
	if m == len(leaves) && whole {
		return nil
	} else if m == len(leaves) {
		root := RootOf(leaves)
		return root[:]
	}
	k := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	if m <= k {
		right := RootOf(leaves[k:])
		return append(subproof(m, leaves[:k], whole), right[:]...)
	}
	left := RootOf(leaves[:k])
	return append(subproof(m-k, leaves[k:], false), left[:]...)
}

// Extends checks a proof of [Consistency] between the trees of m and of n leaves.
func Extends(m, n uint64, older, newer Hash, proof []byte) bool {
	complete := true
	take := func() (h Hash) {
		if complete = complete && len(proof) >= len(h); complete {
			h, proof = Hash(proof[len(proof)-len(h):]), proof[:len(proof)-len(h)]
		}
		return h
	}
	var roots func(m, n uint64, whole bool) (Hash, Hash)
	roots = func(m, n uint64, whole bool) (Hash, Hash) {
		if m == n && whole {
			return older, older
		}
		h := take()
		if m == n {
			return h, h
		}
		k := uint64(1) << (bits.Len64(n-1) - 1)
		if m <= k {
			a, b := roots(m, k, whole)
			return a, join(b, h)
		}
		a, b := roots(m-k, n-k, false)
		return join(h, a), join(h, b)
	}
	if m == 0 || m > n {
		return false
	}
	a, b := roots(m, n, true)
	return complete && len(proof) == 0 && a == older && b == newer
}
