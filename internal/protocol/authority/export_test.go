package authority

import (
	"bytes"
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/journal"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Refusals returns how many the replica remembers.
func (r *Replica) Refusals() int {
	if r.leading == nil {
		return len(r.orders().Refusals)
	}
	return len(r.leading.admission.all)
}

// Believes reports whether a stranger has shown that it has the authority's key.
func (r *Replica) Believes(p core.Peer) bool { return r.access.HasProved(p) }

// Planned reports whether that statement is in the replica's plan, and not yet published.
func (r *Replica) Planned(statement []byte) bool {
	return slices.ContainsFunc(r.pending, func(l *pendingStatement) bool { return bytes.Equal(l.Bytes, statement) })
}

func (r *Replica) HandoverIssued() bool { return r.handingOver() }

// EnterToken has a leader add a token without a look at the room that is left, as version 5 did.
func (r *Replica) EnterToken(t orders.Token) {
	o := new(orders.Orders)
	o.Tokens, o.Replicas, o.Revision = append(slices.Clone(r.orders().Tokens), &t), r.replicas(), r.orders().Revision+1
	r.leading.orderBook.Revise(o, true)
}

// SetSize returns how many processes the last plan names.
func (r *Replica) SetSize() int { return len(r.standby.Plan.Set) }

// Place returns that of a waiting change in the replica's feed, or zero.
func (r *Replica) Place(id [16]byte) (at wire.Rank) {
	if c := r.backlog.Find(id); c != nil {
		at = wire.Rank{Ballot: r.backlog.Feed, Serial: c.Seq}
	}
	return at
}

var ErrMayBeOutranked = errMayBeOutranked

// Fed returns how far the leader knows a standby to have its feed.
func (r *Replica) Fed(p core.Peer) uint64 { return r.leading.term.Copy(p).Fed }

// SaveQueue writes the queue into the journal, as release 7 does.
func (r *Replica) SaveQueue() {
	r.journal.Append(r.standby.Plan.Rank, journal.Record(journal.TakenRecord, wire.Marshal(r.backlog.Portion(1, math.MaxInt))))
}

// Stamp returns the time that the replica gives in its messages.
func (r *Replica) Stamp() time.Duration { return r.peers.Stamp() }

// NoteKeepalive makes a process's clock known to the replica, whether or not that process is listed.
func (r *Replica) NoteKeepalive(from core.Peer, sent time.Duration) {
	r.peers.Receive(from, &wire.Keepalive{Sent: sent, Echo: r.peers.Stamp()})
}

// RevokeKeepingQueue has a leader revoke a token as release 7 does, whose queue keeps the token's changes.
func (r *Replica) RevokeKeepingQueue(name string) {
	g, o := r.leading, r.orders().Clone()
	o.Strike(o.Token(name).Nonce)
	g.admission.takesNew = false
	g.orderBook.Revise(o, true)
	g.admission.takesNew = true
}
