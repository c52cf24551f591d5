package intake

import (
	"hash/fnv"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A touch is the hash of an edited name, whose lowest bits say how it is edited. If two collide, a change waits that need not have.
type touch uint64

const (
	advanced touch = 1 // its serial is. Most changes do that to the apex
	atItsCut touch = 2 // it may gain or lose its NS records, which hide the names below it

	ways = advanced | atItsCut
)

func touchOf(name []byte) touch {
	h := fnv.New64a()
	h.Write(name)
	return touch(h.Sum64()) &^ ways
}

// A Survey is what a change touches.
type Survey struct {
	touches []touch // sorted
	digests bool    // it adds a ZONEMD record, which covers every name
}

// SurveyOf reads a well-formed change, on any goroutine.
func SurveyOf(data []byte) *Survey {
	s := &Survey{digests: snapshot.Adds(data, dns.TypeZONEMD)}
	snapshot.EditedTypes(data, func(name []byte, op snapshot.Op, rrtype uint16) {
		t := touchOf(name)
		if op == snapshot.Advance {
			t |= advanced
		} else if rrtype == 0 || rrtype == dns.TypeNS {
			t |= atItsCut
		}
		s.touches = append(s.touches, t)
	})
	slices.Sort(s.touches)
	s.touches = slices.Compact(s.touches)
	return s
}

// SurveysOf returns that of each change in some well-formed lists, by ID.
func SurveysOf(lists [][]byte) map[[16]byte]*Survey {
	all := map[[16]byte]*Survey{}
	for _, list := range lists {
		changes, _ := snapshot.SplitChanges(list)
		for _, data := range changes {
			all[[16]byte(data)] = SurveyOf(data)
		}
	}
	return all
}

// Meets reports whether the order of c and another change matters to some name. If c is a batch, it must have its survey.
func (c *Change) Meets(other *Survey) bool {
	own := Queue{}.survey(c)
	if len(own.touches) > len(other.touches) {
		own, other = other, own
	}
	return (&passed{batches: []*Survey{other}}).meets(own)
}

func (q Queue) survey(c *Change) *Survey {
	if c.Survey == nil {
		c.Survey = SurveyOf(q.Data(c))
	}
	return c.Survey
}

// passed is what the changes touch that others would overtake.
type passed struct {
	small   map[touch]bool // of the small changes
	batches []*Survey      // are searched where they are
}

func (p *passed) add(s *Survey, batch bool) {
	if batch {
		p.batches = append(p.batches, s)
		return
	}
	if p.small == nil {
		p.small = map[touch]bool{}
	}
	for _, t := range s.touches {
		p.small[t] = true
	}
}

func (p *passed) has(t touch) bool {
	return p.small[t] || slices.ContainsFunc(p.batches, func(s *Survey) bool {
		_, found := slices.BinarySearch(s.touches, t)
		return found
	})
}

// meets reports whether the order of a change and those matters to some name.
func (p *passed) meets(s *Survey) bool {
	return slices.ContainsFunc(s.touches, func(t touch) bool {
		name := t &^ ways
		return p.has(name) || p.has(name|atItsCut) || t&ways != advanced && p.has(name|advanced)
	})
}

// cutsAbove reports whether they may hide or uncover a name that a change edits.
func (p *passed) cutsAbove(data []byte) (found bool) {
	snapshot.EditedNames(data, func(name []byte, _ snapshot.Op) {
		for len(name) > 1 && !found {
			name = name[1+name[0]:]
			found = p.has(touchOf(name) | atItsCut)
		}
	})
	return found
}
