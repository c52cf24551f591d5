package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
)

// behindNATs hides three quarters of the witnesses behind the worst kind of NAT. That lets in only what comes from an
// open witness to which its own has lately sent something. The open one takes a while to follow a new mapping.
func behindNATs(witnesses int) func(from, to int, now time.Duration) bool {
	const lasts, followed = 30 * time.Second, 300 * time.Millisecond
	type mapping struct{ made, used time.Duration }
	ranks, mappings := rand.New(rand.NewPCG(1, 1)).Perm(witnesses), map[[2]int]mapping{}
	hidden := func(i int) bool { return ranks[i] >= witnesses/4 }
	return func(from, to int, now time.Duration) bool {
		if hidden(to) {
			m, made := mappings[[2]int{to, from}]
			return made && now-m.made >= followed && now-m.used < lasts
		}
		if hidden(from) {
			m, made := mappings[[2]int{from, to}]
			if !made || now-m.used >= lasts {
				m.made = now
			}
			m.used = now
			mappings[[2]int{from, to}] = m
		}
		return true
	}
}

// onTwoVersionsOfIP gives half of the witnesses only IPv4, and the others only IPv6.
func onTwoVersionsOfIP(witnesses int) func(from, to int, now time.Duration) bool {
	ranks := rand.New(rand.NewPCG(1, 1)).Perm(witnesses)
	return func(from, to int, _ time.Duration) bool { return ranks[from]%2 == ranks[to]%2 }
}

// F3018.
func TestWitnessesWithFewPathsCarryThreeHundredChangesASecond(t *testing.T) {
	prereq.Long(t)
	for name, c := range map[string]struct {
		witnesses int
		paths     func(witnesses int) func(from, to int, now time.Duration) bool
	}{
		"behind NATs":           {400, behindNATs},       // too many for the leader to serve
		"on two versions of IP": {60, onTwoVersionsOfIP}, // one group
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := resized("../scenarios/load/busy-silent.json", c.witnesses)
			s.Faults, s.Duration = nil, 10
			r, _, err := Play(t.Context(), s, Options{passes: c.paths(c.witnesses)})
			if err != nil {
				t.Fatal(err)
			}
			if r.Failed() || r.Late > 0 || r.Covered < r.Due || r.Change.P50 > 3000 || r.Change.Max > 8000 {
				t.Errorf("%d of %d ticks covered, waits %+v, changes %+v, violations %v", r.Covered, r.Due, r.Publish, r.Change, r.Violations)
			}
		})
	}
}
