package orders

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"halden.example/halden/snapshot"
)

// Bounds on the tokens. A large registry has a few thousand registrars.
const (
	MaxTokens    = 10_000
	MaxTokenName = 63
	MaxScope     = 500 // names of one token, which keeps an order within a message
	// MaxTokenBytes bounds the names and scopes of all tokens, which every witness keeps.
	MaxTokenBytes = 8 << 20
)

// A Token lets its bearer submit changes.
type Token struct {
	Name  string            // the operator's for it
	Hash  [sha256.Size]byte // of the secret
	Scope []snapshot.Name   // it may edit these names and those below them; if there are none, all

	MayForce bool   // it may override the gate's policy
	MayOrder bool   // it may give orders, as the main token may
	Nonce    uint64 // tells it from any other, also with its name and secret; the leader draws it
}

// Equal reports whether other, which may be nil, is the same token with the same rights.
func (t *Token) Equal(other *Token) bool {
	return other != nil && t.Name == other.Name && t.Hash == other.Hash && slices.Equal(t.Scope, other.Scope) && t.MayForce == other.MayForce && t.MayOrder == other.MayOrder
}

// ID tells t from an earlier or a later token of the same name, unless that has the same secret.
func (t *Token) ID() string { return fmt.Sprintf("%s (%x)", t.Name, t.Hash[:8]) }

// Token returns the token of that name, or nil.
func (o *Orders) Token(name string) *Token {
	if i := slices.IndexFunc(o.Tokens, func(t *Token) bool { return t.Name == name }); i >= 0 {
		return o.Tokens[i]
	}
	return nil
}

// TokenByID returns the valid token with that ID, or nil. It is not for concurrent use.
func (o *Orders) TokenByID(id string) *Token {
	if o.byID == nil {
		o.byID = make(map[string]*Token, len(o.Tokens))
		for _, t := range o.Tokens {
			o.byID[t.ID()] = t
		}
	}
	return o.byID[id]
}

// HasTooManyNames reports whether the tokens are over [MaxTokenBytes], as those of an imported folder can be.
func (o *Orders) HasTooManyNames() bool { return sizeOf(o.Tokens) > MaxTokenBytes }

func sizeOf(tokens []*Token) (size int) {
	for _, t := range tokens {
		size += len(t.Name) + len(t.Hash)
		for _, name := range t.Scope {
			size += len(name) + 2
		}
	}
	return size
}
