package witness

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
	// A guard that ends further ahead than this is ignored, so that a wrong clock shuts nobody out for long.
	longestGuard = 30 * time.Second
	maxGuards    = 16
)

// guards is in memory only: a replica repeats its guard for as long as it needs one.
type guards struct {
	next cosign.Hash       // the last roster whose approvals were checked
	key  ed25519.PublicKey // its authority's; nil until its file has come
	all  []*wire.Guard     // those that end first are first
}

func (w *Witness) receiveGuard(from core.Peer, m *wire.Guard) {
	g, wall := &w.guards, w.env.Clock.Wall()
	if m.Until > uint64(wall.Add(longestGuard).UnixMilli()) || !w.knowsNextKey(from, m) {
		return
	}
	if !ed25519.Verify(g.key, m.Signed(w.roster), m.Signature[:]) {
		w.budget.Fine(from, budget.Trifle)
		return
	}
	if !w.isGuarded() {
		w.escrow.Forbid(func(wire.Ballot) bool { return false }) // it may be waiting for a thief's pages
	}
	if !slices.ContainsFunc(g.all, func(old *wire.Guard) bool { return old.Signature == m.Signature }) {
		g.all = append(g.all, m)
		slices.SortStableFunc(g.all, func(a, b *wire.Guard) int { return cmp.Compare(a.Until, b.Until) })
		g.all = g.all[max(0, len(g.all)-maxGuards):]
	}
}

// knowsNextKey reports whether the roster of m is approved, and the witness has read another key in it. It sends for the file.
func (w *Witness) knowsNextKey(from core.Peer, m *wire.Guard) bool {
	g, h := &w.guards, &m.Handover
	if h.Roster != g.next {
		if h.Approvals.Signers.Count() < w.roster.Threshold || !w.env.Crypto.Verify(w.roster, cosign.ApprovalMessage(w.roster.ID(), h.Roster), h.Approvals)[0] {
			return false
		}
		g.next, g.key = h.Roster, nil
	}
	if g.key == nil && m.File.Size <= escrow.MaxBytes {
		if file := w.batchAtHand(m.File); file == nil {
			w.fetch(m.File, 0, from)
		} else if next, err := cosign.PeekRoster(file); err == nil && next.ID() == g.next && next.Authority != w.roster.Authority {
			g.key = next.AuthorityKey()
		}
	}
	return g.key != nil
}

// isGuarded lets go of the guards that have ended, and reports whether any is left.
func (w *Witness) isGuarded() bool {
	g := &w.guards
	for len(g.all) > 0 && g.all[0].Until < uint64(w.env.Clock.Wall().UnixMilli()) {
		g.all = g.all[1:]
	}
	return len(g.all) > 0
}

// shutsOut reports whether there are guards, and none names that ballot.
func (w *Witness) shutsOut(b wire.Ballot) bool {
	return w.isGuarded() && !slices.ContainsFunc(w.guards.all, func(m *wire.Guard) bool { return b == m.Leads || b == m.Claims })
}

// shutsOutOrders is the same for a label, since a thief can use the leader's own ballot.
func (w *Witness) shutsOutOrders(l *wire.Label) bool {
	return w.isGuarded() && !slices.ContainsFunc(w.guards.all, func(m *wire.Guard) bool { return m.Orders == l.Warrant().Subject })
}
