package authority

import (
	"halden.example/halden/internal/protocol/authority/holders"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Rule 15: a certificate is served, and a change confirmed, only once witnesses hold it. So it outlasts every replica, and any signer can give it.

// serveInOrder serves the pending statements that are ready.
func (r *Replica) serveInOrder() {
	for r.leading != nil && len(r.pending) > 0 && r.mayServe(r.pending[0]) {
		if !r.serve(r.pending[0].certificate) {
			return
		}
	}
}

// mayServe reports whether l's certificate would outlast the authority, and any successor would find it.
func (r *Replica) mayServe(l *pendingStatement) bool {
	return l.Held() && l.plannedIn != 0 && r.leading.term.Copied(l.plannedIn)
}

// nextToAsk returns the witnesses whom it is time to ask to hold a certificate, if any.
func (r *Replica) nextToAsk(h *holders.Holding) []core.Peer {
	asker := holders.Asker{Now: r.now, Roster: r.head.Roster, Rand: r.env.Rand, Pacer: r.pacer, Root: r.root, LeastGap: r.answerTime.leastGap()}
	asker.Slow = r.stalledFor() >= timing.SlowPaths && !r.isLateByFailOver()
	ask, next := asker.Next(h)
	r.due(next)
	return ask
}

// isLateByFailOver reports whether the next statement is a successor's first, on paths that are quick.
func (r *Replica) isLateByFailOver() bool {
	g := r.leading
	return g != nil && r.head.Number <= g.inherited && g.term.Takes() < timing.SlowPaths
}

// askToHold sends l's certificate, behind the earlier ones that are not held either.
func (r *Replica) askToHold(l *pendingStatement, earlier [][]byte) {
	ask := r.nextToAsk(&l.Holding)
	if len(ask) == 0 {
		return
	}
	if l.IsOverdue() {
		// The signers may all have lost the statement with their disks, and until
		// it is served they can fetch it from nobody.
		if proposal := r.proposal(l, l.certificate.Time); proposal != nil {
			r.env.Net.Send(proposal, ask...)
		}
	}
	r.env.Net.Send(&wire.Published{Certificate: l.Certificate, Hold: true, Earlier: earlier}, ask...)
}

// lacksHolders reports whether the next certificate has been offered to the whole panel
// twice, in vain. Relays bring pieces from witnesses that the leader
// cannot reach, but holders must answer it themselves.
func (r *Replica) lacksHolders() bool {
	return len(r.pending) > 0 && r.pending[0].IsOverdue()
}

func (r *Replica) onHeld(from core.Peer, number uint64) {
	i, listed := r.head.Roster.Index(string(from))
	if !listed {
		return
	}
	if l := r.pendingAt(number); l != nil {
		l.Hear(i)
	}
	if h := &r.unheldCertificate; h.Number == number {
		h.Hear(i)
	}
}
