package tree

import "time"

// A report costs the relay a pairing and the leader a packet, so pieces wait for
// company. But a wait lengthens the round only if it holds back the pieces that end it.
// The leader says when that is likely to be, and the relay rushes then and only then.
const (
	leisureWait = 45 * time.Millisecond // before the rush, and once the statement is published
	rushWait    = 4 * time.Millisecond
	usualWait   = 15 * time.Millisecond // between the two, or if there is no rush

	// The rush begins this long before the round is expected to end. It is kept
	// short, or a round that is late for want of processors would take still more.
	rushBefore = 25 * time.Millisecond
	rushLasts  = 60 * time.Millisecond

	// With one piece in a hundred lost on the way, a group is often incomplete. Most
	// of it is worth reporting at once, except just before the rush and in it.
	mostPercent = 90
)

// quickest returns the least time that the last rounds took, or 0 if none has ended.
func (r *Root) quickest() (least time.Duration) {
	for _, o := range r.rounds {
		if o.took > 0 && (least == 0 || o.took < least) {
			least = o.took
		}
	}
	return least
}

// endsIn is how long a relay that is given o now has for the report that ends it, if
// o is as quick as any of the last rounds. It is 0 if there were none, or it is too late.
func (r *Root) endsIn(o *round) time.Duration {
	return max(0, o.began.Add(r.quickest()-r.relayTrip()).Sub(r.env.Clock.Now()))
}

// mayWait returns how long a piece that has just come may wait to be reported, and
// how many signers are enough to report at once.
func (e *errand) mayWait(now time.Time) (wait time.Duration, enough int) {
	most := e.expected * mostPercent / 100
	switch until := e.rush.Sub(now); {
	case e.published:
		return leisureWait, most
	case until > -rushLasts:
		return min(max(until, rushWait), leisureWait), e.expected
	}
	return usualWait, most
}
