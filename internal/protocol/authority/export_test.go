package authority

import (
	"bytes"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
)

// AskInVain makes a request that never enters the replicated state, and counts the looks at it.
func (r *Replica) AskInVain(id [16]byte, looks *int) {
	r.request(&request{
		entry:   fsm.Encode(&fsm.Change{Fingerprint: fsm.Fingerprint{ID: id}}),
		outcome: func() error { *looks++; return errWaiting }, done: []func(error){func(error) {}},
	})
}

// StateRemembers reports whether the replicated state itself has the receipt of a change.
func (r *Replica) StateRemembers(id [16]byte) bool {
	_, _, known := r.state.Receipt(id)
	return known
}

// Refusals returns how many the replica remembers.
func (r *Replica) Refusals() int { return len(r.memory.refusals) }

// ProposesToDrop reports whether its log has an [fsm.Abandon] that is not applied yet.
func (r *Replica) ProposesToDrop() bool {
	return slices.ContainsFunc(r.log.Unapplied(), func(data []byte) bool {
		entry, _ := fsm.Decode(data)
		_, drops := entry.(*fsm.Abandon)
		return drops
	})
}

// Believes reports whether a stranger has shown that it has the authority's key.
func (r *Replica) Believes(p core.Peer) bool {
	return r.challenges[p] != nil && !r.challenges[p].provenAt.IsZero()
}

// KeepersNeeded is keepersNeeded, for a panel as a leader draws it.
func KeepersNeeded(r *cosign.Roster) (panel, needed int) {
	panel = min(lodgePanel, len(r.Witnesses))
	return panel, keepersNeeded(r, panel)
}

// Committed reports whether that statement is committed, and not yet published.
func (r *Replica) Committed(statement []byte) bool {
	return slices.ContainsFunc(r.pending, func(l *pendingStatement) bool { return bytes.Equal(l.Bytes, statement) })
}

// EscrowEntries returns the orders as a leader would escrow them.
func (r *Replica) EscrowEntries() [][]byte { return r.ordersByArrival() }

// DraftCounts reports whether an inquiry reckons with a draft that so many of those who have answered keep.
func DraftCounts(r *cosign.Roster, answered, keepers int) bool {
	return (&inquiry{roster: r, count: answered}).counts(&report{ballot: 1, signers: make([]core.Peer, keepers)})
}

func (r *Replica) HandoverIssued() bool { return r.handoverIssued() }

// EnterToken has a leader add a token without a look at the room that is left, as version 5 does.
func (r *Replica) EnterToken(t orders.Token) {
	r.propose(&fsm.SetToken{Revision: r.state.Revision, Token: t})
}
