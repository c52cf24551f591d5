// Package share says which witnesses keep which old statements, once their disks cannot hold them all.
//
// The log is cut into stripes, which are dealt into classes. Each class ranks the witnesses by a hash of their
// names, and the first [Copies] of them keep it (rendezvous hashing). So the shares follow from the roster
// alone, and a witness that joins or leaves displaces at most one holder of each class.
//
// Witnesses of different releases must agree on all of this: none of it may change.
package share

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"halden.example/halden/cosign"
)

// Classes is enough for shares to be even: among 2,000 witnesses, the largest is about twice the average.
const Classes = 256

// A stripe is 1/64 to 1/128 of the log before it, so that a short log is shared out too, within these powers of two.
// The longest is 18 hours at a statement a second, and fills one file of a ledger's index.
const (
	shortestStripeBits = 7
	longestStripeBits  = 16
	stripesToLogBits   = 7
)

// oneIn is the part of a large roster that keeps each statement.
const oneIn = 20

// Copies returns how many witnesses of a roster keep each statement: one in twenty, and at least three.
func Copies(witnesses int) int { return min(witnesses, max(3, (witnesses+oneIn-1)/oneIn)) }

// A Stripe is the statements from First to Last. It is a complete subtree of the log. So the
// hashes of the statements that end stripes are all that its holder needs of the others, to serve it.
type Stripe struct{ First, Last uint64 }

// StripeOf returns the stripe of statement n, which must not be 0.
func StripeOf(n uint64) Stripe {
	length := uint64(1) << min(max(bits.Len64(n-1)-stripesToLogBits, shortestStripeBits), longestStripeBits)
	before := (n - 1) / length * length
	return Stripe{before + 1, before + length}
}

// Stripes returns the stripes that have a statement from first up to, but not including, end.
func Stripes(first, end uint64) iter.Seq[Stripe] {
	return func(yield func(Stripe) bool) {
		for n := max(first, 1); n < end; n = StripeOf(n).Last + 1 {
			if !yield(StripeOf(n)) {
				return
			}
		}
	}
}

// class deals the stripes of one length in turn.
func (s Stripe) class() int {
	length := s.Last - s.First + 1
	return int((s.Last/length + 64*uint64(bits.Len64(length))) % Classes)
}

// A Share says of each class whether a witness keeps it.
type Share [Classes]bool

// Holds reports whether statement n is in the share.
func (s *Share) Holds(n uint64) bool { return n > 0 && s[StripeOf(n).class()] }

// A Table has, for each class, the score of the last witness of a roster that keeps it. Lower scores rank first.
type Table [Classes]uint64

// NewTable takes some 30 ms for 2,000 witnesses.
func NewTable(roster *cosign.Roster) *Table {
	seeds := make([]uint64, len(roster.Witnesses))
	for i, w := range roster.Witnesses {
		seeds[i] = seedOf(w.Name)
	}
	table := new(Table)
	scores := make([]uint64, len(seeds))
	for class := range table {
		for i, seed := range seeds {
			scores[i] = score(seed, class)
		}
		slices.Sort(scores)
		table[class] = scores[Copies(len(seeds))-1]
	}
	return table
}

// Of returns the share of a witness. One that is not in the roster gets what it would if it were added.
func (t *Table) Of(witness string) *Share {
	share, seed := new(Share), seedOf(witness)
	for class, last := range t {
		share[class] = score(seed, class) <= last
	}
	return share
}

// KeptBy returns what a witness keeps: its share, and every class for which its score is in the lowest twentieth. That part
// follows from its own name alone. So nobody can take it away by choosing names, or by being listed and keeping nothing.
func (t *Table) KeptBy(witness string) *Share {
	share, seed := t.Of(witness), seedOf(witness)
	for class := range share {
		share[class] = share[class] || score(seed, class) <= math.MaxUint64/oneIn
	}
	return share
}

func seedOf(witness string) uint64 {
	hash := sha256.Sum256([]byte("halden share\n" + witness))
	return binary.BigEndian.Uint64(hash[:])
}

// score is the output of SplitMix64 with that seed, by class.
func score(seed uint64, class int) uint64 {
	x := seed + uint64(class+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
