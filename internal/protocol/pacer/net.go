package pacer

import (
	"slices"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Net returns the network for the rest of the replica. It charges the pacer for all that goes to a witness, also where
// the sender does not wait for room. A full link works off a queue of which the pacer does not know only by a tenth of its rate.
func (p *Pacer) Net() core.Net { return chargedNet{p.env.Net, p} }

type chargedNet struct {
	core.Net
	pacer *Pacer
}

func (n chargedNet) Send(m wire.Message, to ...core.Peer) {
	if slices.ContainsFunc(to, func(p core.Peer) bool { return !p.IsReplica() }) {
		n.pacer.Send(m, to...)
	} else {
		n.Net.Send(m, to...)
	}
}
