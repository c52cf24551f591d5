// Package canvass takes a claim to the witnesses and the replicas, until they answer. Package paxos judges the answers.
package canvass

import (
	"maps"
	"time"

	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// askClaimEvery is for a witness that has not answered.
	askClaimEvery = 300 * time.Millisecond
	// SummonEvery is for a replica.
	SummonEvery = 30 * time.Millisecond
	// ReplicasFor is how long a claim waits for replicas that are in touch.
	ReplicasFor = 300 * time.Millisecond
)

// Config is what a [Canvass] needs of its replica.
type Config struct {
	Env    core.Env
	Pacer  *pacer.Pacer
	Peers  *peers.Peers
	Signer *signer.Signer
	Due    func(time.Time) // asks for a step by then
}

// A Canvass is the asking for one claim or hand-down. It is a deterministic part of a [core.Machine].
type Canvass struct {
	*paxos.Claim

	config    Config
	question  wire.Claim   // its signature is zero until that is made
	askedAt   []time.Time  // of each witness, for the question's nonce
	askAt     time.Time    // when any is next due
	summonAt  time.Time    // likewise, of the replicas
	summoned  int          // how often they have been asked
	forgetful map[int]bool // the witnesses that have said so
	carrying
}

// New has asked nobody yet.
func New(config Config, c *paxos.Claim) *Canvass {
	return &Canvass{Claim: c, config: config, question: wire.Claim{Ballot: c.Ballot, Renews: c.Renews}, forgetful: map[int]bool{}}
}

// Sign has the question to the witnesses signed, and reports whether it is.
func (c *Canvass) Sign() bool {
	q := &c.question
	if q.Signature != [64]byte{} {
		return true
	}
	signature, ready := c.config.Signer.TrySign(c.Roster, new(q.Warrant()).Signed(c.Roster))
	copy(q.Signature[:], signature)
	return ready
}

// Summon asks the replicas that have not promised, and now and then those that have: they may have let go of what they named.
func (c *Canvass) Summon(now time.Time) {
	c.ForgetReplicas(func(s paxos.Standing) bool {
		n, inTouch := c.config.Peers.Last(s.Peer)
		return s.Peer != c.config.Env.Self && (!inTouch || n.Life != s.Life) && now.Sub(c.Began) > ReplicasFor
	})
	if now.Before(c.summonAt) {
		c.config.Due(c.summonAt)
		return
	}
	m := &wire.Summons{Ballot: c.Ballot, Renews: c.Renews}
	for _, n := range c.config.Peers.InTouch(c.config.Peers.Speaking()) {
		if !c.HasHeard(n.Member()) || c.summoned%16 == 0 {
			c.config.Env.Net.Send(m, n.Peer)
		}
	}
	c.summonAt, c.summoned = now.Add(SummonEvery), c.summoned+1
	c.config.Due(c.summonAt)
}

// AskWitnesses asks those whose turn has come. They leave out the statements up to published, and the orders of that rank.
// No witness is asked twice within leastGap.
func (c *Canvass) AskWitnesses(now time.Time, priority pacer.Priority, leastGap time.Duration, published uint64, orders wire.Rank) {
	q := &c.question
	if c.IsHandDown() {
		panic("canvass: a hand-down asks no witness")
	}
	if q.Nonce != c.Nonce {
		q.Nonce = c.Nonce
		c.askedAt = make([]time.Time, len(c.Roster.Witnesses))
		c.askAt = time.Time{}
	}
	if now.Before(c.askAt) {
		c.config.Due(c.askAt)
		return
	}
	q.Published = published
	q.Orders = orders
	gap := max(askClaimEvery, leastGap)
	c.askAt = now.Add(gap)
	m := new(*q)
	for i, at := range c.askedAt {
		switch due := at.Add(gap); {
		case c.Answered.Has(i):
		case due.After(now):
			c.askAt = core.Earliest(c.askAt, due)
		case !at.IsZero() && c.config.Pacer.IsBehind() && now.Sub(due) < gap: // its answer may be waiting to be read
			c.askAt = core.Earliest(c.askAt, now.Add(SummonEvery))
		case !c.config.Pacer.Ready(priority):
			c.askAt = c.config.Pacer.ReadyAt(priority)
			c.config.Due(c.askAt)
			return
		default:
			c.askedAt[i] = now
			c.config.Pacer.Send(m, core.Witness(c.Roster, i))
		}
	}
	c.config.Due(c.askAt)
}

// NoteForgetful takes a witness's word that it answers no claim until a leader has readmitted it.
func (c *Canvass) NoteForgetful(from core.Peer) {
	if i, listed := c.Roster.Index(string(from)); listed {
		c.forgetful[i] = true
	}
}

// LacksForgetful returns how many witnesses are forgetful, if the claim has long lacked only those. Otherwise it returns 0.
func (c *Canvass) LacksForgetful(now time.Time) int {
	if now.Sub(c.Began) < carryAfter {
		return 0
	}
	maps.DeleteFunc(c.forgetful, func(i int, _ bool) bool { return c.Answered.Has(i) })
	if short := c.Roster.Threshold - c.Answered.Count(); short > 0 && len(c.forgetful) >= short {
		return len(c.forgetful)
	}
	return 0
}
