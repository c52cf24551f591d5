package gate

import (
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// This file keeps one token from using up what others need: the hour's losses, the zone's room, and the gate's places and time.

// A share is what a token for some names has taken away below them, less what it has added. It can make any number of
// delegations there, and remove them again, so that counts against the hour's limits for that token alone.
type share struct{ removed, unsecured float64 }

func (s share) plus(o share, times float64) share {
	return share{s.removed + times*o.removed, s.unsecured + times*o.unsecured}
}

// shareOf returns a function, for any goroutine, that says what a difference adds to the share of the change's token.
func (p Policy) shareOf(apex snapshot.Name) func(snapshot.Difference) share {
	if !isLimited(p.token) {
		return func(snapshot.Difference) share { return share{} }
	}
	scope := sync.OnceValue(func() map[snapshot.Name]bool { return scopeOf(p.token) })
	return func(d snapshot.Difference) share {
		var l losses
		l.count(d, "")
		s := share{float64(l.removed), float64(l.unsecured - l.secured)}
		if has(d.New, dns.TypeNS) && !has(d.Old, dns.TypeNS) {
			s.removed--
		}
		if s == (share{}) || scope()[d.Name] || within(apex, scope()) {
			return share{}
		}
		return s
	}
}

// shares has those of the last hour or so. They decay as the averages do.
type shares struct {
	byToken map[string]share
	all     share
	at      time.Time
	grown   map[string]int // the bytes that each has added to the zone, less those that it has removed; they do not decay
}

func (s *shares) clone() shares {
	return shares{maps.Clone(s.byToken), s.all, s.at, maps.Clone(s.grown)}
}

// forgetLosses is for a forced change, which makes a new beginning.
func (s *shares) forgetLosses() { *s = shares{grown: s.grown} }

// freeGrowth is what any token may add while the zone has room.
const freeGrowth = 1 << 20

// checkRoom refuses to let a token for some names add more to the zone than it leaves free. Others may have removed its records.
func (s *shares) checkRoom(c charge, next *snapshot.Snapshot, limit snapshot.Limit) error {
	if own, free := min(s.grown[c.token]+c.grown, next.Size()), limit.Size()-next.Size(); c.grown > 0 && own > max(free, freeGrowth) {
		return fmt.Errorf("this token would have added %d bytes to the zone, and would leave only %d for all others: remove records first, %s", own, free, zone.OrRaiseLimit)
	}
	return nil
}

// chargeOf is for a change that has passed, and makes next.
func (g *Gate) chargeOf(w *waiter, x *examination, next *snapshot.Snapshot) charge {
	c := charge{id: w.ID, token: w.Token, lost: x.lost.own}
	if isLimited(w.token) {
		c.grown = next.Size() - g.snapshot.Size()
	}
	return c
}

func (s *shares) decay(now time.Time) {
	if now.Sub(s.at).Abs() >= time.Second {
		left := s.leftAt(now)
		maps.DeleteFunc(s.byToken, func(_ string, own share) bool { return math.Abs(own.removed)+own.unsecured < 0.01 })
		s.all, s.at = share{}, now
		for t, own := range s.byToken {
			s.byToken[t], s.all = share{}.plus(own, left), s.all.plus(own, left)
		}
	}
}

// ofOthers returns the shares of all tokens but one.
func (s *shares) ofOthers(token string, now time.Time) share {
	s.decay(now)
	others := share{}.plus(s.all.plus(s.byToken[token], -1), s.leftAt(now))
	return share{max(0, others.removed), max(0, others.unsecured)}
}

// leftAt returns by how much the shares have decayed since they were last brought up to date.
func (s *shares) leftAt(now time.Time) float64 {
	return math.Exp(-float64(max(now.Sub(s.at), 0)) / float64(averageOver))
}

func (s *shares) add(c charge, now time.Time) {
	token, more := c.token, c.lost
	if s.grown == nil {
		s.grown = map[string]int{}
	}
	s.grown[token] += c.grown
	if s.grown[token] <= 0 {
		delete(s.grown, token)
	}
	s.decay(now)
	if more == (share{}) {
		return
	}
	if s.byToken == nil {
		s.byToken = map[string]share{}
	}
	more = share{}.plus(more, 1/s.leftAt(now))
	more.unsecured = max(more.unsecured, -s.byToken[token].unsecured) // as in [memory.lose]
	s.byToken[token], s.all = s.byToken[token].plus(more, 1), s.all.plus(more, 1)
}

// hasRoomFor reports whether another of a token's changes may wait. A named token gets no more places than it leaves free.
func (g *Gate) hasRoomFor(token string) bool {
	free := maxWaiting - len(g.offered)
	return free > 0 && (token == "" || g.places[token] < free)
}

// dismiss forgets a change that has waited.
func (g *Gate) dismiss(w *waiter) {
	delete(g.offered, w.ID)
	delete(g.based, w.ID)
	g.places[w.Token]--
	if g.places[w.Token] == 0 {
		delete(g.places, w.Token)
	}
}

// nextSlow takes the next change that waits for the background.
func (g *Gate) nextSlow() *waiter {
	w := g.slow.take()
	if !g.log.Decided(w.Change) { // thousands may have been given up, and they take no turn
		g.slow.endTurn(w.Token)
	}
	return w
}

// maxSlow is how many of a token's changes may wait for the background while its later ones pass them.
// The replicas take a change that is passed for one that is judged, and would not see that the gate is behind.
const maxSlow = 128

// tryWaiting looks at the changes that have come, and reports whether it has used up its time.
// With holdsBack, it leaves those of a token that has [maxSlow].
func (g *Gate) tryWaiting(holdsBack bool) (isOutOfTime bool) {
	budget, held := quickBytes, 0
	for held < g.waiting.tokens() && budget > 0 && !g.halting {
		token := g.waiting.first().Token
		if holdsBack && g.slow.countOf(token) >= maxSlow {
			held++
			g.waiting.endTurn(token)
			continue
		}
		held = 0
		work := g.tryQuickly(g.waiting.take())
		if work > 0 {
			g.waiting.endTurn(token)
		}
		budget -= work
	}
	return budget <= 0
}
