// Package orders is all that the authority must remember beside its log: tokens, the proposed roster, the
// highest serial, the list of replicas, and what it has refused.
//
// [Orders] is a value that never changes once it is shared. kinds.go has what an operator can order, and
// encoding.go the entries in which witnesses and replicas keep the result.
package orders

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Orders are the state of all that has been ordered. The zero value has none.
type Orders struct {
	// Revision is drawn anew by each order but an approval, also by a repeat. An order that was sent at another revision may be a late copy.
	Revision uint64

	Tokens   []*Token    // oldest first
	Replicas []core.Peer // an access list, and no quorum; empty only before the first leader
	Serial   Serial      // the highest that a change has taken
	// OldKeysUntil is the Unix time until which caches may have DNSKEY records whose TTL has since been lowered, or 0.
	OldKeysUntil int64

	// The last [MaxEnded] of each, oldest first. They tell a repeated order from one with a misspelt name.
	Revoked []string // the names of tokens
	Removed []string // the addresses of replicas

	// Spent has the last [MaxSpent] secrets of revoked tokens, oldest first.
	Spent []Secret

	Proposal   *Proposal   // of the next roster; or nil
	ProposedTo cosign.Hash // the roster in office at the last proposal or withdrawal
	Approvals  []Approve   // of Proposal, in order of arrival
	// Summed is the sum of further approvals, or zero. Witnesses keep only that: one by one, 1,400 would cost the leader 360 MB.
	Summed cosign.Handover
	// Shelved has the sums of other rosters that were proposed to the one in office, oldest first. Each counts again if its roster is proposed again.
	Shelved []cosign.Handover

	Refusals     []Refusal     // oldest first
	RefusalFiles []RefusalFile // likewise
	Unlisted     uint64        // the highest [Refusal.Until] of one that was told, and is in neither

	byID map[string]*Token // nil until it is needed
}

// MaxEnded bounds [Orders.Revoked] and [Orders.Removed].
const MaxEnded = 1000

// withEnded returns a copy of such a list that ends with name.
func withEnded(list []string, name string) []string {
	list = append(slices.DeleteFunc(slices.Clone(list), func(other string) bool { return other == name }), name)
	return list[max(0, len(list)-MaxEnded):]
}

// A Secret is the beginning of a hash.
type Secret [16]byte

// MaxSpent is every token ten times over, and takes 3.4 MiB.
const MaxSpent = 10 * MaxTokens

// Spend adds s to [Orders.Spent].
func (o *Orders) Spend(s Secret) {
	if !o.IsSpent(s) {
		o.Spent = append(slices.Clip(o.Spent[max(0, len(o.Spent)+1-MaxSpent):]), s)
	}
}

// sinceTheStart is no secret. It stands first in [Orders.Spent] while that has every secret that was ever revoked.
var sinceTheStart = Secret([]byte("since the start."))

// BeginLog is for the first orders of a new log, in which nothing has been revoked.
func (o *Orders) BeginLog() { o.Spend(sinceTheStart) }

// KnowsEverySpent reports whether [Orders.Spent] is complete. Earlier releases forgot the secrets that they revoked.
func (o *Orders) KnowsEverySpent() bool { return o.IsSpent(sinceTheStart) }

// IsSpent reports whether s can serve no more.
func (o *Orders) IsSpent(s Secret) bool { return slices.Contains(o.Spent, s) }

// A Proposal puts a roster up for approval.
type Proposal struct {
	Nonce        uint64        // tells it from any other of the same roster
	From, Roster cosign.Hash   // the ids of the present roster and the next
	File         cosign.Digest // names the next roster's file
	Abandoned    bool          // it may take office though no replica has the log's whole history
	AfterTheft   bool          // the operator has declared it with a theft of the key, and the orders were reset then
}

// A Refusal binds the copies of a change that were sent before a statement was published.
type Refusal struct {
	Attempt wire.Attempt
	Until   uint64
}

