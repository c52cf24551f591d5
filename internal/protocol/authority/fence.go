package authority

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// A thief of the key may outbid every claim, or write orders under the leader's ballot. So once the roster of a declared theft is approved,
// the replica tells the witnesses which ballots and orders are its own, and signs that with the next key: see [wire.Guard].
const (
	// A fence lasts fenceFor, which is the longest that it keeps out a replica that knows of no proposal.
	fenceFor, fenceEvery = 10 * time.Second, 2 * time.Second
)

type fencing struct {
	handover *cosign.Handover // the approvals of the next roster; or nil

	fence   *wire.Guard // its signature is zero until that is made
	renewAt time.Time
	unsent  []core.Peer
}

func (r *Replica) tendFence() {
	g, next := &r.fencing, r.approvedNext()
	if next == nil || !r.TheftIsDeclared() {
		*g = fencing{}
		return
	}
	if r.leading == nil && r.claim == nil {
		return
	}
	if g.handover == nil {
		g.handover = r.succession.Handover(r.orders())
		if g.handover == nil {
			return
		}
	}
	if m := r.ownFence(); g.fence == nil || m.Leads != g.fence.Leads || m.Claims != g.fence.Claims || m.Orders != g.fence.Orders || r.now.After(g.renewAt) {
		g.fence = m
		g.renewAt = r.now.Add(fenceEvery)
		g.unsent = nil
	}
	if m := g.fence; m.Signature == [64]byte{} {
		if signature, ready := r.signer.TrySign(next, m.Signed(r.head.Roster)); ready {
			copy(m.Signature[:], signature)
			g.unsent = peers.Union(witnessesOf(r.head.Roster), witnessesOf(next))
		}
	}
	for ; len(g.unsent) > 0; g.unsent = g.unsent[1:] {
		if !r.pacer.Ready(pacer.Draft) {
			r.due(r.pacer.ReadyAt(pacer.Draft))
			return
		}
		r.pacer.Send(g.fence, g.unsent[0])
	}
}

// ownFence returns one that is not signed yet.
func (r *Replica) ownFence() *wire.Guard {
	m := &wire.Guard{Handover: *r.fencing.handover, File: r.orders().Proposal.File, Until: uint64(r.env.Clock.Wall().Add(fenceFor).UnixMilli())}
	if g := r.leading; g != nil {
		m.Leads, m.Orders = g.term.Ballot, g.orderBook.Writer.Subject()
	}
	if r.claim != nil {
		m.Claims = r.claim.Ballot
	}
	return m
}

func witnessesOf(roster *cosign.Roster) (all []core.Peer) {
	for i := range roster.Witnesses {
		all = append(all, core.Witness(roster, i))
	}
	return all
}
