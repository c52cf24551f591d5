package tree

import (
	"slices"
	"time"
)

// A tally is one group's share of one round, at the leader.
type tally struct {
	group     *group // nil for witnesses that are not placed
	members   []*witness
	expected  int
	previewed bool // they have been sent the preview, and need only the rest
	patience  time.Duration
	carriers  []*carrier
	spare     *relay // held back, unless the others are silent

	pieces []*part // sent directly
	best   *part   // the report that makes the most of them, or nil
	count  int     // the signers in best and pieces together

	hearFrom   time.Time // when its relays could have answered, or core.Never: see [round.hearAt]
	prompted   bool
	vacant     bool          // it waits for a stand-in
	calls      int           // how often it has
	lost       time.Duration // what its patience has been given for that
	overdue    bool          // its first deadline has passed
	direct     int           // how many volleys the members have been sent
	copies     int           // and how many copies of the last
	askedAt    time.Time     // when its last copy went
	firstAsked time.Time     // and its first
	waiting    bool          // another is in the [outlet]
	judged     bool
}

// A carrier is a relay that was given a round.
type carrier struct {
	*relay
	tally   *tally
	vouched bool  // it was proven when it was given the round
	heard   bool  // it has acknowledged the proposal
	report  *part // its latest, and so its largest
	onTime  int   // the signers that it had reported by the group's deadline
}

func (c *carrier) usable() bool { return c.report != nil && c.report.verdict != wrong }

func covers(report *part, index int) bool {
	if report == nil {
		return false
	}
	_, found := slices.BinarySearch(report.signers, index)
	return found
}

// counts says which parts may go into a sum: unchecked ones only while there
// is no reason for suspicion.
type counts func(*part) bool

// recount chooses the best report. Two reports overlap, so they cannot be added,
// but single pieces can top one up.
func (t *tally) recount(counts counts) {
	with := func(report *part) int {
		n := 0
		if report != nil {
			n = len(report.signers)
		}
		for _, p := range t.pieces {
			if counts(p) && !covers(report, p.from) {
				n++
			}
		}
		return n
	}
	t.best, t.count = nil, with(nil)
	for _, c := range t.carriers {
		if c.report != nil && counts(c.report) {
			if n := with(c.report); n > t.count || n == t.count && t.best == nil {
				t.best, t.count = c.report, n
			}
		}
	}
}

// parts appends the parts that make up the tally's count.
func (t *tally) parts(to []*part, counts counts) []*part {
	if t.best != nil {
		to = append(to, t.best)
	}
	for _, p := range t.pieces {
		if counts(p) && !covers(t.best, p.from) {
			to = append(to, p)
		}
	}
	return to
}

// claimed reports whether anything not known to be wrong says that w has signed.
func (t *tally) claimed(w *witness) bool {
	return slices.ContainsFunc(t.carriers, func(c *carrier) bool { return c.usable() && covers(c.report, w.index) }) ||
		slices.ContainsFunc(t.pieces, func(p *part) bool { return p.from == w.index && p.verdict != wrong })
}
