package authority

import (
	"slices"

	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/wire"
)

// ConfirmHead calls done without an error once the ledger has every statement that anybody could have read before the call.
// Only then may the replica give its head as the newest, or deny a later number.
//
// That rests on the order of events, and on no clock: the leader answers once it has seen, since the question came, that it has no successor.
func (r *Replica) ConfirmHead(done func(error)) {
	r.now = r.env.Clock.Now()
	if !r.mayConfirmHead() {
		done(inbox.ErrCatchingUp)
		return
	}
	r.inbox.AskHead(done)
}

func (r *Replica) mayConfirmHead() bool {
	return r.CaughtUp() && !r.Stranded() && slices.Contains(r.replicas(), r.env.Self)
}

// hasAllGiven reports whether the ledger has what the leader had given out by its verdict. Witnesses
// serve a certificate as soon as they are given it. A leader of version 7 tells of those only in its keepalives.
func (r *Replica) hasAllGiven(m *wire.Verdict) bool {
	leader, _ := r.peers.Last(r.leader())
	given := m.Given
	if given == 0 {
		given = leader.Given
	}
	return !r.headIsUnheldCertificate() && r.head.Number >= max(m.Head, given)
}
