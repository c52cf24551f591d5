package tree

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
)

func TestRemoteness(t *testing.T) {
	for _, c := range []struct {
		name     string
		expected int
		delayMS  func(i int) int // of the i'th sounding
		remote   bool
	}{
		{"all is well", 1500, func(i int) int { return i % 20 }, false},
		{"every path is long", 2000, func(i int) int { return 600 + i }, true},
		{"a quarter are long, and needed", 1500, func(i int) int { return i/24*600 + i }, true},
		{"a fifth are long, and can be spared", 2000, func(i int) int { return i/26*600 + i }, false},
		{"every path is a little longer", 1500, func(i int) int { return 150 + i }, false},
		{"a short queue", 1500, func(i int) int { return 12 * i }, false},
		{"a long queue", 1500, func(i int) int { return 60 * i }, false},
		{"a few are slow by chance", 1400, func(i int) int { return i / 28 * 600 }, false},
	} {
		r := &Root{roster: &cosign.Roster{Threshold: 1400}}
		for i := range soundingsEach {
			r.soundings = append(r.soundings, time.Duration(c.delayMS(i))*time.Millisecond)
		}
		if _, remote := r.remoteness(&round{expected: c.expected}); remote != c.remote {
			t.Errorf("%s: remote is %v", c.name, remote)
		}
	}
}
