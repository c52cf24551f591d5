package authority

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/holders"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A witness may be the only one that has the certificate which it shows. So on a witness's word no
// replica serves one: like the leader's own, it must first be held (see package holders).
//
//   - A replica serves nothing while its ledger goes beyond what it knows to be held. It knows that from holders, or from another replica.
//   - A standby leaves such a certificate alone.
//   - A leader keeps it for its statement. If that is stuck behind another, it has the certificate held, and then fetches what leads up to it.
//   - A claimant takes the whole log from the witnesses, and has its head held before it leads. So does a replica that has yet to find a leader.

// unheldCertificate is the one certificate that is being held apart from a pending statement.
type unheldCertificate struct {
	cosign.Checkpoint        // zero if there is none
	certificate       []byte // verified
	holders.Holding
}

// seeks reports whether the ledger takes certificates on a witness's word.
func (r *Replica) seeks() bool {
	return r.leading == nil && (r.claim != nil && !r.claim.IsHandDown() || !r.CaughtUp() && r.now.Sub(r.standby.LedUntil) > timing.Silence)
}

// hearCertificate takes one that a witness has shown, and reports whether its number is known to be certified.
func (r *Replica) hearCertificate(from core.Peer, data []byte) bool {
	claim, err := cosign.PeekCheckpoint(data)
	if err != nil {
		return false
	}
	if claim.Number <= r.known {
		r.catchup.Offer(claim.Number, from) // whoever showed a later one may give nothing
		return true
	}
	l := r.pendingFor(claim)
	// Witnesses that have a handover's certificate answer no claim of this roster, so the ledger must take it first.
	handsOver := l != nil && l.tip.Roster.ID() != r.head.Roster.ID()
	if l != nil && l.certificate != nil && r.leading != nil {
		if handsOver && r.claim != nil && r.election.LacksSet() {
			r.stepDown("it has lost its set during a handover")
		}
		return true
	}
	isLedWell := r.led() && r.stalledFor() < timing.Restamp
	if r.leading == nil && !r.seeks() && (isLedWell || claim.Number <= r.election.Poll.Highest()) {
		return false
	}
	c, err := cosign.ParseCertificate(r.head.Roster, data)
	if err != nil {
		r.catchup.Hint(claim.Number, from) // it may be of a later roster
		return false
	}
	if r.env.Crypto.CheckCertificate(r.head.Roster, c) != nil {
		r.budget.Fine(from, budget.Forgery)
		return false
	}
	r.catchup.Offer(c.Number, from)
	r.election.Poll.Saw(r.now, c)
	if l == nil {
		r.yieldToCertificate()
	}
	r.keep(c)
	switch {
	case r.leading != nil:
		r.premature(c)
		return true
	case r.seeks():
		r.known, r.shown = c.Number, c
		if l == nil || l != r.pending[0] || handsOver {
			r.catchup.Reach(c.Number, from)
		}
		return true
	}
	return false
}

// premature reports whether a verified certificate from a peer must stay out of the ledger for now.
func (r *Replica) premature(c *cosign.Certificate) bool {
	if c.Number <= r.vouched {
		return false
	}
	if c.Roster().ID() != r.head.Roster.ID() || r.pendingFor(c.Checkpoint) == nil {
		r.yieldToCertificate()
	}
	if r.seeks() {
		r.stopServing()
		return false
	}
	// Witnesses that have seen it sign no earlier number, so it cannot wait its turn behind one that is stuck.
	r.keep(c)
	if r.leading != nil && r.pendingFor(c.Checkpoint) != r.pending[0] && r.stalledFor() > timing.Restamp && c.Number > r.unheldCertificate.Number {
		r.unheldCertificate = unheldCertificate{Checkpoint: c.Checkpoint, certificate: c.Bytes()}
		r.again()
	}
	return true
}

// yieldToCertificate ends the lead for one of a statement that the chain lacks. A hand-down asks no witness, and so would only find that chain again.
func (r *Replica) yieldToCertificate() {
	if g := r.leading; g != nil {
		r.election.NoteSuperseded(g.term.Ballot)
		r.stepDown("another leader has published")
	}
}

// safeHead returns the last statement in the ledger that may be shown.
func (c *chain) safeHead() uint64 { return min(c.head.Number, c.vouched) }

func (c *chain) headIsUnheldCertificate() bool { return c.safeHead() < c.head.Number }

// tendUnheldCertificate has the unheld certificate held. That is the head, if need be, once the replica has nearly caught up.
func (r *Replica) tendUnheldCertificate() {
	h := &r.unheldCertificate
	if r.leading == nil && r.claim == nil && !r.seeks() {
		*h = unheldCertificate{}
		return
	}
	if r.headIsUnheldCertificate() && h.Number != r.head.Number && r.head.Number+cosign.Window >= r.known {
		*h = unheldCertificate{Checkpoint: r.head.Checkpoint, certificate: r.ledger.Certificate()}
	}
	switch {
	case h.Number <= r.vouched || h.Number < r.head.Number:
	case h.Held():
		r.reach(h.Number, "")
		r.again()
	default:
		if g := r.leading; g != nil {
			g.given = max(g.given, h.Number)
		}
		if ask := r.nextToAsk(&h.Holding); len(ask) > 0 {
			r.env.Net.Send(&wire.Published{Certificate: h.certificate, Hold: true, Earlier: r.certificateBefore(h.Number)}, ask...)
		}
	}
}

// certificateBefore lists that of the statement before a number, if the ledger has it and it is of the roster in office.
// It too may have come from a liar that alone has it, and it is served with the later one.
func (r *Replica) certificateBefore(number uint64) [][]byte {
	data, err := r.ledger.CertificateAt(number - 1)
	if err != nil {
		return nil
	}
	_, err = cosign.ParseCertificate(r.head.Roster, data)
	if err != nil {
		return nil
	}
	return [][]byte{data}
}
