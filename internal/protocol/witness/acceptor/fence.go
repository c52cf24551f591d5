package acceptor

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
)

// A thief of the authority's key can outbid every leader, and so keep the key from being changed. Once a threshold have approved
// a roster with another key, whoever has that key may say which ballots and orders are its own. To refuse the rest is always safe.
const (
	// A fence that ends further ahead than this is ignored, so that a wrong clock shuts nobody out for long.
	longestFence = 30 * time.Second
	maxFences    = 16
)

// fences is in memory only: a replica repeats its fence for as long as it needs one.
type fences struct {
	next cosign.Hash       // the last roster whose approvals were checked
	key  ed25519.PublicKey // its authority's; nil until its file has come
	all  []*wire.Guard     // those that end first are first
}

func (a *Acceptor) receiveFence(from core.Peer, m *wire.Guard) {
	g, wall := &a.fences, a.env.Clock.Wall()
	if m.Until > uint64(wall.Add(longestFence).UnixMilli()) || !a.knowsNextKey(from, m) {
		return
	}
	if !ed25519.Verify(g.key, m.Signed(a.roster), m.Signature[:]) {
		a.config.Budget.Fine(from, budget.StampCheck)
		return
	}
	if !a.isFenced() {
		a.orders.Forbid(func(wire.Ballot) bool { return false }) // it may be waiting for a thief's pages
	}
	if !slices.ContainsFunc(g.all, func(old *wire.Guard) bool { return old.Signature == m.Signature }) {
		g.all = append(g.all, m)
		slices.SortStableFunc(g.all, func(a, b *wire.Guard) int { return cmp.Compare(a.Until, b.Until) })
		g.all = g.all[max(0, len(g.all)-maxFences):]
	}
}

// knowsNextKey reports whether the roster of m is approved, and the witness has read another key in it. It sends for the file.
func (a *Acceptor) knowsNextKey(from core.Peer, m *wire.Guard) bool {
	g, h := &a.fences, &m.Handover
	if h.Roster != g.next {
		if h.Approvals.Signers.Count() < a.roster.Threshold || !a.env.Crypto.Verify(a.roster, cosign.ApprovalMessage(a.roster.ID(), h.Roster), h.Approvals)[0] {
			return false
		}
		g.next, g.key = h.Roster, nil
	}
	if g.key == nil && m.File.Size <= escrow.MaxBytes {
		if file := a.config.Gatherer.AtHand(m.File); file == nil {
			a.config.Gatherer.Fetch(m.File, 0, from)
		} else if next, err := cosign.PeekRoster(file); err == nil && next.ID() == g.next && next.Authority != a.roster.Authority {
			g.key = next.AuthorityKey()
		}
	}
	return g.key != nil
}

// isFenced lets go of the fences that have ended, and reports whether any is left.
func (a *Acceptor) isFenced() bool {
	g := &a.fences
	for len(g.all) > 0 && g.all[0].Until < uint64(a.env.Clock.Wall().UnixMilli()) {
		g.all = g.all[1:]
	}
	return len(g.all) > 0
}

// shutsOut reports whether there are fences, and none names that ballot.
func (a *Acceptor) shutsOut(b wire.Ballot) bool {
	return a.isFenced() && !slices.ContainsFunc(a.fences.all, func(m *wire.Guard) bool { return b == m.Leads || b == m.Claims })
}

// shutsOutOrders is the same for a label, since a thief can use the leader's own ballot.
func (a *Acceptor) shutsOutOrders(l *wire.Label) bool {
	return a.isFenced() && !slices.ContainsFunc(a.fences.all, func(m *wire.Guard) bool { return m.Orders == l.Warrant().Subject })
}
