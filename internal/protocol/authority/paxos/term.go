package paxos

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/protocol/wire"
)

// A Term is the life of one ballot at its leader. It is all in memory: no process leads from what its disk says.
type Term struct {
	Ballot wire.Ballot
	Roster *cosign.Roster
	Set    []wire.Member // fixed by the claim
	Firm   bool          // see [isFirm]
	Began  time.Time     // when its claim ended

	Adopted uint64 // the last statement when the claim ended
	Lodged  uint64 // every statement up to here was stamped before, or is lodged under this ballot. None above is stamped

	ByCouriers bool // the last draft was lodged, or else the claim won, with their help

	// Quickest, unless it is nil, lists so many of the nearest witnesses, nearest first. It decides only the order of the asks.
	Quickest func(count int) ([]int, time.Duration)
	// Relays, unless it is nil, may carry drafts.
	Relays *tree.Root
	// Delivering, unless it is nil, is told of each draft that is with the relays, once rule 16 allows that.
	Delivering func(number, nonce uint64)
	// Shorten, unless it is nil, makes a draft fit one packet. It is called before the leader sends that to everyone.
	Shorten func(number uint64, d *wire.Draft)

	env       core.Env
	pacer     *pacer.Pacer
	set       []*Copy       // of each of Set
	followers []*Copy       // of the newest process of each replica that has answered, in the set or not
	lodgings  []*lodging    // of the statements after Lodged, in order
	check     *lodging      // one without a draft, or nil
	lastTook  time.Duration // by the last lodging
	eagerTo   uint64        // up to this statement, no repeat is put off
	witnessed time.Time     // a panel has admitted the ballot since then; or zero
}

// A Copy is how far one process follows the leader.
type Copy struct {
	wire.Copied
	Peer     core.Peer
	Since    time.Time // when the process was first known to run
	HeardAt  time.Time // when it last answered; or zero
	Followed time.Time // it has admitted the ballot since then; or zero
}

// NewTerm begins the term that a claim has won.
func NewTerm(env core.Env, p *pacer.Pacer, c *Claim, f *Findings, head uint64, lastTook time.Duration) *Term {
	t := &Term{
		Ballot: c.Ballot, Roster: c.Roster, Set: f.Set, Firm: f.Firm, Began: env.Clock.Now(),
		Adopted: head + uint64(len(f.Chain)), Lodged: f.Lodged, env: env, pacer: p, lastTook: lastTook,
	}
	if !c.IsHandDown() {
		t.witnessed = c.Began
	}
	for _, m := range f.Set {
		own := &Copy{Copied: wire.Copied{Life: m.Life}, Peer: core.Peer(m.Name), Since: c.Began}
		if c.HasHeard(m) {
			own.HeardAt, own.Followed = t.Began, c.Began
		}
		t.set = append(t.set, own)
	}
	t.followers = slices.Clone(t.set)
	return t
}

// Copy returns that of a replica's newest process, or nil if it has never answered.
func (t *Term) Copy(p core.Peer) *Copy {
	if i := slices.IndexFunc(t.followers, func(c *Copy) bool { return c.Peer == p }); i >= 0 {
		return t.followers[i]
	}
	return nil
}

// HearCopied takes a process's word. It answers something that was sent at that time.
func (t *Term) HearCopied(from core.Peer, m *wire.Copied, sent time.Time) *Copy {
	now, c := t.env.Clock.Now(), t.Copy(from)
	if c == nil || c.Life != m.Life {
		c = &Copy{Peer: from, Since: now}
		if i := slices.IndexFunc(t.set, func(c *Copy) bool { return c.Peer == from && c.Life == m.Life }); i >= 0 {
			c = t.set[i]
		}
		t.followers = append(slices.DeleteFunc(t.followers, func(c *Copy) bool { return c.Peer == from }), c)
	}
	c.Life, c.HeardAt = m.Life, now
	c.Seen = max(c.Seen, m.Seen)
	c.Has = max(c.Has, m.Has)
	c.Fed = max(c.Fed, m.Fed)
	if sent.After(c.Followed) {
		c.Followed = sent
	}
	return c
}

// MostOfSet reports whether something holds of most of the set.
func (t *Term) MostOfSet(holds func(*Copy) bool) bool {
	n := 0
	for _, c := range t.set {
		if holds(c) {
			n++
		}
	}
	return IsMost(n, len(t.set))
}

// Backed returns a time since which most of the set have followed this leader, and so had no successor. It may be zero.
func (t *Term) Backed() time.Time {
	now := t.env.Clock.Now()
	if age := -mostOf(t.set, func(c *Copy) time.Duration { return -now.Sub(c.Followed) }); age < time.Hour {
		return now.Add(-age)
	}
	return time.Time{}
}

// Checked returns a time before which no later leader had begun. It may be zero.
//
// A deposed leader can keep its set, so that takes the word of a panel too. Or it takes that of every replica
// that may lead, if those are known, and none has restarted since a panel gave it.
func (t *Term) Checked(mayLead []core.Peer) time.Time {
	var all time.Time
	if len(mayLead) > 0 {
		all = t.env.Clock.Now()
	}
	for _, p := range mayLead {
		if c := t.Copy(p); c == nil || c.Since.After(t.witnessed) {
			all = time.Time{}
		} else {
			all = core.Earliest(all, c.Followed)
		}
	}
	if t.witnessed.After(all) {
		all = t.witnessed
	}
	return core.Earliest(all, t.Backed())
}
