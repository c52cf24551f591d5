package cosign

import (
	"iter"
	"math/bits"
)

// A Set holds indexes of witnesses: i is a member if bit i%8 of byte i/8 is set.
type Set []byte

// NewSet returns an empty set with room for n witnesses.
func NewSet(n int) Set { return make(Set, (n+7)/8) }

// Has reports whether i, which may be any number, is a member.
func (s Set) Has(i int) bool { return i >= 0 && i/8 < len(s) && s[i/8]&(1<<(i%8)) != 0 }

// Add makes i a member.
func (s Set) Add(i int) { s[i/8] |= 1 << (i % 8) }

// Remove takes i out.
func (s Set) Remove(i int) { s[i/8] &^= 1 << (i % 8) }

// Count returns the number of members.
func (s Set) Count() int {
	n := 0
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

// All yields the members, lowest first.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, b := range s {
			for ; b != 0; b &= b - 1 {
				if !yield(8*i + bits.TrailingZeros8(b)) {
					return
				}
			}
		}
	}
}

// Fits reports whether s has the length of NewSet(n), and no member from n up.
func (s Set) Fits(n int) bool {
	return len(s) == (n+7)/8 && (n%8 == 0 || s[len(s)-1]>>(n%8) == 0)
}

// Complement returns those of n witnesses that are not in s.
func (s Set) Complement(n int) Set {
	others := NewSet(n)
	copy(others, s)
	for i := range others {
		others[i] = ^others[i]
	}
	if n%8 != 0 {
		others[n/8] &= 1<<(n%8) - 1
	}
	return others
}

// distance counts those that are in only one of two sets of equal length.
func (s Set) distance(t Set) int {
	n := 0
	for i := range s {
		n += bits.OnesCount8(s[i] ^ t[i])
	}
	return n
}
