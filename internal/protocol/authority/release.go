package authority

import (
	"halden.example/halden/internal/protocol/authority/holders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A certificate is served once it is held, or once most of the replicas have synced it, which is usually much sooner.
// Its holding then goes on, and the next statement waits for that. So only the newest certificate can ever be lost,
// and only if most of the replicas fail. Its statement is lodged, so the next leader has that signed again.

// newest is a leader's progress in having the certificate of its head held.
type newest struct {
	number      uint64 // of the head when the leader last looked; 0 for a new leader
	heldBefore  uint64 // after a hand-down, what the last leader knew to be held; otherwise 0
	servedEarly bool   // this leader served it before it was held
	holders.Holding
}

// headIsHeld is for a leader. No handover is served before it is held.
func (r *Replica) headIsHeld() bool {
	h := &r.leading.newest
	return r.head.Number <= h.heldBefore || r.head.Statement.Handover != nil || h.number == r.head.Number && h.Held()
}

// heldHead returns the last statement whose certificate the leader knows to be held.
func (r *Replica) heldHead() uint64 {
	if r.headIsHeld() {
		return r.safeHead()
	}
	return min(r.head.Number-1, r.safeHead())
}

func (r *Replica) holdHead() {
	h := &r.leading.newest
	if h.number != r.head.Number {
		*h = newest{number: r.head.Number}
	}
	if ask := r.nextToAsk(&h.Holding); len(ask) > 0 {
		r.env.Net.Send(&wire.Published{Certificate: r.ledger.Certificate(), Hold: true}, ask...)
	}
}

// serveInOrder serves the pending statements that are ready.
func (r *Replica) serveInOrder() {
	for r.leading != nil && len(r.pending) > 0 && r.mayServe(r.pending[0]) {
		g, l := r.leading, r.pending[0]
		if !r.serve(l.certificate) {
			return
		}
		g.newest = newest{number: l.Number, servedEarly: !l.Held(), Holding: l.Holding}
	}
}

// mayServe reports whether any successor would find l's certificate, and whether that is safe enough.
func (r *Replica) mayServe(l *pendingStatement) bool {
	if l.plannedIn == 0 || !r.leading.term.Copied(l.plannedIn) || !r.headIsHeld() {
		return false
	}
	return l.Held() || r.mayServeEarly(l)
}

// mayServeEarly reports whether most of the listed replicas have synced l's certificate. One disk is never enough.
func (r *Replica) mayServeEarly(l *pendingStatement) bool {
	if l.tip.Statement.Handover != nil || r.version.InUse() < wire.FirstEarlyService {
		return false
	}
	synced := 0
	for _, p := range r.replicas() {
		if c := r.leading.term.Copy(p); c != nil && c.Saved >= l.plannedIn {
			synced++
		}
	}
	return synced > 1 && paxos.IsMost(synced, len(r.replicas()))
}

// nextToAsk returns the witnesses whom it is time to ask to hold a certificate, if any.
func (r *Replica) nextToAsk(h *holders.Holding) []core.Peer {
	// A statement that is slow already has no room for more than the panel. Nor is more worth it while the replicas' disks are quicker still.
	panelOnly := r.stalledFor() >= timing.SlowPaths || r.leading != nil && r.leading.newest.servedEarly
	ask, next := holders.Asker{Now: r.now, Roster: r.head.Roster, Rand: r.env.Rand, Pacer: r.pacer, Root: r.root, PanelOnly: panelOnly}.Next(h)
	r.due(next)
	return ask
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
	return r.leading.newest.IsOverdue() || len(r.pending) > 0 && r.pending[0].IsOverdue()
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
	if g := r.leading; g != nil && g.newest.number == number {
		g.newest.Hear(i)
	}
}
