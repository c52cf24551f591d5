package tree

import (
	"cmp"
	"slices"
	"time"
)

// A State is how a witness took part in the last round that closed.
type State string

// The states of a witness.
const (
	Signed State = "signed"
	Late   State = "late" // it answered after the threshold was reached, which is no fault
	Absent State = "absent"
	Lying  State = "lying" // it is distrusted, for a wrong piece or report
)

// Counters count what a root has done since it started.
type Counters struct {
	Rounds         uint64 `json:"rounds"`
	Resumed        uint64 `json:"resumed"`        // those of them that an earlier leader had begun
	AskedDirectly  uint64 `json:"asked_directly"` // proposals sent around the relays
	Searches       uint64 `json:"searches"`       // sums that failed to verify
	Lies           uint64 `json:"lies"`
	RelaysRelieved uint64 `json:"relays_relieved"`
	Inherited      uint64 `json:"inherited"` // plans taken over from the last leader
	Plans          uint64 `json:"plans"`

	Deliveries       uint64 `json:"deliveries"`        // drafts sent by the relays
	DeliveriesFailed uint64 `json:"deliveries_failed"` // those of them that the leader then sent itself
}

// A View is the tree as one replica sees it. Witnesses are named by roster index.
type View struct {
	Groups    []GroupView   `json:"groups"` // furthest first
	Witnesses []WitnessView `json:"witnesses"`
	Counters  Counters      `json:"counters"`
}

// A GroupView is one group of a [View].
type GroupView struct {
	Members []int `json:"members"`
	Relays  []int `json:"relays"`
	Next    []int `json:"next"`    // its relays, if every group lost its own
	Signers int   `json:"signers"` // the members that are answering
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
	// Able counts those that are likely to keep the next draft and sign its statement, each of which takes a threshold.
	// A leader knows that from the last rounds, and a standby only from their rare hellos.
	Able int `json:"able"`
	// States is empty on a standby, which runs no rounds.
	States map[State]int `json:"states,omitempty"`
}

// Census counts what a [View] would list.
func (r *Root) Census() Census {
	var c Census
	if r.groups != nil {
		c.States = map[State]int{Signed: 0, Late: 0, Absent: 0, Lying: 0}
	}
	now := r.env.Clock.Now()
	for _, w := range r.witnesses {
		state, able := r.shown(w, now)
		if able {
			c.Able++
		}
		if c.States != nil {
			c.States[state]++
		}
	}
	return c
}

// shown returns w's state, and whether it is likely to sign. A roll call is newer than the last round.
func (r *Root) shown(w *witness, now time.Time) (_ State, able bool) {
	var called, answered bool
	if r.RollCall != nil {
		called, answered = r.RollCall(w.Index)
	}
	switch {
	case w.distrust.holds(now):
		return Lying, false
	case answered && w.Expected(now):
		return Signed, true
	case called:
		return Absent, false
	}
	return cmp.Or(w.state, Absent), w.Expected(now)
}

// View returns a description that shares no memory with the root.
func (r *Root) View() View {
	now := r.env.Clock.Now()
	v := View{Counters: r.counters, Witnesses: make([]WitnessView, len(r.witnesses))}
	for i, w := range r.witnesses {
		state, _ := r.shown(w, now)
		v.Witnesses[i] = WitnessView{state, w.RoundTrip.Round(time.Millisecond).Milliseconds()}
	}
	candidates := indicesOf(r.candidates(now))
	for _, g := range slices.Backward(r.groups) {
		n := min(len(candidates), relaysPerGroup)
		view := GroupView{Members: slices.Clone(g.indices), Relays: []int{}, Next: candidates[:n:n]}
		candidates = candidates[n:]
		for _, p := range g.posts {
			view.Relays = append(view.Relays, p.relay.Index)
		}
		for _, w := range g.members {
			if w.Expected(now) {
				view.Signers++
			}
		}
		v.Groups = append(v.Groups, view)
	}
	return v
}
