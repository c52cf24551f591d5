package resolver

import (
	"cmp"
	"slices"
)

// serials is a set of serials in constant space. It never forgets one, but may
// come to include others that lie between two of its members.
type serials struct {
	Spans [16]span // the first Count, in increasing order and apart
	Count uint8
}

// A span is the serials from First to Last. It does not wrap.
type span struct{ First, Last uint32 }

func (s *serials) has(serial uint32) bool {
	return slices.ContainsFunc(s.Spans[:s.Count], func(in span) bool { return in.First <= serial && serial <= in.Last })
}

// add makes room, if it must, by closing the narrowest gap. Serials that keep rising
// therefore never find themselves in the set, even after a jump backwards or a wrap.
func (s *serials) add(serial uint32) {
	if s.has(serial) {
		return
	}
	spans := append(slices.Clone(s.Spans[:s.Count]), span{serial, serial})
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.First, b.First) })
	if len(spans) > len(s.Spans) {
		gap, narrowest := func(i int) uint32 { return spans[i+1].First - spans[i].Last }, 0
		for i := range len(spans) - 1 {
			if gap(i) < gap(narrowest) {
				narrowest = i
			}
		}
		spans = slices.Replace(spans, narrowest, narrowest+2, span{spans[narrowest].First, spans[narrowest+1].Last})
	}
	s.Count = uint8(copy(s.Spans[:], spans))
}
