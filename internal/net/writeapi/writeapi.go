// Package writeapi is the authority's HTTP API for everything but reading the
// log, and its client. Any replica answers.
//
//	POST   /changes            + make a change, and wait for its statement
//	GET    /changes/KEY        + what became of a change; with ?wait=1, wait for its statement; ?sum= is from Halden-Queued
//	POST   /bundle             + many of those two, each with its own answer, as lines of JSON
//	GET    /time                 nothing but the header Halden-Time, which every answer has
//	GET    /tree                 the groups, relays and witnesses as this replica sees them
//	GET    /reach/WITNESS        whether a witness answers at its address, and this replica's clock
//	PUT    /handover           * propose the roster in the body as the next
//	DELETE /handover           * withdraw the proposal
//	DELETE /handover/history   * let the proposal ?roster=ID go ahead though no replica has the whole history
//	GET    /handover             the proposal, and who has approved it
//	GET    /handover/roster      the proposed roster's file, or with ?from=ID of the present one perhaps its difference
//	GET    /handover/approvals   the [Approvers] of the proposed roster, and of those that it has replaced
//	POST   /handover/approvals   an operator's [Approval], which speaks for itself
//	GET    /replicas           * the replicas, and which of them can take over at once; with ?removed=1, the addresses of former ones
//	PUT    /replicas/ADDRESS   * add a replica
//	DELETE /replicas/ADDRESS   * remove one
//	PUT    /serial/SERIAL      * count that serial as the highest so far, for a hidden primary's versions
//	PUT    /serial/SERIAL/FROM * the same, and name the server that has the right zone: primary, standby or both
//	GET    /tokens             * the named tokens; with ?revoked=1, the names of former ones
//	POST   /tokens             * add the [Token] in the body
//	DELETE /tokens/NAME        * revoke one
//
// Requests marked * need "Authorization: Bearer TOKEN" with the main token or an administrator's, and those
// marked + with any. Those marked *, but for GET, are orders, and get 428 without Halden-Sent. Each named token has idempotency keys of its own. A change also needs an
// Idempotency-Key, and is either text as package zone reads it or, with the type
// application/octet-stream, what [snapshot.AppendEdits] writes. The status 422
// means that the gate has refused it; ?force=1 overrides the gate's policy.
//
// Answers are JSON, and errors are one line of text. The status 429 means that changes
// are coming faster than they can be published, that a large one's key is queued, or that a token's uploads take all its room:
// send it again after Retry-After. Any other
// from 400 to 499 means that nothing was done and that asking again is no use. After any
// other failure the request may or may not have taken effect, and is safe to repeat.
//
// The only yes to a change is a [Receipt] with a number. A change that is queued and not yet published gets 503: see queued.go.
//
// Begin with server.go, which has the routes, or with [Client].
package writeapi

import "errors"

// A Receipt with a number confirms a change. One without answers a question, and says only that the change is queued.
type Receipt struct {
	Key string `json:"key"`
	// Number is the statement that published it, or 0 while it waits.
	Number uint64 `json:"number,omitempty"`
	// Warning says if the change has DNSSEC signatures that have expired, or soon will, or has Unmatched edits.
	Warning string `json:"warning,omitempty"`
	// Unmatched lists up to ten removals that found nothing to remove. The change is made all the same.
	Unmatched []string `json:"unmatched,omitempty"`
}

// An Approval is an operator's consent to the proposed roster.
type Approval struct {
	Witness   string `json:"witness"`
	Signature []byte `json:"signature"` // of cosign.ApprovalMessage, by the witness's key
}

// A Refusal says that the request has not taken effect, and never will.
type Refusal struct {
	Status int
	Reason string
}

func (r *Refusal) Error() string { return r.Reason }

// ErrNotSafe says that an order is in effect, but that an old disk could still undo it.
var ErrNotSafe = errors.New("it is in effect, but not yet safe: too few witnesses have it yet, and an old disk could undo it. Repeat the command until it succeeds")

// ZoneKey begins the idempotency key of a difference from one whole zone to another. The root
// of that first zone follows, and the change is refused with 412 unless it is made to exactly that
// zone. All tokens that may edit every name share those keys.
const ZoneKey = "zone from "

const (
	keyHeader  = "Idempotency-Key"
	binaryType = "application/octet-stream"

	// retryAfter is in seconds. The next statement makes room.
	retryAfter = "1"

	// With the status 503, this header stands for [ErrNotSafe].
	orderHeader, inEffect = "Halden-Order", "in-effect"
)
