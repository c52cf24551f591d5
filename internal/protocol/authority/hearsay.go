package authority

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// A witness may be the only one that has the certificate which it shows. So on a witness's word no
// replica serves one: like the leader's own, it must first be held (see holders.go).
//
//   - A replica that does not lead ignores it, and waits for the word of another replica.
//   - A leader keeps it for its statement, and has it committed and held. If it lacks the statement, or
//     is stuck below it, it has the certificate held, and then fetches what leads up to it.
//   - A leader in doubt has to take the whole log from the witnesses. So no replica serves what it takes
//     in while in doubt, and the doubt ends only once the leader's head is held.

// hearsay is the one certificate that a leader is having held apart from a pending statement.
type hearsay struct {
	cosign.Checkpoint        // zero if there is none
	certificate       []byte // verified
	holding
}

// wantsToCheck reports whether a certificate that a witness has shown is worth a pairing.
func (r *Replica) wantsToCheck(c *cosign.Certificate) bool {
	if c.Number <= r.known || r.leading == nil {
		return false
	}
	l := r.pendingFor(c.Checkpoint)
	return r.log.Doubt() || l != nil && l.certificate == nil || r.bypassesLog(c.Checkpoint) && c.Number > r.leading.hearsay.Number
}

// premature reports whether a verified certificate from a peer must stay out of the ledger for now.
func (r *Replica) premature(c *cosign.Certificate) bool {
	if c.Number <= r.known || r.leading != nil && r.log.Doubt() {
		r.hideIfInDoubt()
		return false
	}
	if g := r.leading; g != nil && c.Roster().ID() == r.head.Roster.ID() {
		if r.keep(c); r.bypassesLog(c.Checkpoint) && c.Number > g.hearsay.Number {
			g.hearsay = hearsay{Checkpoint: c.Checkpoint, certificate: c.Bytes()}
			r.again()
		}
	}
	return true
}

// bypassesLog reports whether a certificate cannot wait its turn in the replicated log: its statement is
// not on the chain, or one before it is stuck. Witnesses that have seen it sign no earlier number.
func (r *Replica) bypassesLog(c cosign.Checkpoint) bool {
	l := r.pendingFor(c)
	return l == nil || l != r.pending[0] && r.stalledFor() > restampEvery
}

// hideIfInDoubt is called before the ledger grows.
func (r *Replica) hideIfInDoubt() {
	if r.log.Doubt() {
		r.stopServing()
	}
}

// tendHearsay has the leader's hearsay held. In doubt that is its head, once it has nearly caught up.
func (r *Replica) tendHearsay() {
	h, doubt := &r.leading.hearsay, r.log.Doubt()
	if doubt && h.Number != r.head.Number && r.head.Number+cosign.Window >= r.known {
		*h = hearsay{Checkpoint: r.head.Checkpoint, certificate: r.ledger.Certificate()}
	}
	switch {
	case h.Number < r.head.Number || h.Number == 0 || h.Number <= r.known && !doubt:
	case !h.held():
		r.leading.given = max(r.leading.given, h.Number)
		if ask := r.nextToAsk(&h.holding); len(ask) > 0 {
			r.env.Net.Send(&wire.Published{Certificate: h.certificate, Hold: true}, ask...)
		}
	case h.Number > r.known:
		r.reach(h.Number, "")
		r.again()
	}
}

// headIsHeld is for a leader in doubt.
func (r *Replica) headIsHeld() bool {
	h := &r.leading.hearsay
	return r.head.Number == 0 || h.Number == r.head.Number && h.held()
}

// dropHearsay takes back what a leader in doubt has heard to be published, and not fetched.
func (r *Replica) dropHearsay() {
	if r.shown.Number == r.known {
		r.known, r.shown = r.head.Number, cosign.Checkpoint{}
	}
}
