package budget

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// A witness offers the longest message once a second for five minutes, among 500 liars.
func TestLiarsCannotKeepLongMessagesFromADetour(t *testing.T) {
	prereq.Long(t)
	const step, longest = 10 * time.Millisecond, longestTrain / fullPacket
	var liars [500]core.Peer
	for i := range liars {
		liars[i] = core.Peer(fmt.Sprint("liar", i))
	}
	// Each tactic says how many packets a liar sends at a step.
	for name, tactic := range map[string]func(d *Detours, liar, i int, now time.Time) int{
		"a steady flood": func(_ *Detours, liar, i int, _ time.Time) int { return when((i+liar)%5 == 0, 1) },
		"never too much": func(_ *Detours, liar, i int, _ time.Time) int { return when((i+liar)%110 == 0, 1) },
		"all at once":    func(_ *Detours, _, i int, _ time.Time) int { return when(i%700 == 0, longest) },
		"one by one":     func(_ *Detours, liar, i int, _ time.Time) int { return when((i+liar)%500 == 0, longest) },
		"whenever there is something to borrow": func(d *Detours, _, _ int, now time.Time) int {
			return when(d.spare.TokensAt(now) > longestTrain/2, longest)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, start, whole, bytes := NewDetours(rand.New(rand.NewPCG(1, 1))), time.Unix(1e9, 0), 0, 0
			send := func(from core.Peer, packets int, now time.Time) (passed int) {
				for passed < packets && d.Pass(from, fullPacket, now) {
					passed, bytes = passed+1, bytes+fullPacket
				}
				return passed
			}
			for i := range int(5 * time.Minute / step) {
				now := start.Add(time.Duration(i) * step)
				for j, liar := range liars {
					if !now.Before(d.trains[liar].owedUntil) || now.Sub(d.trains[liar].began) <= trainLasts {
						send(liar, tactic(d, j, i, now), now)
					}
				}
				if i >= 1000 && i%100 == 50 && send("honest", longest, now) == longest {
					whole++
				}
				if i%1000 == 999 { // beyond the ceiling, there is only what can be saved up
					if most := 10*wire.DetourCeiling + 501*(5000+fullPacket) + 5*int(wire.Detours.All); bytes > most {
						t.Errorf("%d bytes in 10 s", bytes)
					}
					bytes = 0
				}
			}
			if t.Log(whole, "passed whole"); whole < 2 {
				t.Fail()
			}
		})
	}
}

func when(now bool, packets int) int {
	if now {
		return packets
	}
	return 0
}

// Witnesses gossip, and so pass on evidence, from 650 to 900 ms into a second. The liars borrow only then.
func TestLiarsWhoTimeTheirLoansCannotCloseADetour(t *testing.T) {
	d, start, r, next, whole := NewDetours(rand.New(rand.NewPCG(1, 1))), time.Unix(1e9, 0), rand.New(rand.NewPCG(1, 2)), 0, 0
	send := func(from core.Peer, packets int, now time.Time) (passed int) {
		for passed < packets && d.Pass(from, fullPacket, now) {
			passed++
		}
		return passed
	}
	for second := range 3600 {
		turn := 650 + 10*r.IntN(25)
		for ms := 600; ms < 950; ms += 10 {
			now := start.Add(time.Duration(1000*second+ms) * time.Millisecond)
			for tries := 0; tries < 50 && d.spare.TokensAt(now) > 8*fullPacket; tries, next = tries+1, next+1 {
				send(core.Peer(fmt.Sprint("liar", next%500)), wire.MaxDetourPackets, now)
			}
			if ms == turn && second >= 60 && send("honest", 20, now) == 20 {
				whole++
			}
		}
	}
	if t.Log(whole, "passed whole"); whole < 4 {
		t.Error("too few messages of 25 KB have passed in an hour")
	}
}
