package tree

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Collect begins a round, which reroutes and retries by itself for five seconds.
// The caller stamps the statement anew and calls again, until [Root.Finished]
// has its aggregate.
func (r *Root) Collect(p *wire.Proposal) {
	if !r.leading || p.Stamp.Roster != r.roster.ID() || r.findRound(wire.RoundOf(&p.Stamp)) != nil {
		return
	}
	if len(p.Changes) >= largeProposal && len(r.groups) == 0 {
		r.planAtOnce()
	}
	o := r.newRound(p)
	if o.large() || r.lastRoundWasBad() {
		r.sound(o.began)
	}
	r.rounds = append(r.rounds, o)
	if len(r.rounds) > 2*maxRounds {
		r.rounds = slices.Delete(r.rounds, 0, 1)
	}
	var relays []*witness
	for _, t := range o.tallies {
		for _, c := range t.carriers {
			relays = append(relays, c.witness)
		}
		if t.spare != nil && o.large() {
			r.env.Net.Probe(t.spare.peer)
		}
	}
	r.askRelays(o, relays...)
	scouts := slices.SortedFunc(maps.Keys(o.scouts), func(a, b *witness) int { return a.index - b.index })
	// Two messages: the packets of one that is sent twice would be put together once.
	r.ask(o, toAsk, scouts...)
	r.ask(o, toAsk, scouts...)
	// The distant ones first, since the round will be waiting for them.
	for _, t := range slices.Backward(o.tallies) {
		if o.star || !t.group.trusted() {
			r.askMissing(o, t, o.began)
		}
	}
	r.counters.Rounds++
}

func (r *Root) newRound(p *wire.Proposal) *round {
	now := r.env.Clock.Now()
	if slices.ContainsFunc(r.rounds, func(o *round) bool { return o.id.Number == p.Stamp.Number }) {
		r.restampedAt = now
	}
	o := &round{
		adder:     adder{r.env.Crypto, r.roster, p.Stamp.Message()},
		id:        wire.RoundOf(&p.Stamp),
		proposal:  p,
		began:     now,
		scouts:    r.drawScouts(now),
		tallyOf:   make([]*tally, len(r.witnesses)),
		pieceOf:   make([]*part, len(r.witnesses)),
		carrierOf: map[*witness]*carrier{},
	}
	r.usePreview(o)
	o.mostlyHeld = o.large() && r.mostlySigned(o.id.Number)
	for _, w := range r.witnesses {
		if w.expected(now) {
			o.expected++
		}
	}
	r.forecast(o)
	for _, members := range r.crowds() {
		o.addTally(members)
	}
	o.usual = usualLength(o.tallies, r.roster.Threshold)
	return o
}

// forecast decides, from what earlier scouts and probes have shown, how far a new
// round can be left to the relays, and how much time it must allow.
func (r *Root) forecast(o *round) {
	o.delay, o.slack = r.strain.delay(), r.strain.slack()
	o.slow = o.delay+r.relayTrip() > directDelay
	if delay, needed := r.remoteness(o); needed && (o.slow || o.large()) {
		o.delay, o.slow, o.remote = max(o.delay, delay), true, true
	}
	o.star = r.wantsStar(o)
	if o.star {
		// Without a relay, the delay is suffered once rather than three times.
		o.slack = min(max(o.delay*3/2, deadlineSlack), longestSlack)
	}
	o.silence = o.slack / 2
	if r.troubled(o.began) {
		o.silence = max(o.silence, 3*deadlineSlack) // the scouts may not have shown it yet
	}
}

// usualLength is the time by which a round in which nothing fails is over.
func usualLength(tallies []*tally, threshold int) (usual time.Duration) {
	for _, t := range slices.SortedFunc(slices.Values(tallies), func(a, b *tally) int { return cmp.Compare(a.patience, b.patience) }) {
		if threshold > 0 {
			threshold, usual = threshold-t.expected, t.patience
		}
	}
	return usual
}

// mostlySigned reports whether an open round of that number has got over half way.
func (r *Root) mostlySigned(number uint64) bool {
	return slices.ContainsFunc(r.rounds, func(o *round) bool { return o.id.Number == number && 2*o.count > r.roster.Threshold })
}

// addTally gives a crowd its share of the round: its relays, and its deadlines.
func (o *round) addTally(members []*witness) {
	t := &tally{group: members[0].group, members: members, hearFrom: core.Never}
	t.previewed = o.previewed(t.group) && !o.remote
	for _, w := range members {
		o.tallyOf[w.index] = t
		if w.expected(o.began) {
			t.expected++
		}
	}
	var detour time.Duration // the round trip to its furthest relay
	// In a remote round, relays would double the witnesses' work on a large proposal, and be too late.
	if t.group != nil && !(o.remote && o.large()) {
		t.spare = o.spareOf(t)
		for _, y := range t.group.relays {
			if (y.briefed() || y.proven) && y != t.spare {
				o.addCarrier(t, y)
				detour = max(detour, y.trip())
			}
		}
	}
	if (t.group.trusted() || o.frugal() && len(t.carriers) > 0) && !o.star {
		t.hearFrom = o.began.Add(detour * 5 / 4)
	}
	t.patience = o.patienceWith(t, detour).Round(deadlineStep)
	o.tallies = append(o.tallies, t)
}

// Changes take time to send and to apply: a [deadlineSlack] for so many bytes.
const bytesPerSlack = 8 << 10

// patienceWith is how long t's pieces may take, by way of a relay that is detour away.
func (o *round) patienceWith(t *tally, detour time.Duration) time.Duration {
	if o.remote && len(t.carriers) == 0 {
		return patience(t.members) + o.delay // with more, a second volley would be too late
	}
	changes := o.proposal.Changes
	if t.previewed {
		changes = o.rest
	}
	way := patience(t.members) - deadlineSlack + 2*detour // at worst, the relay lies the opposite way
	work := deadlineSlack * time.Duration(len(changes)) / bytesPerSlack
	return way + work + o.slack
}

func (o *round) addCarrier(t *tally, y *relay) {
	c := &carrier{relay: y, tally: t, vouched: y.proven}
	t.carriers, o.carrierOf[y.witness] = append(t.carriers, c), c
}

// spareOf returns the relay of t that is held in reserve this round, if any. In a
// star, the leader's own ask takes its place, so that witnesses get no more than usual.
func (o *round) spareOf(t *tally) *relay {
	g := t.group
	if (!o.large() || t.previewed) && !o.star || len(g.relays) < 2 {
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
