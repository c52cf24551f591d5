package phases

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/node/timeline"
	"halden.example/halden/lab/scenario"
)

// A Use is something on which time is spent.
type Use string

// The uses. The last three are the ways between the leader and a witness.
const (
	Computing Use = "computing"
	Sending   Use = "sending"
	Disk      Use = "disk"
	Core      Use = "no core"  // ready to run, but other processes had the cores
	Waiting   Use = "others"   // at a witness, for changes or an earlier statement; at the leader, for answers or the tick
	Distance  Use = "distance" // the round trip between the two sites
	WayOut    Use = "way out"  // beyond the distance: the leader's queue, jitter, a relay, a lost packet
	WayBack   Use = "way back" // the same, and a relay's wait for others
)

// Fault is the cause of being last for a witness that a fault has hit, whatever it spent its time on.
const Fault Use = "a fault"

var uses = [...]Use{Computing, Sending, Disk, Core, Waiting, Distance, WayOut, WayBack}

// A bill is some time, by the place of each use in uses.
type bill [len(uses)]time.Duration

func (b *bill) of(u Use) *time.Duration { return &b[slices.Index(uses[:], u)] }

// divide shares out a node's time between two events. Syncs, and other threads, overlap with the
// protocol's thread, so each use gets only what those before it have left.
func divide(from, to *timeline.Event) (b bill) {
	left, spent := max(to.At.Sub(from.At), 0), to.Since(from.Spent)
	take := func(u Use, d time.Duration) {
		*b.of(u) = min(max(d, 0), left)
		left -= *b.of(u)
	}
	sending := min(spent.Sending, spent.CPU) // a call may lose its core
	take(Sending, sending)
	take(Computing, spent.CPU-sending)
	take(Core, spent.Core)
	take(Disk, spent.Disk)
	take(Waiting, left)
	return b
}

// A sum adds up bills.
type sum struct {
	bill
	count int
}

func (s *sum) add(b bill) {
	for i, d := range b {
		s.bill[i] += d
	}
	s.count++
}

func (s *sum) mean() (b bill) {
	for i, d := range s.bill {
		b[i] = d / time.Duration(max(s.count, 1))
	}
	return b
}

// Shares is a mean time, and what it was spent on.
type Shares struct {
	Total float64         `json:"total_ms"`
	Uses  map[Use]float64 `json:"uses_ms"`
}

func (s *sum) shares() Shares {
	shares, total := Shares{Uses: map[Use]float64{}}, time.Duration(0)
	for i, d := range s.mean() {
		shares.Uses[uses[i]] = millis(d)
		total += d
	}
	shares.Total = millis(total)
	return shares
}

// A trip is one witness's part in an exchange.
type trip struct {
	witness int
	heard   time.Time
	ways
	bill
}

// ways are the times from a question until the witness had it, and from its answer until the leader had that.
type ways struct{ out, back time.Duration }

// trips returns those of which every step is recorded, in the order in which they ended.
func (r *record) trips(x exchange, t ledTick) (trips []trip) {
	asked := r.event(t, t.leader, x.asked)
	for witness, heard := range r.heard[place{t.leader, x.heard, t.Number}] {
		got, answered := r.event(t, witness, x.got), r.event(t, witness, x.answered)
		if asked == nil || got == nil || answered == nil || !t.inTime(heard) || r.askedBefore(x, t, asked) {
			continue
		}
		p := trip{witness: witness, heard: heard, bill: divide(got, answered)}
		p.out = r.timeOf(t, witness, got).Sub(asked.At)
		p.back = heard.Sub(r.timeOf(t, witness, answered))
		if p.out+p.back < r.World.RoundTrip(t.leader, witness)*9/10 {
			continue // a relay has lied that it had the answer
		}
		there := r.World.Delay(t.leader, witness)
		waking := min(got.Waking, max(p.out-there, 0))
		*p.of(Core) += waking
		*p.of(Distance) = r.World.RoundTrip(t.leader, witness)
		*p.of(WayOut) = p.out - there - waking
		*p.of(WayBack) = p.back - r.World.Delay(witness, t.leader)
		trips = append(trips, p)
	}
	slices.SortFunc(trips, func(a, b trip) int { return cmp.Or(a.heard.Compare(b.heard), a.witness-b.witness) })
	return trips
}

