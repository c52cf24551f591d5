package authority

import (
	"crypto/sha256"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/inbox"
	"halden.example/halden/internal/protocol/authority/orders"
)

// bearers is the tokens, for other threads. It never changes.
type bearers struct {
	byHash   map[[sha256.Size]byte]*orders.Token // by the hash of the secret
	revision uint64                              // of the orders
	since    time.Time                           // when the replica first saw that, or began to follow a leader
	followed bool                                // it had
}

// noteOrders is called whenever the orders may have changed.
func (r *Replica) noteOrders() {
	r.noteTheft()
	o := r.orders()
	r.tendProposal()
	if others := r.otherReplicas(); !slices.Equal(others, r.others) {
		r.others = others
		r.directory.SetReplicas(others)
		r.pacer.SetReplicas(others)
	}
	if old := r.bearers.Load(); old != nil && old.revision == o.Revision && old.followed == r.standby.Followed {
		return
	}
	next := bearers{map[[sha256.Size]byte]*orders.Token{}, o.Revision, r.now, r.standby.Followed}
	for _, t := range o.Tokens {
		next.byHash[t.Hash] = t
	}
	r.bearers.Store(&next)
	r.choresAt = time.Time{}
}

// Bearer returns the token whose secret has that hash, or nil. If sure is false, this replica may
// be far behind; otherwise by a moment, which [Replica.CatchUp] makes up for. It is safe for concurrent use.
func (r *Replica) Bearer(hash [sha256.Size]byte) (t *orders.Token, sure bool) {
	if b := r.bearers.Load(); b != nil {
		return b.byHash[hash], r.Serving()
	}
	return nil, false
}

// Tokens lists the tokens, oldest first.
func (r *Replica) Tokens() ([]*orders.Token, error) {
	if !r.Serving() || !r.led() {
		return nil, inbox.ErrCatchingUp
	}
	return slices.Clone(r.orders().Tokens), nil
}

// Revoked lists the names of the tokens that were revoked last, oldest first.
func (r *Replica) Revoked() []string { return r.orders().Revoked }

// KnowsEveryRevokedSecret reports whether [Replica.AddToken] refuses every secret that this log has ever revoked.
func (r *Replica) KnowsEveryRevokedSecret() bool { return r.orders().KnowsEverySpent() }

// AddToken lets t's bearer submit changes. It is an order.
func (r *Replica) AddToken(t orders.Token, done func(error)) {
	r.order(&orders.AddToken{Token: t}, nil, done)
}

// RevokeToken ends the token of that name. It is an order: once that is in effect,
// no change that was sent with the token is drafted, at whichever replica it came.
func (r *Replica) RevokeToken(name string, done func(error)) {
	r.order(&orders.RevokeToken{Name: name}, nil, done)
}