// A RefusalFile names refusals that only the replicas keep. Its file is orders that have nothing else.
type RefusalFile struct {
	File  cosign.Digest
	Until uint64 // the highest in it
}

// Clone returns a copy to change. Its slices are shared, and must be replaced and not written to.
func (o *Orders) Clone() *Orders {
	c := *o
	c.Tokens = slices.Clip(o.Tokens)
	c.Replicas = slices.Clip(o.Replicas)
	c.Approvals = slices.Clip(o.Approvals)
	c.Refusals = slices.Clip(o.Refusals)
	c.RefusalFiles = slices.Clip(o.RefusalFiles)
	return &c
}

// Propose replaces the proposal, with its approvals. With nil there is none.
func (o *Orders) Propose(p *Proposal) {
	o.Proposal = p
	o.Approvals = nil
	o.Summed = cosign.Handover{}
}

// Has reports whether a token or the proposal has that nonce.
func (o *Orders) Has(nonce uint64) bool {
	return o.Proposal != nil && o.Proposal.Nonce == nonce || slices.ContainsFunc(o.Tokens, func(t *Token) bool { return t.Nonce == nonce })
}

// Strike takes out the token or the proposal that has a nonce.
func (o *Orders) Strike(nonce uint64) {
	if o.Proposal != nil && o.Proposal.Nonce == nonce {
		o.Propose(nil)
	}
	for _, t := range o.Tokens {
		if t.Nonce == nonce {
			o.Revoked = withEnded(o.Revoked, t.Name)
			o.Spend(Secret(t.Hash[:]))
		}
	}
	o.Tokens, o.byID = slices.DeleteFunc(slices.Clone(o.Tokens), func(t *Token) bool { return t.Nonce == nonce }), nil
}

// DropBeyond takes out the refusals that would bind beyond that statement, and ends [Orders.OldKeysUntil] by that Unix time.
func (o *Orders) DropBeyond(number uint64, unix int64) {
	if o.Unlisted > number {
		o.Unlisted = 0
	}
	o.OldKeysUntil = min(o.OldKeysUntil, unix)
	o.Refusals = slices.DeleteFunc(slices.Clone(o.Refusals), func(e Refusal) bool { return e.Until > number })
	o.RefusalFiles = slices.DeleteFunc(slices.Clone(o.RefusalFiles), func(a RefusalFile) bool { return a.Until > number })
}

// RevokeAll takes out every token.
func (o *Orders) RevokeAll() {
	o.Spent = slices.Clone(o.Spent)
	for _, t := range o.Tokens {
		o.Revoked = withEnded(o.Revoked, t.Name)
		o.Spent = append(o.Spent, Secret(t.Hash[:]))
	}
	o.Spent = o.Spent[max(0, len(o.Spent)-MaxSpent):]
	o.Tokens, o.byID = nil, nil
}

// Renew gives the token or the proposal that has a nonce another.
func (o *Orders) Renew(nonce, fresh uint64) {
	if p := o.Proposal; p != nil && p.Nonce == nonce {
		o.Proposal = new(*p)
		o.Proposal.Nonce = fresh
	}
	if i := slices.IndexFunc(o.Tokens, func(t *Token) bool { return t.Nonce == nonce }); i >= 0 {
		o.Tokens, o.byID = slices.Clone(o.Tokens), nil
		o.Tokens[i] = new(*o.Tokens[i])
		o.Tokens[i].Nonce = fresh
	}
}

// Lost returns the nonces of what next has revoked or withdrawn. A proposal that another replaces is not withdrawn.
func (o *Orders) Lost(next *Orders) (nonces []uint64) {
	if p := o.Proposal; p != nil && next.Proposal == nil {
		nonces = append(nonces, p.Nonce)
	}
	if len(next.Tokens) < len(o.Tokens) {
		for _, t := range o.Tokens {
			if next.TokenByID(t.ID()) == nil {
				nonces = append(nonces, t.Nonce)
			}
		}
	}
	return nonces
}
