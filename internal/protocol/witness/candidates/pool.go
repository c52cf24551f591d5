// Package candidates holds the stamped statements past a witness's certified head, in whatever order they arrive,
// and applies each to its parent. It finds out what is valid, and decides nothing about signing.
//
//   - pool.go admits, examines and drops candidates, within bounds;
//   - faults.go makes the evidence against one that does not follow from its parent;
//   - rehearsal.go applies a draft before its stamp has come.
package candidates

import (
	"errors"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/evidence"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/ledger"
)

const (
	// Max and MaxAtNumber bound the candidates that the witness holds besides its own votes.
	Max         = 8 * cosign.Window
	MaxAtNumber = 4
)

// Config is what a [Pool] needs of its witness.
type Config struct {
	Ledger   *ledger.Ledger
	Evidence *evidence.Collector
	Gatherer *payload.Gatherer
	Behind   func() bool // whether the witness is catching up

	Vote  func(number uint64) *cosign.Stamp // of what the witness has signed there, or nil
	Votes func() int                        // how many its record has

	Examined func(*Candidate)                   // is told of each, once it has a tip or a fault
	Refuse   func(held string, s *cosign.Stamp) // is told of a stamp that has waited in vain
}

// A Pool is a deterministic part of a [core.Machine].
type Pool struct {
	env    core.Env
	config Config
	head   *ledger.Tip // the witness's

	all       List        // all are past head
	rehearsed *ledger.Tip // the last draft, if it is past head and has no stamp yet; or nil
}

// New returns an empty pool, which can only be looked at until [Pool.Start].
func New(env core.Env, head *ledger.Tip) *Pool { return &Pool{env: env, head: head} }

// Start is for when the witness has its other parts, which look at the pool in turn.
func (p *Pool) Start(config Config) { p.config = config }

// All returns the candidates. The caller must not add or remove any.
func (p *Pool) All() List { return p.all }

// Admit makes a candidate of a proposal that is known to be the authority's. It
// returns nil if the statement is malformed or there is no room.
func (p *Pool) Admit(from core.Peer, proposal *wire.Proposal) *Candidate {
	core.Assert(proposal.Stamp.Number > p.head.Number, "a candidate is past the head")
	c := p.all.Find(&proposal.Stamp)
	if c == nil {
		statement, err := cosign.ParseStatement(proposal.Statement)
		if err != nil {
			return nil
		}
		c = &Candidate{Parsed: statement, Since: p.env.Clock.Now()}
		c.Stamp, c.Statement = proposal.Stamp, proposal.Statement
		c.Gathering = payload.NewGathering(statement, proposal.Stamp.Number)
		p.config.Evidence.Contradict(&proposal.Stamp)
		if !p.makeRoom(c) {
			return nil
		}
		p.all = slices.Insert(p.all, p.all.upTo(c.Number()), c)
	}
	p.config.Gatherer.TakeChanges(&c.Gathering, from, proposal)
	c.From = from
	p.config.Gatherer.NoteDemand(p.env.Clock.Now())
	return c
}

// makeRoom drops a candidate if c would break a bound, and reports whether c fits.
func (p *Pool) makeRoom(c *Candidate) bool {
	spare := func(o *Candidate) bool { return o.Tip == nil && !p.VotedFor(o) }
	among := p.all.At(c.Number())
	if len(among) < MaxAtNumber {
		if len(p.all) < Max+p.config.Votes() {
			return true
		}
		among = p.all
	}
	// A witness that is far behind has most use for the newest, so the oldest goes.
	i := slices.IndexFunc(among, spare)
	if i < 0 {
		return p.VotedFor(c)
	}
	oldest := among[i]
	p.GiveUp(oldest)
	p.all = slices.DeleteFunc(p.all, func(o *Candidate) bool { return o == oldest })
	return true
}

// VotedFor reports whether c is one of the witness's votes. The authority can stamp the same
// statement with any number of false roots, and those are not.
func (p *Pool) VotedFor(c *Candidate) bool {
	vote := p.config.Vote(c.Number())
	return vote != nil && evidence.SameClaim(vote, &c.Stamp)
}

// ParentOf returns the state of the log that c says it extends. Right after the
// head there is only one that it may.
func (p *Pool) ParentOf(c *Candidate) *ledger.Tip {
	if c.Number() == p.head.Number+1 {
		return p.head
	}
	if parent := p.all.Valid(c.Number()-1, c.Parsed.History); parent != nil {
		return parent.Tip
	}
	return nil
}

var errWrongStamp = errors.New("the stamp names a log or a roster that the statement does not")

