package fsm

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// Bounds on the tokens. A large registry has a few thousand registrars.
const (
	MaxTokens    = 10_000
	MaxTokenName = 63
	MaxScope     = 500 // names of one token, which keeps an entry within a message

	maxRecords = MaxTokens + 2 // with the marker, and the record of lost refusals
)

// A Token lets its bearer submit changes.
type Token struct {
	Name  string            // the operator's for it
	Hash  [sha256.Size]byte // of the secret
	Scope []snapshot.Name   // it may edit these names and those below them; if there are none, all

	MayForce bool // it may override the gate's policy
}

// Equal reports whether other, which may be nil, is the same token with the same rights.
func (t *Token) Equal(other *Token) bool {
	return other != nil && t.Name == other.Name && t.Hash == other.Hash && slices.Equal(t.Scope, other.Scope) && t.MayForce == other.MayForce
}

const maxTokenID = MaxTokenName + len(" (0123456789abcdef)")

// ID tells t from an earlier or a later token of the same name, unless that has the same secret.
func (t *Token) ID() string { return fmt.Sprintf("%s (%x)", t.Name, t.Hash[:8]) }

// SetToken adds a token or, without a hash, revokes the one of that name.
type SetToken struct {
	Revision uint64 // the entry does nothing unless this is [State.Revision]
	Token
}

func (t *Token) code(c *wire.Codec) {
	c.String(&t.Name, MaxTokenName)
	c.Fixed(t.Hash[:])
	wire.List(c, &t.Scope, MaxScope, func(n *snapshot.Name) { c.String((*string)(n), 255) })
}

func (e *SetToken) Code(c *wire.Codec) {
	wire.Number(c, &e.Revision)
	e.Token.code(c)
	if c.More(e.MayForce) {
		c.Bool(&e.MayForce)
	}
}

// Revokes reports whether e is the revocation of an operator's token.
func (e *SetToken) Revokes() bool {
	return e.Hash == [sha256.Size]byte{} && e.IsNamed()
}

// Token returns the token of that name, or nil.
func (st *State) Token(name string) *Token {
	if i := slices.IndexFunc(st.Tokens, func(t *Token) bool { return t.Name == name }); i >= 0 {
		return st.Tokens[i]
	}
	return nil
}

// HasToken reports whether the token with that ID is still valid.
func (st *State) HasToken(id string) bool { return st.TokenByID(id) != nil }

// TokenByID returns the valid token with that ID, or nil.
func (st *State) TokenByID(id string) *Token {
	name, _, _ := strings.Cut(id, " ")
	if t := st.Token(name); t != nil && t.ID() == id {
		return t
	}
	return nil
}

func (st *State) setToken(e *SetToken) {
	if e.Revision != st.Revision {
		return
	}
	st.Revision, st.Tokens = st.Revision+1, slices.DeleteFunc(st.Tokens, func(t *Token) bool { return t.Name == e.Name })
	if e.Hash != [sha256.Size]byte{} && len(st.Tokens) < maxRecords {
		st.Tokens = append(st.Tokens, &e.Token)
	}
}
