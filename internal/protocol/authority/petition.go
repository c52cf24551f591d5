package authority

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A thief of the key can outbid every claim, or write orders that list other replicas, and only a guard ends that. A guard needs an approved roster, and so that must not need a leader.
// So replicas that are besieged keep the proposal and its approvals in a petition, which they pass among themselves.
// An approval of the roster in their plan begins one too, if they are most, and all their claims are outbid.
// It binds nobody. The next leader takes it as it would a late order: only if no other order has come between.
const (
	// Replicas are besieged once they have seen siegeBallots, and had no leader for siegeAfter. An outage of the witnesses shows fewer.
	siegeBallots, siegeAfter = 8, 2 * time.Second
	// strangerAfter is longer than a leader takes from its claim to its first orders.
	strangerAfter = 5 * time.Second
	petitionEvery = time.Second
)

// A petition is the orders of a plan, with what operators have since ordered about the roster.
type petition struct {
	*orders.Orders
	plan     wire.Rank // on which the first order was taken
	revision uint64    // of that plan's orders
	serial   uint64    // counts the proposals and withdrawals. While it is 0 there are only approvals, and no operator has said that there is a thief
}

func (p *petition) rank() wire.Rank {
	return wire.Rank{Ballot: wire.Ballot{Count: p.serial, Random: p.Revision}}
}

type siege struct {
	outbid   bool      // most replicas are in touch, and every claim of theirs is outbid
	ballots  int       // how many the replica has seen since it last had a leader
	friendAt time.Time // when the orders of the highest ballot were last seen to have the next key's seal
	petition *petition // or nil
	sendAt   time.Time
	theirs   map[core.Peer]*orders.Orders // what each other replica's petition had, when it was last heard
	waiting  []petitioner

	besieged atomic.Bool // see [Replica.Besieged]
}

// A petitioner waits until most replicas have its order.
type petitioner struct {
	order orders.Order
	until time.Time
	done  func(error)
}

// Besieged reports whether somebody else keeps the replicas that are in touch from leading. They
// then take orders about a change of the key without a leader. It is safe for concurrent use.
func (r *Replica) Besieged() bool { return r != nil && r.siege.besieged.Load() }

// isPetitioned reports whether the replica may give its petition as the proposal.
func (r *Replica) isPetitioned() bool { return r.Besieged() && r.siege.petition != nil }

// isOrdered reports whether the authority's operator has given an order in a siege.
func (s *siege) isOrdered() bool { return s.petition != nil && s.petition.serial > 0 }

// mayBreakSiege reports whether a guard would now keep the thief out.
func (r *Replica) mayBreakSiege() bool { return r.isPetitioned() && r.approvedNext() != nil }

var errKeptByFew = fmt.Errorf("%w: this replica keeps the order, and goes by it, but too few others have it", ErrUnavailable)

// petition takes an order in a siege. It calls done exactly once, and never with success.
func (r *Replica) petition(order orders.Order, file []byte, done func(error)) {
	s := &r.siege
	p := petition{Orders: r.standby.orders, plan: r.standby.plan.Rank, revision: r.standby.orders.Revision}
	if s.petition != nil {
		p = *s.petition
	}
	p.Orders = p.Clone()
	changed, err := order.Apply(p.Orders, r.env.Rand.Uint64())
	if err != nil {
		done(err)
		return
	}
	if e, proposes := order.(*orders.Propose); proposes {
		r.blobs.put(e.File, file)
	}
	if _, approves := order.(*orders.Approve); !approves && (changed || p.serial == 0) {
		p.serial, p.Revision = p.serial+1, r.env.Rand.Uint64()
	}
	s.waiting = append(s.waiting, petitioner{order, r.now.Add(requestTimeout), done})
	r.keepPetition(&p)
}

func (r *Replica) keepPetition(p *petition) {
	r.siege.petition, r.siege.sendAt = p, time.Time{}
	r.noteOrders()
}

// onPetition merges another replica's petition with this one's, or with the leader's orders.
func (r *Replica) onPetition(from core.Peer, m *wire.Petition) {
	s := &r.siege
	o, err := orders.Parse(m.Orders)
	if err != nil || !slices.Contains(r.others, from) {
		return
	}
	theirs := &petition{o, m.Plan, m.Revision, m.Serial}
	if r.leading != nil {
		if next := r.granted(theirs, r.orders()); next != r.orders() {
			r.revise(next, true)
		}
		return
	}
	own := s.petition
	if r.led() || own == nil && r.standby.plan.Above(m.Plan) && r.standby.orders.Revision != m.Revision {
		return // the orders have moved on
	}
	if s.theirs == nil {
		s.theirs = map[core.Peer]*orders.Orders{}
	}
	heard := o
	if earlier := s.theirs[from]; earlier != nil && earlier.Revision == o.Revision {
		heard = o.WithApprovals(earlier) // they may come in several messages
	}
	if s.theirs[from] = heard; own == nil || theirs.rank().Above(own.rank()) {
		next := r.standby.orders.Clone()
		next.Revision, next.Proposal, next.ProposedTo, next.Approvals, next.Summed = o.Revision, o.Proposal, o.ProposedTo, o.Approvals, o.Summed
		if own != nil {
			next = next.WithApprovals(own.Orders)
		}
		theirs.Orders = next
		r.keepPetition(theirs)
	} else if next := own.WithApprovals(o); next != own.Orders {
		r.keepPetition(&petition{next, own.plan, own.revision, own.serial})
	}
}

