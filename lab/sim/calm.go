package sim

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/lab/scenario"
)

const (
	// calm is how long a network gets to recover from a storm. Then every tick that
	// is covered must be on time, and every node must serve the whole log.
	calm = 15 * time.Second
	// proof is for how long after the calm it must keep that up.
	proof = 3 * time.Second
)

func (st *storm) schedule(w *world) {
	if st.handover {
		w.succession.operate(w, st.moment().D())
	}
	w.weather = st.weather
	w.at(w.zero+st.length, func() {
		w.note("CALM")
		w.weather = weather{}
	})
	w.every(w.zero+st.length, 300*time.Millisecond, func() bool {
		if w.now >= w.zero+st.length+calm {
			return false
		}
		if !st.whole(w) {
			return true
		}
		w.note("RECOVERED")
		st.recovered = w.now - w.zero
		return false
	})
}

// settle tells the checker what a scenario file cannot say: that the weather hit
// every node, and who has come under the known limit. Only the ticks after the
// calm are promised to be on time.
func (st *storm) settle(w *world, strikes []*scenario.Strike, ticks []scenario.Tick) []*scenario.Strike {
	for i := range ticks {
		ticks[i].Covered = ticks[i].Covered && ticks[i].At >= cmp.Or(st.recovered, st.length+calm)
	}
	strikes = slices.Clone(strikes)
	if st.weather != (weather{}) {
		all := &scenario.Strike{Fault: scenario.Fault{Do: scenario.Degrade, How: "weather"}, Until: st.length}
		for id := range w.nodes {
			all.Victims = append(all.Victims, id)
		}
		strikes = append(strikes, all)
	}
	for _, n := range w.observer.excused {
		strikes = append(strikes, &scenario.Strike{Fault: scenario.Fault{Do: scenario.Lie, How: "forgot"}, Until: scenario.Forever, Victims: []int{n.id}})
	}
	return strikes
}

// whole reports whether the storm has left no trace: every node is serving the
// head, every witness is signing, and all that was sent in the storm is published.
// From then on its ticks must be on time, even if the calm is not over.
func (st *storm) whole(w *world) bool {
	for _, sent := range w.clients.awaited {
		if sent < w.now-w.scenario.Interval.D()-time.Second || sent < w.zero+st.length {
			return false
		}
	}
	if w.clients.probed+1 < uint64(len(w.clients.roots)) {
		return false
	}
	for _, n := range w.nodes {
		if w.succession.retires(n) {
			continue
		}
		if !n.serving() || n.server.Ledger().Head().Number < w.clients.probed || st.handover && n.server.Ledger().Head().Roster.Generation == 1 {
			return false
		}
		if !n.isReplica() && (n.past.wiped || n.past.highest+1 < w.clients.probed) {
			return false
		}
	}
	return w.now > w.zero+st.length+proof
}
