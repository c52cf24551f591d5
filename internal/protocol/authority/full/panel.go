package full

import (
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// leastAsked witnesses are asked at once, however few are needed. A roster is large if it has more.
const leastAsked = 100

// A large roster may only be slow, and repeats would feed its overload. So it gets twice
// the time that half of the answers have taken, up to longestWait.
const longestWait = 3 * time.Second

// A panel is a roster's witnesses, as keepers of deposits. Any of them count, so whom it asks has no bearing on safety.
type panel struct {
	roster *cosign.Roster
	order  []int // the witnesses' indices, those first who have answered best
	owed   []int // for each witness, how often it has been asked since it last answered
}

func newPanel(r *cosign.Roster, random *rand.Rand) *panel {
	return &panel{r, random.Perm(len(r.Witnesses)), make([]int, len(r.Witnesses))}
}

// keeps reports whether enough have confirmed c.
func (p *panel) keeps(c *coming) bool { return c.keepers.Count() >= keepersNeeded(p.roster) }

// ask returns those to whom c is to be sent: a few more than are needed, then four for each that it lacks, and then all.
func (p *panel) ask(c *coming, now time.Time) (to []core.Peer) {
	wanted := len(p.order)
	if c.keepers == nil {
		c.keepers, c.asked, c.patience, wanted = cosign.NewSet(len(p.order)), 0, longestWait, keepersNeeded(p.roster)*17/16
	} else if c.asked == 1 {
		wanted = 4 * (keepersNeeded(p.roster) - c.keepers.Count())
	}
	if len(p.order) <= leastAsked {
		c.patience = repeatAfter
	}
	slices.SortStableFunc(p.order, func(i, j int) int { return p.owed[i] - p.owed[j] })
	for _, i := range p.order {
		if !c.keepers.Has(i) && len(to) < max(wanted, leastAsked) {
			p.owed[i]++
			to = append(to, core.Witness(p.roster, i))
		}
	}
	c.asked, c.askedAt, c.askAgain = c.asked+1, now, now.Add(c.patience)
	return to
}

// hear takes a witness's word for one of some deposits.
func (p *panel) hear(from core.Peer, m *wire.Deposited, of []*coming, now time.Time) {
	i, listed := p.roster.Index(string(from))
	if !listed {
		return
	}
	p.owed[i] = 0
	for _, c := range of {
		if c.number == m.Number && !c.deposited && c.keepers != nil && c.deposit.Seal.Rank() == m.Rank && !c.keepers.Has(i) {
			if c.keepers.Add(i); c.keepers.Count() == keepersNeeded(p.roster)/2 {
				took := now.Sub(c.askedAt)
				c.patience = min(c.patience, took+max(took, repeatAfter))
				c.askAgain = c.askedAt.Add(c.patience)
			}
		}
	}
}