// granted returns a leader's orders with a petition, which may be nil. It returns o itself if that adds nothing.
func (r *Replica) granted(p *petition, o *orders.Orders) *orders.Orders {
	if p == nil || r.handingOver() {
		return o
	}
	if p.revision == o.Revision && p.ProposedTo == r.head.Roster.ID() {
		kept := o
		o = o.Clone()
		o.Propose(p.Proposal)
		o.Revision, o.ProposedTo = r.env.Rand.Uint64(), p.ProposedTo
		o = o.WithApprovals(kept)
	}
	return o.WithApprovals(p.Orders)
}

// endSiege is for when the replica takes a plan. Its leader may not have all the approvals.
func (r *Replica) endSiege() {
	s := &r.siege
	if s.petition != nil && r.leading == nil {
		r.sendPetition()
	}
	s.outbid, s.ballots, s.petition, s.theirs = false, 0, nil, nil
	s.besieged.Store(false)
}

func (r *Replica) sendPetition() {
	p := r.siege.petition
	for _, body := range p.Petitions() {
		r.env.Net.Send(&wire.Petition{Plan: p.plan, Revision: p.revision, Serial: p.serial, Orders: body}, r.others...)
	}
}

// askWhoLeads asks a witness for its orders. A claim of the very ballot that it has promised disturbs nobody.
func (r *Replica) askWhoLeads(witness core.Peer, promised wire.Ballot) {
	if !r.hasNextKey() || r.led() || r.claim != nil || promised != r.candidacy.highest || promised.Generation != r.head.Roster.Generation {
		return
	}
	m := &wire.Claim{Ballot: promised, Nonce: r.poll.nonce, Published: r.poll.highest}
	if copy(m.Signature[:], r.sign(r.head.Roster, new(m.Warrant()).Signed(r.head.Roster))) > 0 {
		r.env.Net.Send(m, witness)
	}
}

// hearWhoLeads takes the answer. A leader that has the next key is no thief, and changes the key itself.
func (r *Replica) hearWhoLeads(m *wire.Promise) {
	for _, l := range m.Orders {
		if vouches, _ := r.seals.NextVouches(r.head.Roster.Origin, &l); vouches && !r.candidacy.highest.Claim().Above(l.Ballot) {
			r.siege.friendAt = r.now
		}
	}
}

// strangerLeads reports whether the replica has a next key, and is kept from the lead by somebody who has not shown that.
func (r *Replica) strangerLeads() bool {
	c := &r.candidacy
	return r.hasNextKey() && (c.ousted || !c.unlisted && (c.highest.Above(r.standby.Promised) || !slices.Contains(r.replicas(), r.env.Self))) &&
		min(r.now.Sub(r.siege.friendAt), r.now.Sub(r.standby.ledUntil)) > strangerAfter
}

const allOutbid = `every claim of the lead is outbid: unless other replicas run, somebody else has the authority's key, so change it`

// considerSurrender is for a leader whose renewals are all outbid. It takes the orders for a change of the key only while all the
// replicas can vouch for its lead, since no witness does. Otherwise those take a siege, which none begins while it leads.
func (r *Replica) considerSurrender() {
	if r.poll.ballots < 2*siegeBallots || r.stalledFor() < strangerAfter || r.now.Sub(r.leading.term.Began) < strangerAfter || r.now.Sub(r.candidacy.defeatAt) > strangerAfter {
		return
	}
	if r.complain(allOutbid); r.hasNextKey() && !r.Current() && r.approvedNext() == nil {
		r.stepDown("every renewal is outbid")
	}
}

// tendSiege is one of the chores.
func (r *Replica) tendSiege() {
	s := &r.siege
	if r.leading != nil {
		r.considerSurrender()
	}
	if !r.poll.isAnswered(r.now) && !r.Besieged() {
		s.friendAt = r.now // it cannot tell
	}
	// A minority may just be cut off from a leader, unless the log stands still.
	outbid := s.ballots >= siegeBallots && (r.hasMajority() || r.poll.ballots >= siegeBallots) && !r.candidacy.unlisted
	keptOut := outbid || r.strangerLeads() || r.mayBreakSiege() && r.claim != nil
	besieged := keptOut && !r.led() && r.now.Sub(r.standby.ledUntil) > siegeAfter &&
		!slices.ContainsFunc(r.inTouch(), func(n peers.Neighbour) bool { return n.Led })
	s.outbid = besieged && outbid && r.hasMajority()
	if s.besieged.Store(besieged); besieged && outbid && r.now.After(r.complaints.until.Add(-complaintLasts/2)) { // any other problem is more telling
		r.complain(allOutbid)
	}
	if s.petition != nil && !r.now.Before(s.sendAt) {
		s.sendAt = r.now.Add(petitionEvery)
		r.sendPetition()
	}
	waiting := s.waiting
	s.waiting = nil
	for _, w := range waiting {
		have := rank(s.petition != nil && hasDone(s.petition.Orders, w.order))
		for _, p := range r.others {
			have += rank(s.theirs[p] != nil && hasDone(s.theirs[p], w.order))
		}
		_, withdraws := w.order.(*orders.Withdraw) // see [errMayBeOutranked]
		switch {
		case paxos.IsMost(have, len(r.replicas())) && (!withdraws || have == len(r.replicas())) && !r.candidacy.unlisted && slices.Contains(r.replicas(), r.env.Self): // else the client must go on to those that are listed
			w.done(ErrNotSafe)
		case have > len(r.inTouch()):
			w.done(errKeptByFew)
		case r.now.After(w.until):
			w.done(errWaiting)
		default:
			s.waiting = append(s.waiting, w)
		}
	}
}

func hasDone(o *orders.Orders, order orders.Order) bool {
	changed, err := order.Apply(o.Clone(), 0)
	return !changed && err == nil
}
