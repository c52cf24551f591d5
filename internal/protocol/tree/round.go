package tree

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// A round that is done stays open for fullAfter, which is over the round trip of any
	// able witness. One that is not is given up after roundLasts, when its stamp is stale.
	fullAfter  = time.Second
	roundLasts = cosign.Freshness
)

// A round is the leader's attempt to have one stamp signed.
//
// It hopes that all parts are right, counts them unverified, and spends one pairing on the
// total, and in a large roster one on the first half. If either fails, or [sweepFrom] comes first, it goes over to an [inspection].
type round struct {
	id       wire.Round
	proposal *wire.Proposal
	began    time.Time // when it was first sent; the ladder counts from here
	sweepAt  time.Time // when it stops waiting for relays: [sweepFrom] after began, unless it began late
	closeAt  time.Time // roundLasts after began, or fullAfter after its result

	// A handover's round outlasts its roster, to make its full certificate.
	roster    *cosign.Roster
	witnesses []*witness

	tallies    []*tally    // one for each group, nearest first
	tallyOf    []*tally    // by roster index
	pieces     []*part     // by roster index: the first that came directly, or nil
	asks       []askCount  // by roster index
	relayed    cosign.Set  // those who are left to the relays: they were on no probation when it began, and not at the [Root.edge]
	asked      int         // the sum of the asks that have been sent
	count      int         // the sum of the tallies' counts
	checkAt    int         // the count at which they are next verified
	distrusted []*part     // the pieces of distrusted witnesses, which are in no tally
	inspection *inspection // nil while the round hopes

	reportedAt time.Time        // when a relay last spoke; zero once the leader has given them up, and in a small roster
	couriersAt time.Time        // when the next couriers are sent
	couriers   map[int]*courier // by roster index: see couriers.go

	result *cosign.Aggregate // the first that reached the threshold, or nil

	hurried     bool // see [hurryEvery]
	starved     bool // see [round.leaveRelaysOut]
	triesAbsent bool // false after a slow round: it has no time to spare, and its third step asks them anyway
	superseded  bool // its statement has a newer stamp
	judged      bool // see [Root.judge]
}

// An askCount counts the direct asks of one witness, and the pieces that it sent back.
type askCount struct {
	sent, answered int
	last           time.Time // when it was last asked
}

// A tally is one group's share of a round.
type tally struct {
	members  []*witness
	indices  []int // theirs, ascending
	carriers []*carrier
	couriers []*courier

	best  *part // the report with the most signers, or nil
	count int   // the members that are in best, or have an unmarked piece

	step  step      // its next
	askAt time.Time // when that is taken

	// The second step is due at timeout, or sooner if no relay even acknowledges
	// the proposal. Neither is ever after [sweepFrom].
	due, timeout time.Time

	expected int       // how many members were likely to answer
	doneBy   time.Time // when they should have, which for a near group is before timeout
}

// A carrier is one relay's share of a round.
type carrier struct {
	*post
	report *part // its largest, or nil
	onTime *part // the same, as it was at the group's timeout
}

func (o *round) done() bool { return o.result != nil }

func (r *Root) newRound(p *wire.Proposal, groups []*group) *round {
	now, n := r.env.Clock.Now(), len(r.witnesses)
	o := &round{
		id: wire.RoundOf(&p.Stamp), proposal: p, began: now, sweepAt: now.Add(sweepFrom), closeAt: now.Add(roundLasts),
		roster: r.roster, witnesses: r.witnesses,
		tallyOf: make([]*tally, n), pieces: make([]*part, n), asks: make([]askCount, n), relayed: cosign.NewSet(n),
		checkAt: r.roster.Threshold, hurried: r.lossy && n <= mostAtOnce,
		triesAbsent: !r.pacer.Slow(), couriersAt: now.Add(sweepFrom), couriers: map[int]*courier{},
	}
	if o.checkAt > longInspection {
		o.checkAt /= 2
	}
	// No group is due before the one that a healthy round ends with. To ask a nearer one
	// sooner would not make the round shorter.
	last := groups[(r.roster.Threshold-1)/r.groupSize()]
	soonest := Timeout(last.trip, last.detour())
	for _, g := range groups {
		detour := g.detour()
		t := &tally{members: g.members, indices: g.indices, askAt: now, due: now.Add(Timeout(detour, 0)), timeout: now.Add(max(soonest, Timeout(g.trip, detour)))}
		t.doneBy = now.Add(Timeout(g.trip, detour))
		if o.hurried {
			t.due, t.timeout = now.Add(hurryEvery), now.Add(hurryEvery)
		}
		for _, p := range g.posts {
			t.carriers = append(t.carriers, &carrier{post: p})
		}
		for _, w := range g.members {
			o.tallyOf[w.Index] = t
			if w.probation == 0 {
				o.relayed.Add(w.Index)
			}
			if w.Expected(now) {
				t.expected++
			}
		}
		o.tallies = append(o.tallies, t)
	}
	if n > fewestForDelivery {
		o.reportedAt = now
	}
	for _, i := range r.edge() {
		o.relayed.Remove(i)
	}
	return o
}

// has reports whether there is no need to ask the witness at index i, a member of t.
// Its own piece is enough, even if that is wrong. In an inspection, only a verified report is.
func (o *round) has(t *tally, i int) bool {
	if o.inspection != nil {
		return o.pieces[i] != nil || o.inspection.signers.Has(i)
	}
	return o.pieces[i] != nil || t.reported(i)
}

func (t *tally) reported(i int) bool { return t.best.lists(i) }

