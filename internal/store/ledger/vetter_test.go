package ledger_test

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// A steppedClock moves on by perLook each time that it is read.
type steppedClock struct {
	core.Clock
	now     time.Time
	perLook time.Duration
}

func (c *steppedClock) Now() time.Time {
	c.now = c.now.Add(c.perLook)
	return c.now
}

func TestVettingIsQuickUnlessItsStepsWaitForAProcessor(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const steps = 30
	present, file := testnet.New(4, 3).Roster, testnet.Generation(2, steps*16, steps*12).Roster.Bytes()
	pauses := func(crowdedFrom int) (all []time.Duration) {
		var v ledger.Vetter
		clock := &steppedClock{perLook: time.Microsecond}
		for testnet.Must(v.Vet(present, file, 2*time.Second, clock)) == nil {
			next := v.Wake()
			all = append(all, next.Sub(clock.now).Round(10*time.Millisecond))
			clock.now = next
			if len(all) == crowdedFrom {
				clock.perLook *= 3
			}
		}
		return all
	}
	if idle := pauses(steps); idle[0] != 2*time.Second || idle[12] != 100*time.Millisecond || idle[steps-2] != 100*time.Millisecond {
		t.Errorf("with a processor of its own it pauses for %v", idle)
	}
	if crowded := pauses(15); crowded[18] != 2*time.Second || crowded[steps-2] != 2*time.Second {
		t.Errorf("on a machine that becomes crowded it pauses for %v", crowded)
	}
}

// BenchmarkHandover is what a statement waits for when all 2,000 keys are new.
func BenchmarkHandover(b *testing.B) {
	old, next := testnet.New(2000, 1400), testnet.Generation(2, 2000, 1400).Roster
	file, handover := next.Bytes(), old.Approve(next)
	for _, name := range []string{"unvetted", "vetted"} {
		b.Run(name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				present := testnet.Must(cosign.LoadRoster(old.Roster.Bytes(), old.Roster.Checked()))
				var v ledger.Vetter
				for clock := new(steppedClock); name == "vetted" && testnet.Must(v.Vet(present, file, time.Second, clock)) == nil; {
					clock.now = v.Wake()
				}
				b.StartTimer()
				testnet.Must(ledger.Genesis(present).Next(file, nil, handover))
				v.Wake() // it holds the outcome until here
			}
		})
	}
}
