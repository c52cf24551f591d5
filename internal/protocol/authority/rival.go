package authority

import "time"

// stillFor is longer than any fail-over among replicas that are able.
const stillFor = 5 * time.Second

// A standstill is a sole voter's watch for another leader.
type standstill struct {
	at    uint64    // the newest statement that it knows to be certified
	since time.Time // when it learned of that; zero while it does not watch
	sure  bool      // the inquiry that is under way began 5 s after that
}

// mayHaveRival is asked when an inquiry has ended. A sole voter that finds the log further on than its
// disk knows may be one of a group that has grown since, and be cut off from the rest. If they run, the log
// goes on without it. So it asks the witnesses again and again, until the log has stood still for 5 s.
// In a rebuild, the operator has made sure that no other replica runs.
func (r *Replica) mayHaveRival() bool {
	s := &r.leading.standstill
	if !r.log.Alone() || r.config.Rebuild || r.state.Last() == 0 || r.known <= r.state.Last() && s.since.IsZero() {
		return false
	}
	if r.known > s.at {
		if !s.since.IsZero() {
			r.complain("the log goes on without this replica, whose data folder is old: list the other replicas in authorities, and let it reach them")
		}
		*s = standstill{at: r.known, since: r.now}
	}
	if s.sure {
		return false
	}
	if q := r.leading.inquiry; !r.now.Before(q.askAt) {
		s.sure, r.leading.inquiry = r.now.Sub(s.since) > stillFor, nil
		r.again()
	} else {
		r.due(q.askAt)
	}
	return true
}
