package intake

import (
	"bytes"
	"hash/fnv"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A touch is the hash of an edited name, whose lowest bits say how it is edited. If two collide, a change waits that need not have.
type touch uint64

const (
	advanced touch = 1 // its serial is. Most changes do that to the apex
	atItsCut touch = 2 // it may gain or lose its NS or DNAME records, which hide the names below it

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
	above   []touch // sorted: [atItsCut] for each name above those
	signs   bool    // see [Queue.Signs]
	digests bool    // it adds a ZONEMD record, which covers every name
}

// SurveyOf reads a well-formed change, on any goroutine.
func SurveyOf(data []byte) *Survey {
	s := &Survey{digests: snapshot.Adds(data, dns.TypeZONEMD), signs: signs(data)}
	var last []byte
	snapshot.EditedTypes(data, func(name []byte, op snapshot.Op, rrtype uint16) {
		t := touchOf(name)
		if op == snapshot.Advance {
			t |= advanced
		} else if rrtype == 0 || rrtype == dns.TypeNS || rrtype == dns.TypeDNAME {
			t |= atItsCut
		}
		s.touches = append(s.touches, t)
		for up := name; len(up) > 1; {
			up = up[1+up[0]:]
			if isAbove(up, last) {
				break
			}
			s.above = append(s.above, touchOf(up)|atItsCut)
		}
		last = name
	})
	slices.Sort(s.touches)
	slices.Sort(s.above)
	s.touches, s.above = slices.Compact(s.touches), slices.Compact(s.above)
	return s
}

func signs(data []byte) bool {
	return snapshot.Adds(data, dns.TypeDNSKEY, dns.TypeRRSIG, dns.TypeZONEMD)
}

func isAbove(up, name []byte) bool {
	for len(name) > len(up) {
		name = name[1+name[0]:]
		if bytes.Equal(name, up) {
			return true
		}
	}
	return false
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

// A batch has millions of touches, so each of these functions goes through the shorter of two lists.

func (s *Survey) has(t touch) bool { return contains(s.touches, t) }

func contains(sorted []touch, t touch) bool {
	_, found := slices.BinarySearch(sorted, t)
	return found
}

// clashes reports whether the order of t and some other touches matters.
func (t touch) clashes(has func(touch) bool) bool {
	name := t &^ ways
	return has(name) || has(name|atItsCut) || t&ways != advanced && has(name|advanced)
}

func (s *Survey) meets(other *Survey) bool {
	if len(s.touches) > len(other.touches) {
		s, other = other, s
	}
	return slices.ContainsFunc(s.touches, func(t touch) bool { return t.clashes(other.has) })
}

func (s *Survey) isBelow(other *Survey) bool {
	a, b := s.above, other.touches
	if len(a) > len(b) {
		a, b = b, a
	}
	return slices.ContainsFunc(a, func(t touch) bool { return contains(b, t) })
}

func (p *passed) hasSmall(t touch) bool { return p.small[t] }

// holdsBack reports whether those edit a name of a change or, with above, may hide or uncover one.
func (p *passed) holdsBack(s *Survey, above bool) bool {
	if slices.ContainsFunc(p.batches, func(b *Survey) bool { return s.meets(b) || above && s.isBelow(b) }) {
		return true
	}
	if len(s.touches) <= len(p.small) {
		return slices.ContainsFunc(s.touches, func(t touch) bool { return t.clashes(p.hasSmall) }) || above && slices.ContainsFunc(s.above, p.hasSmall)
	}
	for t := range p.small {
		if t.clashes(s.has) || above && contains(s.above, t) {
			return true
		}
	}
	return false
}
