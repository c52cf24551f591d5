package authority

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/fsm"
)

// bearers is the replicated state's tokens, for other threads. It never changes.
type bearers struct {
	byHash   map[[sha256.Size]byte]*fsm.Token // by the hash of the secret
	revision uint64                           // of the replicated state
	current  bool                             // the replica serves and knows a leader, so it lags by a moment at most
}

// noteTokens brings the bearers up to date.
func (r *Replica) noteTokens() {
	old, next := r.bearers.Load(), bearers{revision: r.state.Revision, current: r.Serving() && r.log.Leader() != ""}
	if old != nil && old.revision == next.revision {
		next.byHash = old.byHash
	} else {
		next.byHash = map[[sha256.Size]byte]*fsm.Token{}
		for _, t := range r.state.Tokens {
			next.byHash[t.Hash] = t
		}
	}
	r.bearers.Store(&next)
}

// Bearer returns the token whose secret has that hash, or nil. If sure is false, this
// replica may not have heard of it yet. It is safe for concurrent use.
func (r *Replica) Bearer(hash [sha256.Size]byte) (t *fsm.Token, sure bool) {
	if b := r.bearers.Load(); b != nil {
		return b.byHash[hash], b.current
	}
	return nil, false
}

// Tokens lists the tokens, oldest first.
func (r *Replica) Tokens() ([]*fsm.Token, error) {
	if !r.Serving() || r.log.Leader() == "" {
		return nil, errCatchingUp
	}
	return slices.Clone(r.state.Tokens), nil
}

// AddToken lets t's bearer submit changes. done is called as for [Replica.Take].
func (r *Replica) AddToken(t fsm.Token, done func(error)) {
	e := &fsm.SetToken{Revision: r.state.Revision, Token: t}
	r.setToken(e, func() error {
		old := r.state.Token(t.Name)
		switch twin, _ := r.Bearer(t.Hash); {
		case old != nil && old.Hash == t.Hash && slices.Equal(old.Scope, t.Scope):
			return nil
		case old != nil:
			return fmt.Errorf("%w: there is another token called %s: revoke it first, or choose a new name", ErrConflict, t.Name)
		case twin != nil:
			return fmt.Errorf("%w: that secret is %s's already", ErrConflict, twin.Name)
		case len(r.state.Tokens) >= fsm.MaxTokens:
			return fmt.Errorf("%w: there can be at most %d tokens", ErrInvalid, fsm.MaxTokens)
		}
		return r.overtaken(e.Revision)
	}, done)
}

// RevokeToken ends the token of that name. Once done has been called without an error,
// the gate takes no change that was sent with it, at whichever replica.
func (r *Replica) RevokeToken(name string, done func(error)) {
	e := &fsm.SetToken{Revision: r.state.Revision, Token: fsm.Token{Name: name}}
	r.setToken(e, func() error {
		// That it is absent is not enough, for this replica may never have heard of it.
		if r.state.Revision != e.Revision && r.state.Token(name) == nil {
			return nil
		}
		return r.overtaken(e.Revision)
	}, done)
}

func (r *Replica) setToken(e *fsm.SetToken, outcome func() error, done func(error)) {
	if !r.Serving() {
		done(errCatchingUp)
		return
	}
	r.request(e, cosign.Digest{}, nil, outcome, done)
}
