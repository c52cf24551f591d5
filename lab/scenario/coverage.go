package scenario

import (
	"slices"
	"time"
)

const (
	// Deadline is how soon the statement of a covered tick must be published.
	Deadline = 3 * time.Second
	// Regroup is how long the able replicas get, once they have become a minority, to go on without the rest.
	Regroup = 5 * time.Second

	recovery      = 3 * time.Second  // until a node counts again
	crowdRecovery = 10 * time.Second // the same, when over a quarter of the witnesses start together
	rejoin        = 10 * time.Second // of covered time, after a replica has lost its disk
	sitOut        = 15 * time.Second // the same for a wiped witness,
	sitOutTicks   = 20               // and this many intervals more
)

// A Tick is a moment at which a statement is due.
type Tick struct {
	At      time.Duration
	Covered bool
	Able    int           // the fewest able witnesses from At to its deadline
	Floor   time.Duration // the round trip from the leader to the threshold-th nearest able witness; 0 unless Covered
	// Regrouped is [Regroup] after the able replicas last became a minority, up to At; 0 if they never have.
	Regrouped time.Duration
}

// Ticks works out which ticks the promise of [Deadline] covers, from the strikes
// alone. The leader's node at a given time is needed only for the floor.
//
// Enough nodes must be able at every instant up to the deadline, but they need
// not be the same nodes throughout. Of the two readings, this covers more ticks.
func Ticks(s *Scenario, w *World, strikes []*Strike, leader func(at time.Duration) int) []Tick {
	absences := absences(s, strikes)
	need := max(s.Threshold, (3*s.Witnesses+3)/4)
	unable := make([]bool, s.Nodes())
	nearest := map[int][]int{} // by leader

	majority := func(at time.Duration) bool {
		_, replicas := countAble(s, absences, at, unable)
		return replicas > s.Authorities/2
	}
	falls := func(at time.Duration) bool { return majority(at-1) && !majority(at) }
	var regrouped time.Duration

	ticks := make([]Tick, s.Due())
	for i := range ticks {
		at := time.Duration(i+1) * s.Interval.D()
		tick := Tick{At: at, Covered: true, Able: s.Witnesses}
		for _, a := range absences {
			switch {
			case a.From <= at-s.Interval.D() && i > 0, a.From >= at+Deadline, !falls(a.From):
			case a.From <= at:
				regrouped = max(regrouped, a.From+Regroup)
			default:
				tick.Covered = false
			}
		}
		tick.Regrouped = regrouped
		absences = slices.DeleteFunc(absences, func(a *absence) bool { return a.over(at) })

		// The able become fewer only when an absence begins. The tick itself is
		// counted last, which leaves unable as the floor needs it.
		var instants []time.Duration
		for _, a := range absences {
			if at < a.From && a.From < at+Deadline {
				instants = append(instants, a.From)
			}
			if a.lyingAuthority && a.From < at+Deadline && at < a.lieEnds() {
				tick.Covered = false
			}
		}
		for _, instant := range append(instants, at) {
			witnesses, replicas := countAble(s, absences, instant, unable)
			tick.Able = min(tick.Able, witnesses)
			enough := replicas > s.Authorities/2 || s.ReplicasNeeded == 1 && replicas > 0 && instant >= regrouped
			tick.Covered = tick.Covered && witnesses >= need && enough
		}

		if tick.Covered {
			from := leader(at)
			if nearest[from] == nil {
				for node := range s.Witnesses {
					nearest[from] = append(nearest[from], node)
				}
				w.sortByDistance(nearest[from], from)
			}
			able := slices.DeleteFunc(slices.Clone(nearest[from]), func(node int) bool { return unable[node] })
			tick.Floor = w.RoundTrip(from, able[s.Threshold-1])
			for _, a := range absences {
				if a.Until <= at {
					a.owed -= s.Interval.D()
				}
			}
		}
		ticks[i] = tick
	}
	return ticks
}

// An absence is the time for which a strike's victims are not able.
type absence struct {
	*Strike
	back           time.Duration // they count again from here,
	owed           time.Duration // once this much more covered time has passed
	lyingAuthority bool
}

func (a *absence) lieEnds() time.Duration {
	if a.Fault.How == Equivocate {
		return Forever
	}
	return a.Until
}

func (a *absence) holds(at time.Duration) bool { return a.From <= at && (at < a.back || a.owed > 0) }

func (a *absence) over(at time.Duration) bool {
	return a.From <= at && !a.holds(at) && at >= a.lieEnds()
}

func absences(s *Scenario, strikes []*Strike) []*absence {
	var all []*absence
	for _, strike := range strikes {
		if len(strike.Victims) == 0 || !strike.Fault.disables() {
			continue
		}
		replicas, do := s.IsReplica(strike.Victims[0]), strike.Fault.Do
		a := &absence{Strike: strike, back: strike.Until + recovery, lyingAuthority: replicas && do == Lie}
		if 4*startedAround(s, strikes, strike.Until) > s.Witnesses {
			a.back = strike.Until + crowdRecovery
		}
		switch {
		case replicas && (do == Wipe || do == Rollback):
			a.owed = rejoin
		case do == Wipe:
			a.owed = sitOut + sitOutTicks*s.Interval.D()
		}
		all = append(all, a)
	}
	return all
}

// startedAround counts the witnesses that start within half a second of at.
func startedAround(s *Scenario, strikes []*Strike, at time.Duration) (n int) {
	for _, other := range strikes {
		if other.Fault.Do.Kills() && (other.Until-at).Abs() < time.Second/2 &&
			len(other.Victims) > 0 && !s.IsReplica(other.Victims[0]) {
			n += len(other.Victims)
		}
	}
	return n
}

// disables reports whether the fault's victims stop being able.
func (f *Fault) disables() bool {
	switch f.Do {
	case Degrade:
		return f.Delay > 300 || f.LossPercent > 10
	case SlowDisk:
		return f.Delay > 50
	case Skew:
		return f.Offset.D().Abs() > 2*time.Second
	}
	return true
}

func countAble(s *Scenario, absences []*absence, at time.Duration, unable []bool) (witnesses, replicas int) {
	clear(unable)
	witnesses, replicas = s.Witnesses, s.Authorities
	for _, a := range absences {
		if !a.holds(at) {
			continue
		}
		for _, node := range a.Victims {
			switch {
			case unable[node]:
			case s.IsReplica(node):
				replicas--
			default:
				witnesses--
			}
			unable[node] = true
		}
	}
	return witnesses, replicas
}

// Settled reports, by node, whether it must be able to serve what it signed once
// the run has ended: no fault is on it, and it has had time to come back from the last.
func (s *Scenario) Settled(strikes []*Strike) []bool {
	settled := slices.Repeat([]bool{true}, s.Nodes())
	for _, strike := range strikes {
		for _, node := range strike.Victims {
			settled[node] = settled[node] && strike.Until+recovery <= s.End()
		}
	}
	return settled
}
