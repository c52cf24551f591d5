package witness

import (
	"maps"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// What a peer owes for work that did the witness no good. It pays by waiting.
const (
	smallFavour   = 20 * time.Millisecond // an answer, or the check of a stamp
	oldNews       = time.Second           // a pairing, for a valid certificate of no use
	wastedPairing = 10 * time.Second      // a pairing, for a forgery

	// maxDebt is how much a peer may owe before it is ignored. So a liar gets one
	// pairing every ten seconds, and an honest peer never notices.
	maxDebt = 15 * time.Second
)

// debts says when each peer will have paid. Only witnesses of the roster can
// connect, so it is no larger than that.
type debts map[core.Peer]time.Time

func (d debts) tolerates(p core.Peer, now time.Time) bool {
	paid, owes := d[p]
	return !owes || paid.Sub(now) <= maxDebt
}

func (d debts) forgive(now time.Time) {
	maps.DeleteFunc(d, func(_ core.Peer, paid time.Time) bool { return paid.Before(now) })
}

// charge adds to a witness's debt. Replicas are not charged: the authority has
// easier ways to stop its own log.
func (w *Witness) charge(p core.Peer, cost time.Duration) {
	if p == "" || p.IsReplica() {
		return
	}
	from := w.env.Clock.Now()
	if paid := w.debts[p]; paid.After(from) {
		from = paid
	}
	w.debts[p] = from.Add(cost)
}