// Examine applies c to its parent, once, as soon as it has all that this takes.
// It reports whether c has been examined.
func (p *Pool) Examine(c *Candidate) bool {
	if c.Tip != nil || c.Fault != nil {
		return true
	}
	parent := p.ParentOf(c)
	if parent == nil {
		// The log moves on while a witness catches up. Each statement whose changes were sent
		// for only at its turn would take round trips of its own.
		if c.Asked != nil && p.config.Behind() && p.RoomToHold(&c.Gathering) {
			p.config.Gatherer.GatherChanges(&c.Gathering)
		}
		return false
	}
	var batch ledger.Batch
	if c.Parsed.History != parent.Root {
		c.Fault = ledger.ErrFork // no need to wait for a payload
	} else {
		var isHere bool
		batch, isHere = p.config.Gatherer.GatherBatch(&c.Gathering)
		if !isHere {
			return false
		}
		tip, err := p.extend(parent, c, batch)
		switch {
		case err != nil:
			c.Fault = err
		case tip.Checkpoint != c.Stamp.Checkpoint || c.Parsed.Roster != c.Stamp.Roster:
			c.Fault = errWrongStamp
		default:
			c.Tip = tip
		}
	}
	if c.Fault != nil {
		p.proveFault(c, parent, p.env.Work.Concat(batch.Data(), c.Changes))
	}
	p.config.Examined(c)
	return true
}

// SetHead drops the candidates that the head has passed, and takes the tips from
// those on a branch that lost, so that they are examined again and found out.
func (p *Pool) SetHead(head *ledger.Tip) {
	p.head = head
	if p.rehearsed != nil && p.rehearsed.Number <= head.Number {
		p.rehearsed = nil
	}
	passed := p.all[:p.all.upTo(head.Number)]
	for _, c := range passed {
		p.GiveUp(c)
		p.config.Evidence.JudgePassed(&c.Stamp)
	}
	p.all = slices.Delete(p.all, 0, len(passed))
	for _, c := range p.all {
		if c.Tip == nil {
			continue
		}
		if parent := p.ParentOf(c); parent == nil || parent.Root != c.Parsed.History {
			c.Tip = nil
		}
	}
}

// StampsAt returns the stamps of the candidates of a number.
func (p *Pool) StampsAt(number uint64) (stamps []*cosign.Stamp) {
	for _, c := range p.all.At(number) {
		stamps = append(stamps, &c.Stamp)
	}
	return stamps
}

// VotedStamps returns the stamps of the candidates that the witness has voted for.
func (p *Pool) VotedStamps() (stamps []*cosign.Stamp) {
	for _, c := range p.all {
		if p.VotedFor(c) {
			stamps = append(stamps, &c.Stamp)
		}
	}
	return stamps
}

// GiveUp stops waiting to answer the stamp on c, if there is one.
func (p *Pool) GiveUp(c *Candidate) {
	if c.Asked != nil {
		p.config.Refuse(c.Held, c.Asked)
		c.Asked, c.Held = nil, ""
	}
}

// NewestTip returns the log as the last valid candidate leaves it, or the head.
func (p *Pool) NewestTip() *ledger.Tip {
	for _, c := range slices.Backward(p.all) {
		if c.Tip != nil {
			return c.Tip
		}
	}
	return p.head
}

// maxLarge candidates may hold over [ledger.LargeBatch] each. An honest authority has no more pending.
const maxLarge = cosign.Window

// RoomToHold reports whether c may take its payload now. If not, it waits until an earlier
// statement has been published.
func (p *Pool) RoomToHold(c *payload.Gathering) bool {
	if !c.IsLarge() {
		return true
	}
	large := 0
	for _, o := range p.all {
		isSame := &o.Gathering == c
		if isSame && p.VotedFor(o) {
			return true
		}
		if !isSame && (len(o.Changes) > ledger.LargeBatch || o.Tip != nil && o.IsLarge()) {
			large++
		}
	}
	return large < maxLarge
}

// PendingAfter returns the votes past a number, lowest first, and as many valid rivals as
// there is room for beside them. With those, an asker learns of an equivocation from any
// peer that saw it, and not only from those on its own side. A leader's claim also gets
// the valid ones that the witness could not sign, or it might stamp others in their place.
func (p *Pool) PendingAfter(number uint64, forClaim bool) (pending []wire.Proposal) {
	past, room := p.all[p.all.upTo(number):], wire.MaxPending
	for _, c := range past {
		if p.VotedFor(c) {
			room--
		}
	}
	for _, c := range past {
		if p.VotedFor(c) {
			pending = append(pending, c.proposal())
		} else if room > 0 && c.Tip != nil && (forClaim || c.Live && len(p.all.At(c.Number())) > 1) {
			pending, room = append(pending, c.proposal()), room-1
		}
	}
	return pending[max(0, len(pending)-wire.MaxPending):]
}
