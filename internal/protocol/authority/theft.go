package authority

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A thief of the key does all that a replica does, so no rule can tell the two apart. Only the operator can: see [Config.Theft].
// Until then every order of the key counts. From then until the next key takes office:
//
//   - The replica hears only replicas that have the same declaration, and prove that with the next key.
//   - Of the plans in its journal it believes only the orders, since the thief may have sent them.
//   - A claim ignores orders that the next key has not sealed.
//   - The orders are reset once: no named token, the configured replicas, and the declared roster as the proposal, which no order can withdraw.
//   - Approvals prove themselves, so replicas gather them without a leader. Once a threshold have approved, fence.go shuts the thief out.
const (
	shareApprovalsEvery = time.Second
	// So many ballots without a certificate are more than an outage of the witnesses brings.
	suspiciousBallots = 8
	// longestCaching is the longest that a stock resolver keeps a record, whatever its TTL.
	longestCaching = 7 * 24 * time.Hour
)

// theft is a replica's state while a theft is declared.
type theft struct {
	declared atomic.Bool // see [Replica.TheftIsDeclared]

	file   []byte        // of the declared roster; nil unless one is
	digest cosign.Digest // of file

	// orders are those of the newest plan, once reset, with all the approvals that the replica has gathered. They are nil unless a theft is declared.
	orders  *orders.Orders
	base    *orders.Orders // from which they were made
	shareAt time.Time      // when the approvals next go to the other replicas
}

// TheftIsDeclared reports whether the operator has declared the key in office to be stolen. The replica then shows
// the proposed roster, and takes approvals, without a leader. It is safe for concurrent use.
func (r *Replica) TheftIsDeclared() bool { return r != nil && r.theft.declared.Load() }

func (r *Replica) hasDeclaration() bool {
	return r.config.Theft != nil && r.config.Theft.Authority != r.head.Roster.Authority
}

// believed returns what counts of a plan in the journal. A thief's could name a head or a roster that never comes. So one from
// before the reset counts for no more than a lost disk, but for its orders. Those of the replica that is furthest rank highest.
func (r *Replica) believed(p *wire.Plan) *wire.Plan {
	if !r.hasDeclaration() || p.Ballot.IsOld() {
		return p
	}
	if data := r.standby.Find(p.Orders); data != nil {
		r.blobs.Put(p.Orders, data)
	}
	o, err := orders.Parse(r.blobs.Get(p.Orders))
	if err == nil && r.isReset(o) {
		return p
	}
	return &wire.Plan{Rank: wire.Rank{Serial: r.head.Number}, Orders: p.Orders}
}

// noteTheft is called whenever the orders or the roster in office may have changed.
func (r *Replica) noteTheft() {
	t, next := &r.theft, r.config.Theft
	if !r.hasDeclaration() {
		t.declared.Store(false)
		t.file = nil
		t.orders = nil
		t.base = nil
		return
	}
	t.declared.Store(true)
	if t.file == nil {
		t.file = next.Bytes()
		t.digest = cosign.DigestOf(t.file)
	}
	r.blobs.Put(t.digest, t.file)
	base := r.standby.Orders
	if r.leading != nil {
		base = r.leading.orderBook.Current
	}
	if base == t.base && r.isReset(t.orders) {
		return
	}
	gathered := t.orders
	t.base = base
	t.orders = r.afterTheft(base)
	if gathered != nil && r.isReset(gathered) {
		t.orders = t.orders.WithApprovals(gathered)
	}
}

// isReset reports whether orders descend from the reset for the declared theft. Only replicas with that
// declaration hold such orders: any other refuses them in a plan, and takes the mark off those that it finds at the witnesses.
func (r *Replica) isReset(o *orders.Orders) bool {
	p := o.Proposal
	return p != nil && p.AfterTheft && p.Roster == r.config.Theft.ID() && p.From == r.head.Roster.ID()
}

// isOfUndeclaredTheft reports whether orders follow a theft that is not over, and that this replica's operator has not declared.
func (r *Replica) isOfUndeclaredTheft(o *orders.Orders) bool {
	p := o.Proposal
	return p != nil && p.AfterTheft && p.Roster != r.head.Roster.ID() && r.config.Theft == nil
}