// askedBefore reports whether an earlier leader had put the same question. The witnesses' events are then of that.
func (r *record) askedBefore(x exchange, t ledTick, asked *timeline.Event) bool {
	for node := r.Scenario.Witnesses; node < r.Scenario.Nodes(); node++ {
		if e := r.event(t, node, x.asked); e != nil && e.At.Before(asked.At) {
			return true
		}
	}
	return false
}

// An Answer is the time from the leader's question until it had the answer, for the mean witness of a group.
type Answer struct {
	Exchange string `json:"exchange"`
	Group    string `json:"group"`
	Shares
	// Causes gives, for the last tenth, the percentage that were last for each cause. That is the use
	// on which a witness spent the most beyond the mean of the first 90% in its tick.
	Causes map[Use]int `json:"causes_percent,omitempty"`
}

// The groups of witnesses. Those that decide are the last tenth of the threshold to be heard.
const (
	First    = "first 90%"
	Deciding = "deciding"
	Last     = "last 10%"
	InSlow   = "90%, slow ticks"
)

func (r *record) answers(x exchange, ticks, slow []ledTick) (answers []Answer) {
	sums := map[string]*sum{First: {}, Deciding: {}, Last: {}, InSlow: {}}
	causes := map[Use]int{}
	for i, t := range ticks {
		trips := r.trips(x, t)
		cut := (9*len(trips) + 9) / 10
		var first sum
		for _, p := range trips[:cut] {
			first.add(p.bill)
			sums[First].add(p.bill)
			if i < len(slow) {
				sums[InSlow].add(p.bill)
			}
		}
		for _, p := range trips[cut:] {
			sums[Last].add(p.bill)
			causes[r.cause(t, p, first.mean())]++
		}
		if threshold := r.Scenario.Threshold; len(trips) >= threshold {
			for _, p := range trips[threshold*9/10 : threshold] {
				sums[Deciding].add(p.bill)
			}
		}
	}
	for cause, count := range causes {
		causes[cause] = int(math.Round(100 * float64(count) / float64(sums[Last].count)))
	}
	for _, group := range []string{First, Deciding, Last, InSlow} {
		a := Answer{Exchange: x.name, Group: group, Shares: sums[group].shares()}
		if group == Last {
			a.Causes = causes
		}
		if sums[group].count > 0 {
			answers = append(answers, a)
		}
	}
	return answers
}

func (r *record) cause(t ledTick, p trip, usual bill) Use {
	hit := func(s *scenario.Strike) bool {
		return s.From <= p.heard.Sub(r.Start) && t.At-scenario.Deadline < s.Until && slices.Contains(s.Victims, p.witness)
	}
	if slices.ContainsFunc(r.Strikes, hit) {
		return Fault
	}
	most := 0
	for i := range uses {
		if p.bill[i]-usual[i] > p.bill[most]-usual[most] {
			most = i
		}
	}
	return uses[most]
}

// A Stint is the leader's mean time from the question of one exchange until that of the next, or until it serves.
type Stint struct {
	Until timeline.Step `json:"until"`
	Slow  bool          `json:"slow_ticks"`
	Shares
}

func (r *record) stints(x exchange, ticks, slow []ledTick) (stints []Stint) {
	for i, some := range [][]ledTick{ticks, slow} {
		var s sum
		for _, t := range some {
			from, to := r.event(t, t.leader, x.asked), r.event(t, t.leader, x.ended)
			if from != nil && to != nil {
				s.add(divide(from, to))
			}
		}
		if s.count > 0 {
			stints = append(stints, Stint{x.ended, i == 1, s.shares()})
		}
	}
	return stints
}
