// Package budget makes peers pay for what they ask of a node, before it is done.
//
// A machine shows every message to its [Budget] first. That holds the sender to the
// [wire.Rule] of the message's kind, with a [Share] for each kind, and to the fines
// for what its earlier messages have wasted. Accounts are kept by the peer's name and
// run on the machine's own clock, so nothing that a peer says can clear them.
//
// Replicas are not rationed here. The authority has easier ways to stop its own log,
// and this way no number of witnesses can crowd out the leader.
//
// Begin at [Budget.Admit].
package budget

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// burst is how long a peer can save up its rates: the three seconds for which
	// statements can pile up without being late.
	burst = 3 * time.Second

	// A fine is a time, which the peer pays by waiting. While it owes more than maxOwed,
	// it is refused all kinds of message that take a signature or a pairing.
	maxOwed = 15 * time.Second
	// While more than crowd peers are paying fines, each new one is surcharge times as
	// much, up to Forgery. So 500 liars waste about as much as 30.
	crowd, surcharge = 10, 16
)

// The fines, for work that turned out to do the node no good.
const (
	StampCheck = 20 * time.Millisecond // the check of a stamp
	OldNews    = time.Second           // a pairing, for a valid certificate of no use; or the loading of an old roster
	Forgery    = 10 * time.Second      // a pairing that failed
)

// A Budget holds one node's accounts of its peers.
type Budget struct {
	clock   core.Clock
	shares  map[*wire.Kind]*Share       // the rate limit of each kind of message
	owed    map[core.Peer]*rate.Limiter // milliseconds; none for a peer that owes nothing
	waste   *rate.Limiter               // the milliseconds of all fines, before any surcharge
	swept   time.Time                   // when peers that owe nothing were last forgotten
	symbols int                         // see [Budget.ExpectSymbols]
	refused uint64                      // messages, since the start
}

// New returns a budget in which nobody owes anything.
func New(clock core.Clock) *Budget {
	return &Budget{
		clock: clock, shares: map[*wire.Kind]*Share{}, owed: map[core.Peer]*rate.Limiter{},
		waste: bucket(crowd*1000, maxOwed),
	}
}

// Admit charges the sender for m, and reports whether the machine may work on it.
func (b *Budget) Admit(from core.Peer, m wire.Message) bool {
	k := wire.KindOf(m)
	if k == nil || k.From&from.Role() != 0 && (from.IsReplica() || b.charge(from, k)) {
		return true
	}
	b.refused++
	return false
}

func (b *Budget) charge(from core.Peer, k *wire.Kind) bool {
	now := b.clock.Now()
	if owed := b.owed[from]; k.Work >= wire.Signature && owed != nil && owed.TokensAt(now) < 0 {
		return false
	}
	share := b.shares[k]
	if share == nil {
		share = NewShare(k.Rate, burst)
		b.shares[k] = share
	}
	bill, ok := share.Open(from, now)
	switch {
	case ok:
		bill.Pay(1)
	case k == symbolKind && b.symbols > 0:
		b.symbols--
	default:
		return false
	}
	return true
}

var symbolKind = wire.KindOf(new(wire.Symbol))

// ExpectSymbols lets witnesses send so many symbols beyond their rates, since the leader has dealt them so many to pass on.
func (b *Budget) ExpectSymbols(count int) { b.symbols = min(b.symbols+count, wire.MaxExpected) }

// Fine adds to what a witness owes. It does nothing if p is empty or a replica.
func (b *Budget) Fine(p core.Peer, fine time.Duration) {
	if p == "" || p.IsReplica() {
		return
	}
	now := b.clock.Now()
	if now.Sub(b.swept) > maxOwed {
		b.swept = now
		maps.DeleteFunc(b.owed, func(_ core.Peer, owed *rate.Limiter) bool { return full(owed, now) })
	}
	if b.waste.TokensAt(now) > 0 {
		take(b.waste, int(fine.Milliseconds()), now)
	}
	if b.waste.TokensAt(now) < float64(b.waste.Burst())/2 {
		fine = max(fine, min(surcharge*fine, Forgery))
	}
	if b.owed[p] == nil {
		b.owed[p] = bucket(1000, maxOwed)
	}
	take(b.owed[p], int(fine.Milliseconds()), now)
}

// Refused counts the messages that were not admitted.
func (b *Budget) Refused() uint64 { return b.refused }
