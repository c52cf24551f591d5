package orders

import (
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

var (
	// ErrConflict means that the request contradicts an earlier one.
	ErrConflict = errors.New("conflict")
	// ErrInvalid means that the request can never be granted.
	ErrInvalid = errors.New("refused")
)

// An Order is an operator's request: a pointer to one of the structs in this file.
type Order interface {
	wire.Message
	// Apply carries it out on a clone, and reports whether anything was left to do. nonce names what it creates.
	Apply(o *Orders, nonce uint64) (changed bool, err error)
}

// Affirms returns the nonce of the token or the proposal that the success of an order shows to stand, or 0. It has been applied to o.
func Affirms(order Order, o *Orders) uint64 {
	switch e := order.(type) {
	case *AddToken:
		return o.Token(e.Name).Nonce
	case *Propose, *Approve, *AbandonHistory:
		return o.Proposal.Nonce
	}
	return 0
}

// AddToken lets a bearer submit changes.
type AddToken struct{ Token }

func (e *AddToken) Apply(o *Orders, nonce uint64) (bool, error) {
	t, old := e.Token, o.Token(e.Name)
	all := append(o.Tokens, &t)
	switch twin := slices.IndexFunc(o.Tokens, func(other *Token) bool { return other.Hash == t.Hash }); {
	case t.Equal(old):
		return false, nil
	case old != nil:
		return false, fmt.Errorf("%w: there is another token called %s: revoke it first, or choose a new name", ErrConflict, t.Name)
	case twin >= 0:
		return false, fmt.Errorf("%w: that secret is %s's already", ErrConflict, o.Tokens[twin].Name)
	case o.IsSpent(Secret(t.Hash[:])):
		return false, fmt.Errorf("%w: that secret has been revoked: make a new one", ErrConflict)
	case len(all) > MaxTokens || sizeOf(all) > MaxTokenBytes:
		return false, fmt.Errorf("%w: there can be at most %d tokens, and %d MiB of them", ErrInvalid, MaxTokens, MaxTokenBytes>>20)
	}
	t.Nonce = nonce
	o.Tokens = all
	o.byID = nil
	return true, nil
}

// RevokeToken ends the token of that name.
type RevokeToken struct{ Name string }

func (e *RevokeToken) Apply(o *Orders, _ uint64) (bool, error) {
	t := o.Token(e.Name)
	if t != nil {
		o.Strike(t.Nonce)
	}
	return t != nil, nil
}

// Propose puts a roster up for approval, in place of any other.
type Propose struct{ Proposal }

func (e *Propose) Apply(o *Orders, nonce uint64) (bool, error) {
	if p := o.Proposal; p != nil && p.Roster == e.Roster {
		return false, nil
	}
	o.Propose(&Proposal{Nonce: nonce, From: e.From, Roster: e.Roster, File: e.File})
	o.unshelve()
	o.ProposedTo = e.From
	return true, nil
}

// Withdraw takes back the proposal to the roster with that id.
type Withdraw struct{ From cosign.Hash }

func (e *Withdraw) Apply(o *Orders, _ uint64) (bool, error) {
	had := o.Proposal != nil
	o.Propose(nil)
	o.ProposedTo = e.From
	return had, nil
}

// Approve records an operator's verified approval.
type Approve struct {
	Roster    cosign.Hash      // the id of the proposed one
	Witness   int              // its index in the present roster
	Signature cosign.Signature // of [cosign.ApprovalMessage]
}

func (e *Approve) Apply(o *Orders, _ uint64) (bool, error) {
	if p := o.Proposal; p == nil || p.Roster != e.Roster {
		return false, fmt.Errorf("%w: that roster is no longer proposed", ErrConflict)
	}
	if o.Approved(e.Witness) {
		return false, nil
	}
	o.Approvals = append(o.Approvals, *e)
	return true, nil
}

// AbandonHistory lets the proposed roster, which has that id, take office though no replica has the log's whole history.
type AbandonHistory struct{ Roster cosign.Hash }

func (e *AbandonHistory) Apply(o *Orders, _ uint64) (bool, error) {
	old := o.Proposal
	if old == nil || old.Roster != e.Roster {
		return false, fmt.Errorf(`%w: no roster with that id is proposed: see "halden roster proposal"`, ErrConflict)
	}
	o.Proposal = new(*old)
	o.Proposal.Abandoned = true
	return !old.Abandoned, nil
}

// AddReplica lets a replica join.
type AddReplica struct{ Peer core.Peer }

func (e *AddReplica) Apply(o *Orders, _ uint64) (bool, error) {
	if slices.Contains(o.Replicas, e.Peer) {
		return false, nil
	}
	if len(o.Replicas) >= wire.MaxReplicas {
		return false, fmt.Errorf("%w: there can be at most %d replicas", ErrInvalid, wire.MaxReplicas)
	}
	o.Replicas = append(o.Replicas, e.Peer)
	return true, nil
}

// RemoveReplica takes one off the list. With Force, that is whatever becomes of the log's history.
type RemoveReplica struct {
	Peer  core.Peer
	Force bool
}

func (e *RemoveReplica) Apply(o *Orders, _ uint64) (bool, error) {
	if !slices.Contains(o.Replicas, e.Peer) {
		return false, nil
	}
	o.Replicas = slices.DeleteFunc(slices.Clone(o.Replicas), func(p core.Peer) bool { return p == e.Peer })
	o.Removed = withEnded(o.Removed, string(e.Peer[1:]))
	return true, nil
}
