package tree

import (
	"cmp"
	"slices"
	"time"
)

// A State is how a witness took part in the last round that was judged.
type State string

// The states of a witness.
const (
	Signed State = "signed"
	Late   State = "late" // it answered after the threshold was reached, which is no fault
	Absent State = "absent"
	Lying  State = "lying" // it was lately caught sending a wrong piece or report
)

// Counters count what a root has done since it started.
type Counters struct {
	Rounds         uint64 `json:"rounds"`
	Reroutes       uint64 `json:"reroutes"`       // groups that were overdue
	Alarms         uint64 `json:"alarms"`         // rounds in which so many were that all were asked
	AskedDirectly  uint64 `json:"asked_directly"` // proposals sent around the relays
	Searches       uint64 `json:"searches"`       // sums that failed to verify
	Lies           uint64 `json:"lies"`
	RelaysRelieved uint64 `json:"relays_relieved"`
	Plans          uint64 `json:"plans"`
}

// A View is the tree as one replica sees it. Witnesses are named by roster index.
type View struct {
	Groups    []GroupView   `json:"groups"`
	Witnesses []WitnessView `json:"witnesses"`
	SlackMS   int64         `json:"slack_ms"` // what deadlines now allow beyond a round trip
	Counters  Counters      `json:"counters"`
}

// A GroupView is one group of a [View].
type GroupView struct {
	Members  []int `json:"members"`
	Relays   []int `json:"relays"`
	StandIns []int `json:"stand_ins"` // the next relays, if every group lost its own
	Signers  int   `json:"signers"`   // the members that are answering
	Trusted  bool  `json:"trusted"`   // if not, the leader asks the members directly as well
}

// A WitnessView is one witness of a [View].
type WitnessView struct {
	State       State `json:"state"`
	RoundTripMS int64 `json:"round_trip_ms"` // 0 if unknown
}

// Counters returns the counters alone, which is much cheaper than a [View].
func (r *Root) Counters() Counters { return r.counters }

// A Census counts the witnesses.
type Census struct {
	// Able counts those that are likely to sign the next statement. A leader knows
	// that from the last rounds, and a standby only from their rare hellos.
	Able int `json:"able"`
	// States is empty on a standby, which runs no rounds.
	States map[State]int `json:"states,omitempty"`
}

// Census counts what a [View] would list.
func (r *Root) Census() Census {
	var c Census
	if r.leading {
		c.States = map[State]int{Signed: 0, Late: 0, Absent: 0, Lying: 0}
	}
	now := r.env.Clock.Now()
	for _, w := range r.witnesses {
		state := w.shownAs(now)
		if w.expected(now) && state != Lying {
			c.Able++
		}
		if r.leading {
			c.States[state]++
		}
	}
	return c
}

func (w *witness) shownAs(now time.Time) State {
	if w.doubt > 0 && w.shunned(now) {
		return Lying
	}
	return cmp.Or(w.state, Absent)
}

// View returns a description that shares no memory with the root.
func (r *Root) View() View {
	now := r.env.Clock.Now()
	v := View{Counters: r.counters, SlackMS: r.strain.slack().Milliseconds(), Witnesses: make([]WitnessView, len(r.witnesses))}
	for i, w := range r.witnesses {
		v.Witnesses[i] = WitnessView{w.shownAs(now), int64(w.roundTrip.Round(time.Millisecond) / time.Millisecond)}
	}
	standIns := r.standIns(now)
	for _, g := range slices.Backward(r.groups) {
		next := standIns[:min(len(standIns), r.shape.relays())]
		standIns = standIns[len(next):]
		v.Groups = append(v.Groups, GroupView{
			Members:  indicesOf(g.members),
			Relays:   indicesOf(g.relayWitnesses()),
			StandIns: indicesOf(next),
			Signers:  len(those(g.members, func(w *witness) bool { return w.expected(now) })),
			Trusted:  g.trusted(),
		})
	}
	return v
}

func indicesOf(witnesses []*witness) []int {
	indices := make([]int, len(witnesses))
	for i, w := range witnesses {
		indices[i] = w.index
	}
	return indices
}
