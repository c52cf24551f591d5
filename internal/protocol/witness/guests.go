package witness

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// If the replicas have limits, only witnesses have the history and the proofs that a newcomer needs before its
// handover. So the newcomers of an approved roster are guests: they may ask for the published log, and nothing else.
// That roster may never take office, so neither its authority's key nor a new key of a known witness is believed.
type guests struct {
	next   *cosign.Roster // the approved one; or nil
	until  time.Time      // when they are shut out, unless a replica names it again
	roster *cosign.Roster // lists those who are admitted only as guests, for the transport; or nil
}

func (w *Witness) receiveApproved(m *wire.Approved) {
	if g := &w.guests; g.next == nil || g.next.ID() != m.Roster {
		if !m.Signers.Fits(len(w.roster.Witnesses)) || m.Signers.Count() < w.roster.Threshold {
			return
		}
		approvals := cosign.Aggregate{Signers: m.Signers, Signature: m.Signature}
		if !w.env.Crypto.Verify(w.roster, cosign.ApprovalMessage(w.roster.ID(), m.Roster), approvals)[0] {
			return
		}
		next, err := cosign.PeekRoster(w.batchAtHand(m.File))
		if err != nil || next.ID() != m.Roster {
			return
		}
		g.next = next
		w.admitRosters(w.pending)
	}
	w.guests.until = w.env.Clock.Now().Add(core.Retirement)
}

func (w *Witness) tendGuests(now time.Time) {
	if w.guests.next != nil && now.After(w.guests.until) {
		w.guests = guests{}
		w.admitRosters(w.pending)
	}
}

// beside returns a roster of the guests that none of admitted lists, under the authority in office; or nil.
func (g *guests) beside(admitted []*cosign.Roster, inOffice *cosign.Roster) *cosign.Roster {
	if g.next == nil {
		return nil
	}
	listings := slices.DeleteFunc(g.next.Listings(), func(l cosign.Listing) bool {
		return slices.ContainsFunc(admitted, func(r *cosign.Roster) bool { _, listed := r.Index(l.Name); return listed })
	})
	roster, _ := cosign.PeekRoster(cosign.FormatRoster(inOffice.Origin, inOffice.Generation, inOffice.Authority, len(listings), listings))
	return roster
}

func (g *guests) has(p core.Peer) (listed bool) {
	if g.roster != nil {
		_, listed = g.roster.Index(string(p))
	}
	return listed
}

// oversteps reports whether m is from a guest, and is no question about the published log.
func (g *guests) oversteps(from core.Peer, m wire.Message) bool {
	if !g.has(from) {
		return false
	}
	switch m.(type) {
	case *wire.AskEntries, *wire.AskCertificates, *wire.AskAnchor, *wire.AskPart, *wire.Want:
		return false
	}
	return true
}
