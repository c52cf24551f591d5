package authority

import (
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/wire"
)

// A certificate is served once it is held, or once most of the replicas have synced it, which is usually much sooner.
// Its holding then goes on, and the next statement waits for that. So only the newest certificate can ever be lost,
// and only if most of the replicas fail. Its statement is lodged, so the next leader has that signed again.

// newest is a leader's progress in having the certificate of its head held.
type newest struct {
	number      uint64 // of the head when the leader last looked; 0 for a new leader, which cannot know what is held
	servedEarly bool   // this leader served it before it was held
	holding
}

// headIsHeld is for a leader. No handover is served before it is held.
func (r *Replica) headIsHeld() bool {
	h := &r.leading.newest
	return r.head.Number == 0 || r.head.Statement.Handover != nil || h.number == r.head.Number && h.held()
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
	if ask := r.nextToAsk(&h.holding); len(ask) > 0 {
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
		g.newest = newest{number: l.Number, servedEarly: !l.held(), holding: l.holding}
	}
}

// mayServe reports whether any successor would find l's certificate, and whether that is safe enough.
func (r *Replica) mayServe(l *pendingStatement) bool {
	if l.plannedIn == 0 || !r.leading.term.Copied(l.plannedIn) || !r.headIsHeld() {
		return false
	}
	return l.held() || r.mayServeEarly(l)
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
