package tree

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// A round is the leader's attempt to get one proposal signed. It stays open
// after the threshold, to learn who is alive and which relays do their work.
type round struct {
	adder
	id       wire.Round
	proposal *wire.Proposal
	carried  *wire.Proposal // as relays get it
	began    time.Time
	slack    time.Duration   // see [strain]
	delays   []time.Duration // of the scouts that have answered, beyond their round trips
	scouts   []*witness

	tallies   []*tally
	tallyOf   []*tally // by roster index
	pieceOf   []*part  // likewise
	carrierOf map[*witness]*carrier
	count     int  // the sum of the tallies' counts
	done      bool // it reached the threshold, or is no longer needed
	signers   cosign.Set

	failures int     // how often the total has failed to verify
	sampled  bool    // a report has been checked at random
	queue    []*part // parts that must be checked before they count

	overdue, short int  // of the signers expected by deadlines now past: all, and the missing
	dragging       bool // it has lasted longer than usual
	alarmed        bool
	usual          time.Duration // see [usualLength]
	wakeAt         time.Time
}

// Collect begins a round, which reroutes and retries by itself for five seconds.
// The caller stamps the statement anew and calls again, until [Root.Finished]
// has its aggregate.
func (r *Root) Collect(p *wire.Proposal) {
	if !r.leading || p.Stamp.Roster != r.roster.ID() || r.findRound(wire.RoundOf(&p.Stamp)) != nil {
		return
	}
	now := r.env.Clock.Now()
	if slices.ContainsFunc(r.rounds, func(o *round) bool { return o.id.Number == p.Stamp.Number }) {
		r.restampedAt = now
	}
	o := &round{
		adder:     adder{r.env.Crypto, r.roster, p.Stamp.Message()},
		id:        wire.RoundOf(&p.Stamp),
		proposal:  p,
		began:     now,
		slack:     r.strain.slack(),
		scouts:    r.scouts(now),
		tallyOf:   make([]*tally, len(r.witnesses)),
		carrierOf: map[*witness]*carrier{},
		pieceOf:   make([]*part, len(r.witnesses)),
	}
	var relays, direct []*witness
	for _, members := range r.crowds() {
		t := o.newTally(members)
		for _, w := range members {
			o.tallyOf[w.index] = t
		}
		for _, c := range t.carriers {
			relays, o.carrierOf[c.witness] = append(relays, c.witness), c
		}
		if !t.group.trusted() {
			t.direct++
			direct = append(direct, those(members, func(w *witness) bool { return w.expected(now) })...)
		}
		o.tallies = append(o.tallies, t)
	}
	o.usual = usualLength(o.tallies, r.roster.Threshold)
	for _, t := range o.tallies {
		t.judgeAt = now.Add(min(max(2*t.patience, o.usual)+deadlineSlack, roundLasts*3/4))
	}
	direct = append(direct, those(o.scouts, func(w *witness) bool { return w.group.trusted() })...)
	carried := *p
	carried.Relay = true
	if len(p.Changes) >= largeProposal && r.mostlySigned(o.id.Number) {
		carried.Changes = nil // most have them from the last round
	}
	o.carried = &carried
	r.ask(o.carried, relays)
	r.ask(p, direct)
	r.counters.Rounds++
	r.counters.AskedDirectly += uint64(len(direct))

	r.rounds = append(r.rounds, o)
	if len(r.rounds) > 2*maxRounds {
		r.rounds = slices.Delete(r.rounds, 0, 1)
	}
}

// mostlySigned reports whether an open round of that number has got over half way.
func (r *Root) mostlySigned(number uint64) bool {
	return slices.ContainsFunc(r.rounds, func(o *round) bool { return o.id.Number == number && 2*o.count > r.roster.Threshold })
}

func (o *round) newTally(members []*witness) *tally {
	now := o.began
	t := &tally{group: members[0].group, members: members, patience: patience(members) - deadlineSlack + o.slack}
	detour := time.Duration(0)
	if t.group != nil {
		t.spare = o.spareOf(t.group)
		for _, y := range t.group.relays {
			if y.warm(now) && y != t.spare {
				t.carriers = append(t.carriers, &carrier{relay: y, tally: t})
				detour = max(detour, y.trip())
			}
		}
	}
	if t.hearAt = core.Never; t.group.trusted() {
		t.hearAt = now.Add(detour*5/4 + o.slack/2)
	}
	t.patience += 2 * detour // at worst, the relay lies the opposite way
	// Changes take time to send and to apply.
	t.patience += deadlineSlack * time.Duration(len(o.proposal.Changes)) / (8 << 10)
	t.askAt = now.Add(t.patience)
	for _, w := range members {
		if w.expected(now) {
			t.expected++
		}
	}
	return t
}

// largeProposal is the size from which a second copy to every witness costs more
// time than it saves.
const largeProposal = 6 << 10

