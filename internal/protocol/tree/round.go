package tree

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A round is the leader's attempt to get one proposal signed. It stays open
// after the threshold, to learn who is alive and which relays do their work.
type round struct {
	adder
	id       wire.Round
	proposal *wire.Proposal
	began    time.Time

	previewedBy map[*group]uint64 // see [round.previewed]
	rest        []byte            // the changes that those groups lack
	mostlyHeld  bool              // it is large, and most witnesses have its changes from an earlier stamp

	// What the scouts of earlier rounds showed: see [strain].
	delay, slack time.Duration
	slow         bool // the way through a relay would take too long
	remote       bool // it needs witnesses whose paths have grown long: see remote.go
	copies       int  // in a volley; this one is kept up to date
	star         bool // see [Root.wantsStar]

	scouts map[*witness]*scout
	strain strain        // those of them that have answered
	excuse time.Duration // how much more slack they show that it needs

	silence    time.Duration // how long a relay may take to answer, beyond its round trip
	heard      int           // how many have
	hearWithin time.Duration // how long they have shown that they need, or 0

	calledAt, answeredAt time.Time  // when it last probed for stand-ins, and by when all can answer
	volunteers           []*witness // those that have, in that order

	tallies   []*tally
	tallyOf   []*tally // by roster index
	pieceOf   []*part  // likewise
	carrierOf map[*witness]*carrier
	expected  int       // how many witnesses are likely to sign
	count     int       // the sum of the tallies' counts
	done      bool      // it reached the threshold, or is no longer needed
	grewAt    time.Time // when a part last came
	signers   cosign.Set
	took      time.Duration // to reach the threshold, or 0

	failures           int     // how often the total has failed to verify
	sampled            bool    // a report has been checked at random
	inLots, spoiltLots int     // the pieces that have been checked by the lot, and the lots that failed
	queue              []*part // parts that must be checked before they count

	overdue, short int  // of the signers expected by deadlines now past: all, and the missing
	dragging       bool // it has lasted longer than usual
	resounded      bool // it has sent its probes a second time
	alarmed        bool
	usual          time.Duration // by when it is over if nothing fails
	wakeAt         time.Time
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
	r.noteAnswer(o, w)
	if o.pieceOf[w.index] != nil {
		return
	}
	t, p := o.tallyOf[w.index], newPiece(w.index, m.Signature)
	o.pieceOf[w.index], p.tally = p, t
	t.pieces = append(t.pieces, p)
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
	r.noteHeard(o, c)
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
	if r.env.Clock.Now().Sub(o.began) <= max(t.patience, o.usual)+o.excuse { // a near group has time to spare
		c.onTime = len(m.Signers)
	}
	r.take(o, t, c.report)
}

func (r *Root) take(o *round, t *tally, p *part) {
	if t.judged {
		for _, i := range p.signers {
			r.witnesses[i].misses = 0 // it was only slow
		}
	}
	if r.needsCheck(o, p) {
		o.queue = append(o.queue, p)
	}
	r.recount(o, t)
	o.grewAt = r.env.Clock.Now()
	if o.excuse > 0 && o.nearlyDone(r.roster.Threshold) {
		o.wakeAt = core.Earliest(o.wakeAt, o.grewAt.Add(deadlineSlack))
	}
}

// counts is optimistic until it has a reason not to be. After one failed total
// nothing counts unchecked, and after two nothing but what was checked alone.
func (r *Root) counts(o *round) counts {
	return func(p *part) bool {
		w := r.witnesses[p.from]
		switch p.verdict {
		case unchecked:
			return o.failures == 0 && w.doubt == 0 && (p == o.pieceOf[p.from] || o.carrierOf[w].vouched)
		case plausible:
			return o.failures <= 1
		}
		return p.verdict == valid
	}
}

func (r *Root) recount(o *round, t *tally) {
	before := t.count
	t.recount(r.counts(o))
	o.count += t.count - before
	if t.count < before {
		o.wakeAt = o.began // the group may no longer be working
	}
}

func (r *Root) wakeRounds() time.Time {
	r.release()
	for _, o := range r.rounds {
		// Any check can bring the round to its threshold.
		r.finish(o)
		r.checkQueue(o)
		r.finish(o)
		now := r.env.Clock.Now()
		if !now.Before(o.wakeAt) {
			r.watch(o, now)
			r.finish(o)
		}
	}
	next := r.release()
	for _, o := range r.rounds {
		next = core.Earliest(next, o.wakeAt)
		if len(o.queue) > 0 {
			next = r.env.Clock.Now()
		}
	}
	now := r.env.Clock.Now()
	r.rounds = slices.DeleteFunc(r.rounds, func(o *round) bool {
		return now.Sub(o.began) > roundLasts
	})
	return next
}
