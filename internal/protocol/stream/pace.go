package stream

import (
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/protocol/wire"
)

// A batch is dealt at [batchRate], which every able witness's link can spare. It goes faster only while every live witness
// that is asked shows that it queues nowhere. So a liar can keep it at batchRate, and cannot raise it for a witness that lags.
const (
	// mostRate is just under the 50,000 packets a second that a witness takes from a replica.
	mostRate = 48_000 * wire.SymbolPacket

	// The pace rises by an eighth after each round in which it was the limit and no witness lagged by quickLag, if the round
	// before was so too. It falls by an eighth after each in which one did. A lag includes the way there and back,
	// so only a roster whose members are all near one another is ever dealt to faster.
	paceRound, quickLag = 2 * offerStep, 60 * time.Millisecond
	// Once one lags by slowLag, the pace is batchRate until the queues are gone. It then goes on from half of what it was.
	slowLag = 120 * time.Millisecond
)

// A batchPace is the bytes a second that batches take of each witness's link.
type batchPace struct {
	*rate.Limiter
	wanted  rate.Limit // the limit, unless it is stalled
	stalled bool       // a witness has lagged by slowLag, and in each round since by quickLag
	wasCalm bool       // the last round would have allowed a rise
	round
}

// A round is the time between two adjustments of the pace.
type round struct {
	since   time.Time
	lag     time.Duration // the worst
	heard   bool          // a witness has answered
	limited bool          // a symbol has waited for the pace
}

func newBatchPace() batchPace {
	return batchPace{Limiter: rate.NewLimiter(batchRate, wire.MaxSymbols*wire.SymbolPacket), wanted: batchRate}
}

// take charges some symbols, or else returns how long they must wait.
func (p *batchPace) take(symbols int, now time.Time) (wait time.Duration) {
	if p.AllowN(now, symbols*wire.SymbolPacket) {
		return 0
	}
	p.limited = true
	return time.Second * time.Duration(p.Burst()/2) / time.Duration(p.Limit())
}

func (p *batchPace) noteLag(lag time.Duration, now time.Time) {
	p.lag = max(p.lag, lag)
	if lag >= slowLag && !p.stalled {
		p.wanted, p.stalled = max(p.wanted/2, batchRate), true
		p.set(batchRate, now)
	}
}

// endRound adjusts the pace.
func (p *batchPace) endRound(now time.Time) {
	calm := p.lag < quickLag && p.heard && p.limited
	switch {
	case p.stalled:
		p.stalled = p.lag >= quickLag || !p.heard
	case p.lag >= quickLag:
		p.wanted = max(p.wanted*7/8, batchRate)
	case calm && p.wasCalm:
		p.wanted = min(p.wanted*9/8, mostRate)
	}
	if !p.stalled {
		p.set(p.wanted, now)
	}
	p.wasCalm, p.round = calm, round{since: now}
}

// set keeps the burst at 13 ms of the pace, so that a late timer wastes none of it.
func (p *batchPace) set(limit rate.Limit, now time.Time) {
	if limit != p.Limit() {
		p.SetLimitAt(now, limit)
		p.SetBurstAt(now, int(wire.MaxSymbols*wire.SymbolPacket*limit/batchRate))
	}
}

// tendPace follows the witnesses' answers to an offer, and their silence. It is for each of its steps.
func (s *Sender) tendPace(o *offer, now time.Time) {
	p := &s.batchPace
	if len(s.offers) > 1 || o.resumed || o.coded == 0 { // counts of blocks would not show the lag, or it is a new batch
		p.wanted = batchRate
		p.set(batchRate, now)
		return
	}
	for i := range o.asked.All() {
		if s.config.Alive(i) {
			p.noteLag(now.Sub(o.askedAt[i]), now)
		}
	}
	if now.Sub(p.since) >= paceRound {
		p.endRound(now)
	}
	if p.Limit() > batchRate { // a sole replica has no other proof of its own link
		s.config.Pacer.Assume(int64(p.Limit())*int64(len(s.undealt)), paceRound)
	}
}

// lagOf returns for how long a witness with so many blocks has lacked one that was sent.
func (o *offer) lagOf(blocks int, now time.Time) time.Duration {
	if blocks >= len(o.leftAt) {
		return 0
	}
	return now.Sub(o.leftAt[blocks])
}
