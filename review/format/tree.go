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
