package witness

import "time"

// Ready reports whether the witness serves, and in the last 20 s has had a new statement, or heard a replica or most of its
// circle. One that has not goes on serving, for it may be the last that is left, but others may know more. It is safe for concurrent use.
func (w *Witness) Ready() bool { return w.Serving() && !w.sampler.IsCutOff() }

// newsLasts is how long a head that has just moved counts as the newest.
const newsLasts = 2500 * time.Millisecond

// A deadline has passed once either clock says so. The steady one stands still while the machine is suspended.
type deadline struct{ steady, wall time.Time }

// noteNews counts from the head's stamp if the roster does not list the witness. Nobody tells
// such a one of a new statement, so the one that it has fetched may be seconds old.
func (w *Witness) noteNews() {
	lasts := newsLasts
	if _, listed := w.head.Roster.Index(string(w.env.Self)); !listed {
		lasts -= min(max(0, w.certificates.HeadAge()), newsLasts)
	}
	w.sureUntil.Store(&deadline{w.env.Clock.Now().Add(lasts), w.env.Clock.Wall().Add(lasts)})
}

// Sure reports whether the witness may say that a number past its head is not published. Once the head
// stands still it may not: the log may have stopped, or go on without it and the peers that it hears. Sure is
// safe for concurrent use, and reads the clock, since a witness that was paused is asked before its next step.
func (w *Witness) Sure() bool {
	until := w.sureUntil.Load()
	return until != nil && w.env.Clock.Now().Before(until.steady) && w.env.Clock.Wall().Before(until.wall)
}
