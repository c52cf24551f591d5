package stream

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A greeter sends a first message to a witness's group and neighbours, as the directory finds them. From
// that they learn where this witness is, so only the later of two to start has to find the other.
type greeter struct {
	ungreeted []core.Peer // those that it has yet to greet
	// postponed is the group of a witness that has restarted. They can reach it as before, so it
	// meets them only when it has a symbol for them: that takes a key and a signature each.
	postponed []core.Peer

	first   *wire.Symbol // the first that it was dealt after a restart, or nil
	dealtAt time.Time    // when that came; it is the greeting for [slowestTrip]
}

func (r *Receiver) beginGreeting(known bool) {
	r.greeter = greeter{}
	r.meet(r.neighbours)
	if known {
		r.postponed = r.group
	} else {
		r.meet(r.group)
	}
}

func (r *Receiver) meet(peers []core.Peer) {
	for _, p := range peers {
		if !slices.Contains(r.ungreeted, p) {
			r.ungreeted = append(r.ungreeted, p)
		}
	}
	r.config.Seek(r.ungreeted...)
}

// dealt keeps a symbol for the members that the witness has not met yet, and finds them at once.
func (r *Receiver) dealt(symbol *wire.Symbol) {
	if r.postponed != nil {
		r.meet(r.postponed)
		r.config.Locate(r.ungreeted...)
		r.postponed = nil
		r.first = symbol
		r.dealtAt = r.env.Clock.Now()
	}
}

// greet greets the strangers that have been found.
func (r *Receiver) greet(now time.Time) {
	var found []core.Peer
	r.ungreeted = slices.DeleteFunc(r.ungreeted, func(p core.Peer) bool {
		known := r.config.Known(p)
		if known {
			found = append(found, p)
		}
		return known
	})
	switch {
	case len(found) == 0:
	case r.first != nil && now.Sub(r.dealtAt) <= slowestTrip:
		r.env.Net.Send(r.first, found...)
	default:
		r.env.Net.Send(new(wire.Repair), found...)
	}
}
