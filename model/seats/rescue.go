package seats

// This file checks that the log can go on. From a state, it plays an honest leader with no message lost.

// stuck returns the promises of progress that the state breaks, for the folder that runs.
func (r *run) stuck() (broken breach) {
	if r.together { // two folders that run take the seat from each other
		return 0
	}
	before := r.state
	for i := range r.made {
		f := &r.folders[i]
		if !f.runs {
			continue
		}
		if f.whole && !r.goesOnWith(f) {
			broken |= deadEnd
		}
		r.state = before
		if r.handover == 0 && !r.signsAgain(f) {
			broken |= staysOut
		}
		r.state = before
	}
	return broken
}

// goesOnWith reports whether a log that needs the folder's piece for every statement gets past two windows.
// The leader enters every request that was ever made, since it cannot tell which are stale.
func (r *run) goesOnWith(f *folder) bool {
	entered := uint8(0)
	for range 2 * r.window {
		r.doAll(f)
		if !r.canSign(f, r.top+1) {
			return false
		}
		if entered < r.asked && r.seatsNow() {
			r.certify(r.requests[entered])
			entered++
		} else {
			r.certify(name{})
		}
	}
	return true
}

// signsAgain reports whether the folder signs soon in a log that can do without it. It may be displaced
// once more by a stale request, which the leader enters first.
func (r *run) signsAgain(f *folder) bool {
	for i := uint8(0); i < r.asked && r.seatsNow(); i++ {
		if !r.isNewest(f) && displaces(r.requests[i], f.name) {
			r.certify(r.requests[i])
		}
	}
	r.doAll(f)
	// One statement shows that the log goes on, the next has the request, and a window less one pass the bar.
	for range r.window + 1 {
		if f.untold && f.name.nonce != 0 && r.seatsNow() {
			r.certify(f.name)
		} else {
			r.certify(name{})
		}
		r.doAll(f)
	}
	return r.canSign(f, r.top+1) && (!r.keepers || r.mayKeep(f))
}

func (r *run) seatsNow() bool { return !r.oldLeader && r.maySeat(&r.state) }

// doAll has a folder do all that it can without the log. The clock is left alone while a leader gives seats, for it is slower.
func (r *run) doAll(f *folder) {
	if !f.sampled {
		r.sample(f)
	}
	for f.head < r.top {
		r.follow(f)
	}
	if (r.oldLeader || r.oldProgram) && r.wouldEndByClock(f) {
		r.endByClock(f)
	}
	for range 2 { // its notice may show it a rival
		if r.wouldAsk(f) {
			r.ask(f)
		}
		if r.wouldAnnounce(f) {
			r.announce(f)
		}
	}
}
