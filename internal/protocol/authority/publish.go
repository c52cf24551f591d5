package authority

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/holders"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
)

// stampPace keeps a leader from overloading witnesses that are slow. Each stamp costs every one of
// them a signature, and a window of 8, restamped every 2.7 s, is three times the usual load.
// So once nothing has been signed for 2.7 s, only the lowest number goes out; after a success,
// four; and then all 8.
type stampPace struct {
	signed  time.Time // when a statement last reached the threshold
	caution int       // how often the window is halved
}

const mostCaution = 3

// An attempt is the present leader's progress with one statement.
type attempt struct {
	committed, signed time.Time // by the wall clock, for the operator

	lodgingTook time.Duration // from the first ask until it was lodged
	dealt       bool          // see [Replica.dealAgain]

	restampAt   time.Time           // when it gets a new stamp; zero before the first
	stamping    time.Time           // by the wall clock, the time of the stamp that is being signed; or zero
	result      *tree.Result        // the aggregate, until the checkpoint has been signed too
	certificate *cosign.Certificate // nil until it has reached the threshold
	plannedIn   uint64              // the serial of the leader's first plan with the certificate, or 0

	holders.Holding
}

// collect has the witnesses sign every statement that is lodged, and needs it.
func (r *Replica) collect() {
	if !r.signer.Has(r.head.Roster) {
		r.complain("the roster names another key for the authority: restart this replica with it", "key", r.head.Roster.Authority)
		return
	}
	g, inFlight := r.leading, 0
	for _, l := range r.pending {
		if l.result != nil || l.certificate != nil || l.Certificate != nil {
			continue
		}
		inFlight++
		if inFlight > cosign.Window>>g.caution {
			break
		}
		if !l.dealt {
			l.dealt = true
			r.dealAgain(l)
		}
		if !g.term.MayStamp(l.Number) {
			continue
		}
		if left := r.untilTick(l.Tick); left > 0 && l.restampAt.IsZero() {
			r.due(r.now.Add(left))
			continue
		}
		if !r.now.Before(l.restampAt) {
			// A stamp has the time at which the signer is given it, and is used unless that took very long.
			wall := r.env.Clock.Wall()
			if wall.Sub(l.stamping).Abs() > timing.Restamp || !r.signer.WasAsked(r.head.Roster, l.stamp(l.stamping.UnixMilli()).Signed()) {
				l.stamping = wall
			}
			var resumed *wire.Underway
			if l.restampAt.IsZero() {
				resumed = r.underway.Round(l.Number, wall)
			}
			if resumed != nil {
				l.stamping = time.UnixMilli(resumed.Round.Time)
			}
			proposal := r.proposal(l, l.stamping.UnixMilli())
			if proposal == nil {
				continue
			}
			r.signer.Prepare(r.head.Roster, []byte(l.tip.Checkpoint.Text())) // during the round
			var waited time.Duration
			if l.restampAt.IsZero() {
				l.committed, waited = l.stamping, l.lodgingTook
			} else {
				r.counters.Restamps++
				if inFlight == 1 && r.now.Sub(g.signed) >= timing.Restamp {
					g.caution = mostCaution
				}
			}
			l.restampAt, l.stamping = r.now.Add(timing.Restamp-wall.Sub(l.stamping).Abs()), time.Time{}
			id := wire.RoundOf(&proposal.Stamp)
			switch {
			case resumed != nil && r.answerTime.ifSlow() > 0:
				r.root.CollectAfter(proposal, r.answerTime.ifSlow()) // the relays are as far away as anyone
			case resumed != nil && resumed.Round == id:
				r.root.Resume(proposal, &resumed.Tree)
			default:
				r.root.CollectAfter(proposal, waited)
			}
			r.tellUnderway(&wire.Underway{Round: id})
			r.again()
		}
		r.due(l.restampAt)
	}
}

// stamp returns l's stamp for a time in Unix milliseconds, without its signature.
func (l *pendingStatement) stamp(time int64) *cosign.Stamp {
	return &cosign.Stamp{Checkpoint: l.tip.Checkpoint, Statement: cosign.LeafHash(l.Bytes), Roster: l.tip.Statement.Roster, Time: time}
}

// proposal returns l's statement, stamped with a time in Unix milliseconds, or nil until
// that stamp has been signed.
func (r *Replica) proposal(l *pendingStatement, time int64) *wire.Proposal {
	stamp := l.stamp(time)
	signature, ready := r.signer.TrySign(r.head.Roster, stamp.Signed())
	if !ready {
		return nil
	}
	copy(stamp.Signature[:], signature)
	p := &wire.Proposal{Stamp: *stamp, Statement: l.Bytes, Parts: l.Parts}
	if r.ridersFit(l) { // otherwise they have come with the draft
		p.Changes = l.riders()
	}
	return p
}

// publish turns aggregates into certificates, and releases those strictly in order.
func (r *Replica) publish() {
	for _, result := range r.root.Finished() {
		if l := r.pendingFor(result.Stamp.Checkpoint); l != nil && l.certificate == nil {
			l.result, l.signed = &result, r.env.Clock.Wall()
			r.leading.allowance.noteRound(r.now.Sub(l.since), l.tip.Statement.Changes.Size)
			r.leading.signed, r.leading.caution = r.now, max(r.leading.caution-2, 0)
		}
	}
	for _, result := range r.root.Full() {
		r.full.Close(&result.Stamp, result.Aggregate)
	}
	// A witness that has seen a later certificate will not sign an earlier number
	// again, so none goes out without those before it that are not safe yet.
	var unsafe [][]byte
	for _, l := range r.pending {
		if l.certificate == nil && l.result != nil {
			if signature, ready := r.signer.TrySign(r.head.Roster, []byte(l.tip.Checkpoint.Text())); ready {
				l.certificate, l.result = cosign.NewCertificate(r.head.Roster, &l.result.Stamp, l.result.Aggregate, signature), nil
			}
		}
		if l.certificate == nil && l.Certificate != nil {
			// The last leader made it, and may or may not have had it held.
			l.certificate, _ = cosign.ParseCertificate(r.head.Roster, l.Certificate)
		}
		if l.certificate == nil || len(unsafe) > cosign.Window { // a leader may adopt more than one message can carry
			break
		}
		if g := r.leading; l.plannedIn == 0 {
			l.Certificate = l.certificate.Bytes()
			l.plannedIn = g.serial + 1
			g.dirty = true
		}
		if !l.Held() {
			r.leading.given = max(r.leading.given, l.Number)
			r.askToHold(l, unsafe)
			unsafe = append(unsafe, l.Certificate)
		}
	}
	r.serveInOrder()
}
