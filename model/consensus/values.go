// Package consensus is a model of an authority with one ballot, and a checker that tries its every state in
// small worlds. journal/one-consensus.md is its design.
//
//   - values.go and state.go are what nodes say and hold;
//   - rules.go is the rules, and steps.go what nodes do within them;
//   - world.go is all that can happen next;
//   - promises.go is what must hold, and rescue.go shows that no state is a dead end;
//   - search.go is the checker, and story.go prints what it finds.
package consensus

import (
	"cmp"
	"math/bits"
)

// A content is what one statement adds to the log.
type content uint8

const (
	empty    content = iota + 1 // nothing. Two leaders' empty statements behind one chain have the same bytes
	change                      // the one change, which is sent with the one token
	handover                    // the one next roster
)

// A chain is up to maxNumbers contents, the first in the lowest two bits. A statement
// names all history before it, so a chain also stands for its last statement.
type chain uint8

const maxNumbers = 4

func (c chain) number() uint8        { return uint8(bits.Len8(uint8(c))+1) / 2 }
func (c chain) upTo(n uint8) chain   { return c & (1<<(2*n) - 1) }
func (c chain) after(n uint8) chain  { return c >> (2 * n) }
func (c chain) with(x content) chain { return c | chain(x)<<(2*c.number()) }
func (c chain) extends(d chain) bool { return c.upTo(d.number()) == d }
func (c chain) rivals(d chain) bool  { return !c.extends(d) && !d.extends(c) }
func (c chain) has(x content) bool   { return c.count(x) > 0 }

func (c chain) count(x content) (n int) {
	for ; c != 0; c = c.after(1) {
		if content(c.upTo(1)) == x {
			n++
		}
	}
	return n
}

// signers returns the roster that signs c's last statement.
func (c chain) signers() rosters {
	if c.upTo(c.number() - 1).has(handover) {
		return next
	}
	return first
}

// rosters is a set of the two rosters.
type rosters uint8

const (
	first rosters = 1 << iota
	next
)

// A ballot is a roster's generation, a count and a sub-ballot, and they compare in that order.
// Each claim has the next count, so that also stands for the random number.
type ballot uint8

const (
	ofNextRoster ballot = 1 << 7
	lastSub             = 3
	lastCount           = 15
)

func ballotAt(count uint8) ballot { return ballot(count) << 2 }
func (b ballot) count() uint8     { return uint8(b>>2) & lastCount }
func (b ballot) sub() uint8       { return uint8(b) & lastSub }
func (b ballot) claim() ballot    { return b &^ lastSub }

func (b ballot) roster() rosters {
	if b&ofNextRoster != 0 {
		return next
	}
	return first
}

// entries is a set of the things that orders can hold.
type entries uint8

const (
	revocation entries = 1 << iota // of the token
	refusal                        // of the change
	withdrawal                     // of the next roster
	repeat                         // of the order that added the token. It is sent after the revocation, whether or not that has arrived
)

// A rank names one version of the orders.
type rank struct {
	ballot ballot // of their writer; 0 if there are none
	serial uint8  // from 1, within that ballot
}

func (a rank) compare(b rank) int {
	return cmp.Or(cmp.Compare(a.ballot, b.ballot), cmp.Compare(a.serial, b.serial))
}

// orders are one version of the escrow.
type orders struct {
	rank
	head    chain // certified, and includes all that their writer adopted
	recall  rank  // of the last orders that were written to readmit witnesses
	entries entries
}

type draft struct {
	ballot ballot // 0 if there is none
	chain  chain
}

// A holding is what a witness has for a claim, and also the sum of what a claim has been shown.
type holding struct {
	stamped chain             // the newest statement that a vote or a certificate shows
	drafts  [maxNumbers]draft // at each number, that of the highest ballot
	orders  orders            // the highest
}

func (h holding) plus(g holding) holding {
	h.stamped = max(h.stamped, g.stamped)
	for i, d := range g.drafts {
		if d.ballot > h.drafts[i].ballot {
			h.drafts[i] = d
		}
	}
	if g.orders.compare(h.orders.rank) > 0 {
		h.orders = g.orders
	}
	return h
}

// A plan is all that a successor needs of a leader. Replicas copy it whole.
type plan struct {
	ballot ballot
	chain  chain  // what the leader has adopted and drafted. Within a ballot it only grows
	lodged uint8  // the chain may be stamped up to this number, and in the model it is at once
	orders orders // the newest that the leader has written, or else those that it adopted
}

func newer(p, q plan) plan {
	if cmp.Or(cmp.Compare(p.ballot, q.ballot), cmp.Compare(p.chain, q.chain), p.orders.compare(q.orders.rank), cmp.Compare(p.lodged, q.lodged)) < 0 {
		return q
	}
	return p
}

func (p plan) stamps() chain       { return p.chain.upTo(p.lodged) }
func (p plan) draft(n uint8) draft { return draft{p.ballot, p.chain.upTo(n)} }

func (p plan) holding() holding {
	h := holding{stamped: p.stamps(), orders: p.orders}
	for n := p.lodged + 1; n <= p.chain.number(); n++ {
		h.drafts[n-1] = p.draft(n)
	}
	return h
}