// afterTheft returns the orders by which this replica goes, given those that it has found. It returns o itself if they stay.
func (r *Replica) afterTheft(o *orders.Orders) *orders.Orders {
	if r.isOfUndeclaredTheft(o) {
		unmarked := o.Clone()
		unmarked.Proposal = new(*o.Proposal)
		unmarked.Proposal.AfterTheft = false
		return unmarked
	}
	if !r.TheftIsDeclared() || r.isReset(o) {
		return o
	}
	present := r.head.Roster.ID()
	reset := o.Clone()
	reset.RevokeAll()
	reset.Replicas = r.config.Replicas
	reset.Revision = r.env.Rand.Uint64()
	reset.ProposedTo = present
	reset.Propose(&orders.Proposal{Nonce: r.env.Rand.Uint64(), From: present, Roster: r.config.Theft.ID(), File: r.theft.digest, AfterTheft: true})
	reset.Shelved = nil
	reset.Summed = r.genuineApprovals(o)
	// No replica writes a refusal that binds for so long.
	reset.DropBeyond(r.head.Number+2*r.statementsIn(bindsFor), r.env.Clock.Wall().Add(longestCaching).Unix())
	return reset
}

// genuineApprovals returns the sum of the declared roster's approvals in orders that a thief may have written, or zero unless all are genuine.
func (r *Replica) genuineApprovals(o *orders.Orders) cosign.Handover {
	present, next := r.head.Roster, r.config.Theft.ID()
	summed, err := o.Sum(r.env.Crypto.Add)
	if err != nil || summed.Summed.Roster != next {
		return cosign.Handover{}
	}
	sum := summed.Summed
	sum.Approvals.Signers = cosign.NewSet(len(present.Witnesses))
	copy(sum.Approvals.Signers, summed.Summed.Approvals.Signers)
	if !r.env.Crypto.Verify(present, cosign.ApprovalMessage(present.ID(), next), sum.Approvals)[0] {
		return cosign.Handover{}
	}
	return sum
}

// gatherApprovals adds those of other orders, which have been verified.
func (r *Replica) gatherApprovals(other *orders.Orders) {
	t := &r.theft
	if more := t.orders.WithApprovals(other); more != t.orders {
		t.orders = more
		r.choresAt = time.Time{}
	}
}

func (r *Replica) onPetition(from core.Peer, m *wire.Petition) {
	if !r.TheftIsDeclared() || !slices.Contains(r.others, from) {
		return
	}
	if theirs, err := orders.Parse(m.Orders); err == nil && r.isReset(theirs) {
		r.gatherApprovals(theirs)
	}
}

// tendTheft is one of the chores.
func (r *Replica) tendTheft() {
	r.noteTheft()
	r.explainStandstill()
	t := &r.theft
	switch {
	case !r.TheftIsDeclared():
	case r.leading != nil:
		if t.orders != r.leading.orderBook.Current && !r.handingOver() {
			r.leading.orderBook.Revise(t.orders, true)
		}
	case r.now.Before(t.shareAt), r.led() && t.orders == r.standby.Orders:
	default:
		t.shareAt = r.now.Add(shareApprovalsEvery)
		for _, part := range t.orders.Petitions() {
			r.env.Net.Send(&wire.Petition{Orders: part}, r.others...)
		}
	}
}

// explainStandstill tells the operator what to do about a thief. It decides nothing.
func (r *Replica) explainStandstill() {
	isHeldUp := !r.led() && r.now.Sub(r.standby.LedUntil) > timing.Restamp || r.leading != nil && r.stalledFor() > timing.Restamp
	isOutbid := isHeldUp && r.election.Poll.Ballots() >= suspiciousBallots
	absent := slices.DeleteFunc(slices.Clone(r.others), func(p core.Peer) bool { return slices.Contains(r.neighbours(), p) })
	switch {
	case r.now.Before(r.complaints.until.Add(-complaintLasts / 2)): // any other problem is more telling
	case !r.TheftIsDeclared() && isOutbid:
		r.complain(`every claim of the lead is outbid: unless other replicas run, somebody else has the authority's key: see "halden roster declare-theft"`)
	case !r.TheftIsDeclared():
	case r.config.Theft.Generation <= r.head.Roster.Generation || r.succession.Rejected == r.config.Theft.ID():
		r.complain("the roster that was declared after the theft cannot follow the one in office: declare another on every replica")
	case len(absent) > 0 && r.now.Sub(r.startedAt) > timing.Restamp:
		r.complain("a theft of the key is declared here, and not at " + addresses(absent) + ": declare it there too, or remove any replica that is lost or stolen")
	case isOutbid:
		r.complain("every claim of the lead is outbid, until the operators have approved the declared roster")
	}
}

var errTheftIsDeclared = fmt.Errorf("%w: a theft of the key is declared, and only another declaration on every replica can replace its roster", ErrConflict)