// spareOf returns the relay of g that is held in reserve this round, if any.
func (o *round) spareOf(g *group) *relay {
	if len(o.proposal.Changes) < largeProposal || len(g.relays) < 2 {
		return nil
	}
	// They take turns. One that is unproven cannot carry alone, and has to show
	// what it can do beside the other.
	spare := g.relays[o.id.Number%uint64(len(g.relays))]
	if !slices.ContainsFunc(g.relays, func(y *relay) bool { return y != spare && y.proven }) {
		return nil
	}
	return spare
}

// ask sends p to witnesses. A large proposal for many would fill the leader's link
// and keep it from Raft, so that goes without its changes. The witnesses fetch
// those, from each other if they can, and at a pace that the leader can keep.
func (r *Root) ask(p *wire.Proposal, witnesses []*witness) {
	if len(witnesses) == 0 {
		return
	}
	if size := len(p.Changes); size >= largeProposal && !p.Relay && !r.copies.AllowN(r.env.Clock.Now(), size*len(witnesses)) {
		p = &wire.Proposal{Stamp: p.Stamp, Statement: p.Statement}
	}
	r.env.Net.Send(p, peersOf(witnesses)...)
}

// Finished returns the rounds that have reached the threshold since the last call.
func (r *Root) Finished() []Result {
	finished := r.finished
	r.finished = nil
	return finished
}

// Forget says that no number up to this one needs signatures any more.
func (r *Root) Forget(number uint64) {
	for _, o := range r.rounds {
		if o.id.Number <= number {
			o.done = true
		}
	}
}

func (r *Root) findRound(id wire.Round) *round {
	for _, o := range slices.Backward(r.rounds) {
		if o.id == id {
			return o
		}
	}
	return nil
}

func (r *Root) onPiece(o *round, w *witness, m *wire.Piece) {
	if o.pieceOf[w.index] != nil {
		return
	}
	t, p := o.tallyOf[w.index], newPiece(w.index, m.Signature)
	o.pieceOf[w.index], p.tally = p, t
	t.pieces = append(t.pieces, p)
	if slices.Contains(o.scouts, w) {
		delay := r.env.Clock.Now().Sub(o.began) - w.trip()
		r.strain.note(delay)
		o.delays = append(o.delays, delay)
	}
	r.take(o, t, p)
}

// onReport takes a report only from a relay of this round, only about its own
// group, and only if it says more than its last. That bounds what a liar can cost.
func (r *Root) onReport(o *round, w *witness, m *wire.Report) {
	c := o.carrierOf[w]
	if c == nil {
		return
	}
	t := c.tally
	c.heard = true
	if len(m.Signers) == 0 || c.report != nil && (!c.usable() || len(m.Signers) <= len(c.report.signers)) {
		return
	}
	for i, signer := range m.Signers {
		// An honest relay can name a stranger too, if the group has just changed.
		if signer >= len(o.tallyOf) || o.tallyOf[signer] != t || i > 0 && signer <= m.Signers[i-1] {
			return
		}
	}
	o.queue = slices.DeleteFunc(o.queue, func(p *part) bool { return p == c.report })
	c.report = &part{from: w.index, tally: t, signers: m.Signers, signature: m.Signature}
	if r.env.Clock.Now().Sub(o.began) <= max(t.patience, o.usual)+o.excuse() { // a near group has time to spare
		c.onTime = len(m.Signers)
	}
	r.take(o, t, c.report)
}

func (r *Root) take(o *round, t *tally, p *part) {
	if t.judgeAt == core.Never {
		for _, i := range p.signers {
			r.witnesses[i].misses = 0 // it was only slow
		}
	}
	// An unproven relay's group is covered in another way, so its reports can wait.
	if !r.counts(o)(p) && (p == o.pieceOf[p.from] || o.failures > 0 || o.dragging) {
		o.queue = append(o.queue, p)
	}
	r.recount(o, t)
}

// counts is optimistic until it has a reason not to be. After one failed total
// nothing counts unchecked, and after two nothing but what was checked alone.
func (r *Root) counts(o *round) counts {
	return func(p *part) bool {
		w := r.witnesses[p.from]
		switch p.verdict {
		case unchecked:
			return o.failures == 0 && w.doubt == 0 && (p == o.pieceOf[p.from] || o.carrierOf[w].proven)
		case plausible:
			return o.failures <= 1
		}
		return p.verdict == valid
	}
}

func (r *Root) recount(o *round, t *tally) {
	o.count -= t.count
	t.recount(r.counts(o))
	o.count += t.count
}

func (r *Root) wakeRounds() time.Time {
	next := core.Never
	for _, o := range r.rounds {
		// Any check can bring the round to its threshold.
		r.finish(o)
		r.checkQueue(o)
		r.finish(o)
		now := r.env.Clock.Now()
		if !now.Before(o.wakeAt) {
			o.wakeAt = r.watch(o, now)
			r.finish(o)
		}
		if next = core.Earliest(next, o.wakeAt); len(o.queue) > 0 {
			next = now
		}
	}
	now := r.env.Clock.Now()
	r.rounds = slices.DeleteFunc(r.rounds, func(o *round) bool {
		return now.Sub(o.began) > roundLasts
	})
	return next
}
