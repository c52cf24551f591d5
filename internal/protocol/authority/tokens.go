package authority

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"halden.example/halden/internal/protocol/authority/fsm"
)

// bearers is the replicated state's tokens, for other threads. It never changes.
type bearers struct {
	byHash   map[[sha256.Size]byte]*fsm.Token // by the hash of the secret
	revision uint64                           // of the replicated state
}

// noteTokens brings the bearers up to date.
func (r *Replica) noteTokens() {
	if old := r.bearers.Load(); old != nil && old.revision == r.state.Revision {
		return
	}
	next := bearers{map[[sha256.Size]byte]*fsm.Token{}, r.state.Revision}
	for _, t := range r.state.Named() {
		next.byHash[t.Hash] = t
	}
	r.bearers.Store(&next)
}

// Bearer returns the token whose secret has that hash, or nil. If sure is false, this replica may
// be far behind; otherwise by a moment, which [Replica.CatchUp] makes up for. It is safe for concurrent use.
func (r *Replica) Bearer(hash [sha256.Size]byte) (t *fsm.Token, sure bool) {
	if b := r.bearers.Load(); b != nil {
		return b.byHash[hash], r.Serving()
	}
	return nil, false
}

// Tokens lists the tokens, oldest first.
func (r *Replica) Tokens() ([]*fsm.Token, error) {
	if !r.Serving() || r.log.Leader() == "" {
		return nil, errCatchingUp
	}
	return r.state.Named(), nil
}

// AddToken lets t's bearer submit changes. It is an [order].
func (r *Replica) AddToken(t fsm.Token, done func(error)) {
	r.setToken(t, func() error {
		old := r.state.Token(t.Name)
		switch twin := slices.IndexFunc(r.state.Tokens, func(other *fsm.Token) bool { return other.Hash == t.Hash }); {
		case t.Equal(old):
			return nil
		case old != nil:
			return fmt.Errorf("%w: there is another token called %s: revoke it first, or choose a new name", ErrConflict, t.Name)
		case twin >= 0:
			return fmt.Errorf("%w: that secret is %s's already", ErrConflict, r.state.Tokens[twin].Name)
		case t.MayForce && r.anyRunsVersion6():
			return fmt.Errorf("%w: a replica of version 6 would drop the right to force: first upgrade every replica", ErrConflict)
		case !r.state.HasRoomFor(&t):
			return fmt.Errorf("%w: there can be at most %d tokens, and %d MiB of them", ErrInvalid, fsm.MaxTokens, fsm.MaxTokenBytes>>20)
		}
		return errWaiting
	}, done)
}

// RevokeToken ends the token of that name. It is an [order]: once that is in effect,
// the gate takes no change that was sent with the token, at whichever replica.
func (r *Replica) RevokeToken(name string, done func(error)) {
	r.setToken(fsm.Token{Name: name}, func() error { return waitUntil(r.state.Token(name) == nil) }, done)
}

func (r *Replica) setToken(t fsm.Token, judge func() error, done func(error)) {
	r.order(order{
		cancels: t.Hash == [sha256.Size]byte{}, judge: judge,
		entry: func(revision uint64) fsm.Entry { return &fsm.SetToken{Revision: revision, Token: t} },
	}, done)
}
