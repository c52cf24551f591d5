package budget

import (
	"maps"
	"math"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A Share divides one resource, such as messages of a kind or bytes of answers, among
// peers. Each peer first spends an allowance of its own, which nobody else can drain,
// and then competes for the common one.
type Share struct {
	rate   wire.Rate              // a second, for one peer and for all
	burst  time.Duration          // for how long a rate can be saved up
	common *rate.Limiter          // at the rate All
	sure   *rate.Limiter          // bounds the sum of the peers' own allowances; nil if only the roster does
	peers  map[core.Peer]*account // none for a peer that has spent nothing lately
	swept  time.Time              // when idle peers were last forgotten
}

type account struct {
	own    *rate.Limiter // at the rate Sure or more
	common *rate.Limiter // at the rate Each; nil until own has run out
}

// NewShare returns a share in which each rate can be saved up for the time burst.
func NewShare(r wire.Rate, burst time.Duration) *Share {
	return &Share{rate: r, burst: burst, common: bucket(r.All, burst), peers: map[core.Peer]*account{}}
}

// Capped returns a share of so many units a second in all, however many peers there are.
// Half is for whoever asks first. The other half is divided among the peers that are
// asking, of whom 500 greedy ones cannot drain it.
func Capped(perSecond float64, burst time.Duration) *Share {
	half := perSecond / 2
	s := NewShare(wire.Rate{Sure: half / 512, Each: half, All: half}, burst)
	s.sure = bucket(half, burst)
	return s
}

// A Bill names the allowances from which one piece of work is to be paid.
type Bill struct {
	peer, all *rate.Limiter // the peer's allowance, and the one for all peers; both are charged
	now       time.Time     // when the bill was made out
}

// Open reports whether p has at least one unit left. If so, the caller does the work and pays the bill.
func (s *Share) Open(p core.Peer, now time.Time) (Bill, bool) {
	if now.Sub(s.swept) > 10*time.Second {
		s.swept = now
		maps.DeleteFunc(s.peers, func(_ core.Peer, a *account) bool { return full(a.own, now) && full(a.common, now) })
	}
	a := s.peers[p]
	if a == nil {
		a = &account{own: bucket(s.rate.Sure, s.burst)}
		s.peers[p] = a
	}
	if s.sure != nil {
		a.own.SetLimitAt(now, max(rate.Limit(s.rate.Sure), s.sure.Limit()/rate.Limit(2*len(s.peers))))
	}
	if b := (Bill{a.own, s.sure, now}); b.covered() {
		return b, true
	}
	if a.common == nil {
		a.common = bucket(s.rate.Each, s.burst)
	}
	b := Bill{a.common, s.common, now}
	return b, b.covered()
}

func (b Bill) covered() bool {
	return b.peer.TokensAt(b.now) >= 1 && (b.all == nil || b.all.TokensAt(b.now) >= 1)
}

// Pay takes so many units. If that is more than is left, the peer waits until it has made them up.
func (b Bill) Pay(units int) {
	take(b.peer, units, b.now)
	if b.all != nil {
		take(b.all, units, b.now)
	}
}

// bucket returns a limiter that holds what comes in during burst, and at least one unit.
func bucket(perSecond float64, burst time.Duration) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(perSecond), int(math.Ceil(perSecond*burst.Seconds())))
}

// take takes units from l, even if that leaves it below zero.
func take(l *rate.Limiter, units int, now time.Time) {
	for ; units > 0; units -= l.Burst() {
		l.ReserveN(now, min(units, l.Burst()))
	}
}

func full(l *rate.Limiter, now time.Time) bool {
	return l == nil || l.TokensAt(now) >= float64(l.Burst())
}
