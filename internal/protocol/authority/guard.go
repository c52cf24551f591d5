package authority

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// A thief of the key may outbid every claim, or write orders under the leader's ballot. So once the roster of a declared theft is approved,
// the replica tells the witnesses which ballots and orders are its own, and signs that with the next key: see [wire.Guard].
const (
	// A guard lasts guardFor, which is the longest that it keeps out a replica that knows of no proposal.
	guardFor, guardEvery = 10 * time.Second, 2 * time.Second
)

type guarding struct {
	handover *cosign.Handover // the approvals of the next roster; or nil

	guard   *wire.Guard // its signature is zero until that is made
	renewAt time.Time
	unsent  []core.Peer
}

func (r *Replica) tendGuard() {
	g, next := &r.guarding, r.approvedNext()
	if next == nil || !r.TheftIsDeclared() {
		*g = guarding{}
		return
	}
	if r.leading == nil && r.claim == nil {
		return
	}
	if g.handover == nil {
		if g.handover = r.approvals(); g.handover == nil {
			return
		}
	}
	if m := r.ownGuard(); g.guard == nil || m.Leads != g.guard.Leads || m.Claims != g.guard.Claims || m.Orders != g.guard.Orders || r.now.After(g.renewAt) {
		g.guard, g.renewAt, g.unsent = m, r.now.Add(guardEvery), nil
	}
	if m := g.guard; m.Signature == [64]byte{} && copy(m.Signature[:], r.sign(next, m.Signed(r.head.Roster))) > 0 {
		g.unsent = union(witnessesOf(r.head.Roster), witnessesOf(next))
	}
	for ; len(g.unsent) > 0; g.unsent = g.unsent[1:] {
		if !r.pacer.Ready(pacer.Draft) {
			r.due(r.pacer.ReadyAt(pacer.Draft))
			return
		}
		r.pacer.Send(g.guard, g.unsent[0])
	}
}

// ownGuard returns one that is not signed yet.
func (r *Replica) ownGuard() *wire.Guard {
	m := &wire.Guard{Handover: *r.guarding.handover, File: r.orders().Proposal.File, Until: uint64(r.env.Clock.Wall().Add(guardFor).UnixMilli())}
	if g := r.leading; g != nil {
		m.Leads, m.Orders = g.term.Ballot, g.book.writer.Subject()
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
