package sim

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/witness"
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
	if st.aimed {
		askForHeads(w)
		addTokens(w)
	}
	requireFullCertificates(w)
	w.weather = st.weather
	w.at(w.zero+st.length, func() {
		w.note("CALM")
		w.weather = weather{}
	})
	w.every(w.zero+st.length, 300*time.Millisecond, func() bool {
		if w.now >= w.zero+st.length+calm {
			return false
		}
		// The operators go on watching, since a witness may find its signature only when it fills its history.
		if st.endSitOuts(w); st.recovered == 0 && st.whole(w) {
			w.note("RECOVERED")
			st.recovered = w.now - w.zero
		}
		return true
	})
}

// endSitOuts plays the operators of witnesses that have found their own signature in a certificate
// and not in their record, after an old disk or a spell of lying. A storm can do that to more than
// the threshold can spare, and then nothing else would start the log again: see F130. Fewer are left alone.
// The same goes for those that have lost their drafts: only a threshold that remember can readmit them.
// A handover rightly waits out the sit-outs that the next roster cannot spare. They outlast the calm, so those are ended just before it is over.
func (st *storm) endSitOuts(w *world) {
	spare := len(w.keys.Roster.Witnesses) - w.scenario.Threshold
	for _, n := range w.nodes {
		if n.sitsOut() || n.isForgetful() {
			spare--
		}
	}
	if spare >= 0 && !(w.now >= w.zero+st.length+calm-proof && w.succession.awaitsSitOuts(w)) {
		return
	}
	for _, s := range w.director.Strikes {
		if f := s.Fault; f.Do != scenario.Lie && f.Do != scenario.Rollback {
			continue
		}
		for _, id := range s.Victims {
			n := w.nodes[id]
			if n.past.wiped || n.sitsOut() && s.Fault.How == corrupt || !n.sitsOut() && !n.isForgetful() {
				continue
			}
			w.note("the operator of %s ends its sit-out", n)
			n.stop(false)
			if err := witness.EndSitOut(n.disk); err != nil {
				w.note("%s: %v", n, err) // a full disk kept it out of the record, so it will begin again
			}
			n.start()
		}
	}
}

func (n *node) isForgetful() bool {
	m, ok := n.server.(*witness.Witness)
	return ok && m.Status().Forgetful
}

func (n *node) sitsOut() bool {
	m, ok := n.server.(*witness.Witness)
	return ok && m.Status().Obstacle == witness.SittingOut
}

// settle tells the checker what a scenario file cannot say: that the weather hit
// every node, and who has come under the known limit. Only the ticks after the
// calm are promised to be on time.
func (st *storm) settle(w *world, strikes []*scenario.Strike, ticks []scenario.Tick) []*scenario.Strike {
	for i := range ticks {
		ticks[i].Covered = ticks[i].Covered && ticks[i].At >= cmp.Or(st.recovered, st.length+calm)
	}
	strikes = slices.Clone(strikes)
	if st.weather != (weather{}) || st.censorship != nil {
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
