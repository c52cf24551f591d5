package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// A witness may be the only one that has the certificate which it shows. So on a witness's word no
// replica serves one: like the leader's own, it must first be held (see holders.go).
//
//   - A replica that does not lead ignores it, and waits for the word of another replica.
//   - A leader keeps it for its statement, and has it committed and held. If it lacks the statement, or
//     is stuck below it, it has the certificate held, and then fetches what leads up to it.
//   - A leader in doubt has to take the whole log from the witnesses. It marks its folder first, and shows
//     what it has taken to no client and no replica until its head is held, even if it is deposed or restarted.

// hearsayFile is empty. While it exists, the ledger may end in a certificate that no honest witness holds.
const hearsayFile = "hearsay"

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
	inquiring := r.leading != nil && r.log.Doubt()
	if inquiring && c.Number > max(r.vouched, r.head.Number) && !r.markHearsay() {
		return true
	}
	if inquiring || c.Number <= r.known {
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

// markHearsay must report success before the ledger takes a certificate on a witness's word.
func (r *Replica) markHearsay() bool {
	if r.stopServing(); r.marked || r.now.Before(r.markRetry) {
		return r.marked
	}
	if err := disk.WriteFile(r.config.FS, hearsayFile, nil); err != nil {
		r.env.Log.Error("cannot write the file "+hearsayFile+": free or repair this replica's disk", "error", err)
		r.markRetry = r.now.Add(time.Second)
		return false
	}
	r.marked, r.vouched = true, max(r.vouched, r.head.Number)
	return true
}

func (r *Replica) loadMark() error {
	names, err := r.config.FS.List()
	r.marked = slices.Contains(names, hearsayFile)
	return err
}

func (r *Replica) tendMark() {
	if r.marked && !r.headIsHearsay() && !r.log.Doubt() {
		r.marked = false
		_ = r.config.FS.Remove(hearsayFile) // if it stays, the next start only waits for another word
	}
}

// safeHead returns the last statement in the ledger that may be shown.
func (c *chain) safeHead() uint64 {
	if c.marked {
		return min(c.head.Number, c.vouched)
	}
	return c.head.Number
}

func (c *chain) headIsHearsay() bool { return c.safeHead() < c.head.Number }

// tendHearsay has the leader's hearsay held. That is its own head, if need be, once it has nearly caught up.
func (r *Replica) tendHearsay() {
	h := &r.leading.hearsay
	if r.headIsHearsay() && h.Number != r.head.Number && r.head.Number+cosign.Window >= r.known {
		*h = hearsay{Checkpoint: r.head.Checkpoint, certificate: r.ledger.Certificate()}
	}
	switch {
	case h.Number <= max(r.vouched, r.safeHead()) || h.Number < r.head.Number:
	case h.held():
		r.reach(h.Number, "")
		r.again()
	default:
		r.leading.given = max(r.leading.given, h.Number)
		if ask := r.nextToAsk(&h.holding); len(ask) > 0 {
			r.env.Net.Send(&wire.Published{Certificate: h.certificate, Hold: true}, ask...)
		}
	}
}

// dropHearsay takes back what a leader in doubt has heard to be published, and not fetched.
func (r *Replica) dropHearsay() {
	if r.shown.Number == r.known {
		r.known, r.shown = r.head.Number, cosign.Checkpoint{}
	}
}
