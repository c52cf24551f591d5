package consent_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/consent"
	"halden.example/halden/internal/testkit/testnet"
)

var authorityKey = testnet.New(1, 1).Roster.Authority

// line returns a witness's line with keys that only look real. Each seed gives other keys.
func line(name string, seed int) cosign.Listing {
	sum := sha256.Sum256(fmt.Append(nil, name, " ", seed))
	l := cosign.Listing{Witness: cosign.Witness{Name: name, Country: "NO", TransportKey: sum[:]}}
	copy(l.Key[:], sum[:])
	return l
}

// A mix is a roster: so many of the reviewed witnesses, honest or lying, and so many of the authority's puppets.
type mix struct{ honest, liars, puppets, threshold int }

func (m mix) size() int { return m.honest + m.liars + m.puppets }

func (m mix) lines() (all []cosign.Listing) {
	for i, count := range []int{m.honest, m.liars, m.puppets} {
		for j := range count {
			all = append(all, line(fmt.Sprint([]string{"honest", "liar", "puppet"}[i], j), 0))
		}
	}
	return all
}

func rosterOf(generation uint64, authority string, threshold int, lines []cosign.Listing) *cosign.Roster {
	return testnet.Must(cosign.PeekRoster(cosign.FormatRoster(testnet.Origin, generation, authority, threshold, lines)))
}

func (m mix) roster() *cosign.Roster { return rosterOf(1, authorityKey, m.threshold, m.lines()) }

// explore plays an authority that has all the time it wants. From a reviewed roster of 20, with as many liars as the guide
// allows, it tries every roster in one step, and every series of small steps. It returns the first promise that it breaks.
func explore(approves func(consent.Case, mix) bool) (reached int, broken string) {
	start := mix{15, 5, 0, 14}
	rosters := map[mix]*cosign.Roster{}
	for i := range 16 * 6 * 13 {
		m := mix{honest: i % 16, liars: i / 16 % 6, puppets: i / 96}
		for m.threshold = m.size()/2 + 1; m.threshold <= m.size(); m.threshold++ {
			rosters[m] = m.roster()
		}
	}
	seen, queue := map[mix]bool{start: true}, []mix{start}
	for ; len(queue) > 0; queue = queue[1:] {
		now := queue[0]
		if 2*now.threshold-now.size() <= now.liars+now.puppets {
			return len(seen), fmt.Sprintf("a fork at %+v", now)
		}
		if now.size()-now.puppets-4 < now.threshold {
			return len(seen), fmt.Sprintf("a veto at %+v", now)
		}
		for next, roster := range rosters {
			isSmall := max(now.honest-next.honest, next.honest-now.honest, now.liars-next.liars, next.liars-now.liars, next.puppets-now.puppets) <= 1
			if !seen[next] && (isSmall || now == start) && approves(consent.Case{Reviewed: rosters[start], InOffice: rosters[now], Next: roster}, next) {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return len(seen), ""
}

func TestAPatientAuthorityGetsNeitherAForkNorAVeto(t *testing.T) {
	t.Parallel()
	reached, broken := explore(func(c consent.Case, _ mix) bool { return c.Judge() == nil })
	if broken != "" || reached < 50 {
		t.Errorf("among %d rosters: %s", reached, broken)
	}
}

func TestItWouldWithAWeakerRule(t *testing.T) {
	t.Parallel()
	for name, approves := range map[string]func(consent.Case, mix) bool{
		"each handover moves the baseline": func(c consent.Case, _ mix) bool {
			c.Reviewed = c.InOffice
			return c.Judge() == nil
		},
		"a witness whose domain vouches for it is no stranger": func(c consent.Case, m mix) bool {
			return m.threshold >= config.DefaultThreshold(m.size()) && consent.Room(c.Reviewed, m.size(), m.threshold) >= 0
		},
		"the margins are shares of the next roster": func(c consent.Case, m mix) bool {
			return m.threshold >= config.DefaultThreshold(m.size()) && c.Strangers() <= consent.Room(c.Next, m.size(), m.threshold)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, broken := explore(approves); broken == "" {
				t.Error("the search finds nothing wrong with that")
			}
		})
	}
}

// daysToRescue plays a thief of the key who makes a routine handover as often as consent allows. Each one voids the approvals of the
// roster that replaces the key, which the registry then declares anew. Each operator looks in about once a week. It returns 0 if a year is too short.
func daysToRescue(seed uint64, heedsApprovals bool) int {
	const witnesses, threshold, waitDays = 100, 70, 3
	random, lines := rand.New(rand.NewPCG(seed, 0)), mix{honest: witnesses}.lines()
	log := []*cosign.Roster{nil, rosterOf(1, authorityKey, threshold, lines)}
	tookOffice := func(generation uint64) *cosign.Roster {
		if int(generation) >= len(log) {
			return nil
		}
		return log[generation]
	}
	operators := make([]consent.Decisions, witnesses)
	for i := range operators {
		operators[i].Review(log[1], nil)
	}
	nextKey := testnet.Generation(2, 1, 1).Roster.Authority
	for day := 1; day <= 365; day++ {
		rescue, routine := rosterOf(uint64(len(log)), nextKey, threshold, lines), rosterOf(uint64(len(log)), authorityKey, threshold, lines)
		byHand, byConsent := 0, 0
		for i := range operators {
			if random.IntN(7) == 0 {
				operators[i].ByHand = consent.Name(rescue)
			}
			d := operators[i]
			if d.ByHand.Is(rescue) {
				byHand++
			}
			if !heedsApprovals {
				d.ByHand = nil
			}
			if _, err := d.InForce(routine, false, tookOffice); err == nil {
				byConsent++
			}
		}
		if byHand >= threshold {
			return day
		}
		if byConsent >= threshold && day%waitDays == 0 {
			log = append(log, routine)
		}
	}
	return 0
}

func TestRoutineHandoversCannotKeepOutANewKey(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		if days := daysToRescue(seed, true); days == 0 || days > 21 {
			t.Errorf("seed %d: the new key takes %d days", seed, days)
		}
	}
	if days := daysToRescue(0, false); days != 0 {
		t.Errorf("even if an approval by hand suspends nothing, it takes only %d days", days)
	}
}
