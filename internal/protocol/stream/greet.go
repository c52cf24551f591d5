package stream

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// lookupTakes is the time between two of a witness's lookups, for each witness in the roster. If all
// start together, the replicas then get 10,000 a second, which takes a tenth of each one's thread.
const lookupTakes = 100 * time.Microsecond

// A greeter finds a witness's group and neighbours, and sends each a first message. From that
// they learn where this witness is, so only the later of two to start has to find the other.
type greeter struct {
	strangers []core.Peer // those that it has yet to greet
	unasked   []core.Peer // those of them that it has yet to look up in this pass
	// postponed is the group of a witness that has restarted. They can reach it as before, so it
	// meets them only when it has a symbol for them: that takes a key and a signature each.
	postponed []core.Peer
	greeting  wire.Message // an empty repair, or the last symbol that it was dealt

	since   time.Time // when it began to look for the strangers
	askedAt time.Time // its last lookup
	greetAt time.Time
}

func (r *Receiver) beginGreeting(known bool) {
	r.greeter = greeter{greeting: new(wire.Repair)}
	if r.meet(r.neighbours); known {
		r.postponed = r.group
	} else {
		r.meet(r.group)
	}
}

func (r *Receiver) meet(peers []core.Peer) {
	peers = slices.DeleteFunc(slices.Clone(peers), func(p core.Peer) bool { return slices.Contains(r.strangers, p) })
	r.strangers, r.unasked = append(r.strangers, peers...), append(r.unasked, peers...)
	r.since, r.greetAt = r.env.Clock.Now(), time.Time{}
}

// dealt keeps a symbol for the members that the witness has not found yet, and finds them at once.
func (r *Receiver) dealt(symbol *wire.Symbol) {
	if r.postponed != nil {
		r.meet(r.postponed)
		r.config.Locate(r.unasked...)
		r.postponed, r.unasked, r.askedAt, r.greeting = nil, nil, r.since, symbol
	}
}

// greet looks up one packet of strangers at a time, and greets those that have been found. It
// goes through the rest again after as long as it has been trying, and at least every minute.
func (r *Receiver) greet(now time.Time) time.Time {
	if len(r.strangers) == 0 {
		return core.Never
	}
	if now.Before(r.greetAt) {
		return r.greetAt
	}
	var found []core.Peer
	r.strangers = slices.DeleteFunc(r.strangers, func(p core.Peer) bool {
		if !r.config.Known(p) {
			return false
		}
		found = append(found, p)
		return true
	})
	r.env.Net.Send(r.greeting, found...)
	if _, symbol := r.greeting.(*wire.Symbol); symbol && now.Sub(r.since) > slowestTrip {
		r.greeting = new(wire.Repair)
	}

	again := min(max(r.askedAt.Sub(r.since), slowestTrip), time.Minute)
	if len(r.unasked) == 0 && now.Sub(r.askedAt) >= again {
		r.unasked = slices.Clone(r.strangers)
	}
	if len(r.unasked) == 0 { // answers may yet come, ever more seldom
		r.greetAt = now.Add(max(now.Sub(r.askedAt), lookEvery))
		return r.greetAt
	}
	n := min(len(r.unasked), wire.MaxWhere)
	r.config.Locate(r.unasked[:n]...)
	r.unasked, r.askedAt = r.unasked[n:], now
	r.greetAt = now.Add(max(lookupTakes*time.Duration(len(r.roster.Witnesses)), lookEvery))
	return r.greetAt
}