func (r *Root) onPiece(o *round, w *witness, m *wire.Piece) {
	o.asks[w.Index].answered++
	if o.pieces[w.Index] != nil {
		return
	}
	p, t := newPiece(w.Index, m.Signature), o.tallyOf[w.Index]
	o.pieces[w.Index] = p
	o.putOffCouriers(r.env.Clock.Now())
	switch {
	case w.distrust.holds(r.env.Clock.Now()):
		p.distrusted, o.distrusted = true, append(o.distrusted, p)
	case o.inspection != nil:
		o.inspection.offer(p)
	case !t.reported(w.Index):
		t.count++
		o.count++
	}
}

// onReport takes a relay's sum of some of its own group, if that is its largest yet.
func (r *Root) onReport(o *round, w *witness, m *wire.Report) {
	if c := o.couriers[w.Index]; c != nil {
		c.hear(w.Index, m)
	}
	for _, t := range o.tallies {
		for _, c := range t.carriers {
			if c.relay != w || c.ended {
				continue
			}
			if !o.reportedAt.IsZero() {
				o.reportedAt = r.env.Clock.Now()
			}
			t.acknowledged()
			if len(m.Signers) <= c.report.size() || !ascendingWithin(m.Signers, t.indices) {
				continue
			}
			c.report = &part{from: w.Index, signers: m.Signers, signature: m.Signature}
			if !r.env.Clock.Now().After(t.timeout) {
				c.onTime = c.report
			}
			if o.inspection == nil && c.report.size() > t.best.size() && o.mayReplace(t, c.report) {
				t.best = c.report
				o.recount(t)
			}
		}
	}
}

// mayReplace reports whether a larger report may take the place of t's best. In a round that is
// done it must list all whom that does, or the full certificate would lack a signer of the first.
func (o *round) mayReplace(t *tally, report *part) bool {
	return !o.done() || t.best == nil || ascendingWithin(t.best.signers, report.signers)
}

// ascendingWithin reports whether some is a subsequence of all.
func ascendingWithin(some, all []int) bool {
	for _, i := range all {
		if len(some) > 0 && some[0] == i {
			some = some[1:]
		}
	}
	return len(some) == 0
}

func (o *round) recount(t *tally) {
	o.count -= t.count
	t.count = 0
	for _, p := range o.parts(nil, t) {
		t.count += p.size()
	}
	o.count += t.count
}

// parts appends what counts in t: its best report, and the unmarked pieces beside that.
func (o *round) parts(parts []*part, t *tally) []*part {
	if t.best != nil {
		parts = append(parts, t.best)
	}
	for _, i := range t.indices {
		if p := o.pieces[i]; p != nil && !p.distrusted && !t.reported(i) {
			parts = append(parts, p)
		}
	}
	return parts
}

// advance does all that is due in a round, and returns when there will be more.
func (r *Root) advance(o *round) time.Time {
	now := r.env.Clock.Now()
	judgeAt, closing := o.began.Add(sweepFrom), !now.Before(o.closeAt)
	if closing && !o.done() {
		r.close(o, nil)
		return core.Never
	}
	total := r.total(o, now, closing)
	switch {
	case total != nil && !o.done():
		a := total.aggregate()
		o.result, o.closeAt = &a, now.Add(fullAfter)
		r.finished = append(r.finished, Result{o.proposal.Stamp, a})
		r.rounds = slices.DeleteFunc(r.rounds, func(other *round) bool { return other.id.Number == o.id.Number && !other.done() })
	case total != nil:
		r.close(o, total)
		return core.Never
	}
	next := o.watchRelays(now)
	next = core.Earliest(next, r.climb(o, now), r.sendCouriers(o, now), o.closeAt)
	if !o.judged && now.Before(judgeAt) {
		next = core.Earliest(next, judgeAt)
	} else if !o.judged {
		r.judge(o, now)
	}
	if o.inspection != nil && o.inspection.busy {
		// Not at once, so that the replica reads its messages between two slices.
		return r.env.Clock.Now().Add(time.Millisecond)
	}
	return next
}

// total returns a verified sum if the round needs one now and can have it: one that
// reaches the threshold for the first time or, at closing, one of everybody.
func (r *Root) total(o *round, now time.Time, closing bool) *sum {
	// A round that is done is verified again at sweepFrom. The reports that have come since
	// have kept members from being asked, and are about to be judged.
	sweeping := closing || !now.Before(o.sweepAt)
	if o.inspection == nil && (o.done() && sweeping || !o.done() && o.count >= o.checkAt) {
		var parts []*part
		for _, t := range o.tallies {
			parts = o.parts(parts, t)
		}
		switch total := newSum(r.env.Crypto, o.roster, &o.proposal.Stamp); {
		case total.add(parts) != nil:
			r.counters.Searches++
			r.beginInspection(o, now)
		case total.count < o.roster.Threshold:
			o.checkAt = o.roster.Threshold
		case sweeping:
			o.inspection = &inspection{sum: total, clean: true}
		default:
			return total
		}
	}
	// Nor is it worth waiting for relays once the distrusted could make up the threshold.
	if o.inspection == nil && !o.done() && (sweeping || o.count+o.repairable(now) >= o.roster.Threshold) {
		r.beginInspection(o, now)
	}
	if o.inspection == nil {
		return nil
	}
	r.continueInspection(o, now, closing)
	if !o.done() && o.inspection.count >= o.roster.Threshold || closing && !o.inspection.busy {
		return o.inspection.sum
	}
	return nil
}
