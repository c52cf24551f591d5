package alert

import "time"

// remindAfter is a little under a day, so that a monitor which cron runs once a day reminds its owner each time.
const remindAfter = 23 * time.Hour

// OfState returns today's alert of a state, which every run finds again, and whether it is due.
// It is not while the last alert of that state is recent, even if midnight has passed since.
func (o *Outbox) OfState(kind Kind, identity, text string) (a *Alert, due bool) {
	now := time.Now().UTC()
	a = New(kind, identity+now.Format(time.DateOnly), text)
	if o.Has(a.ID) {
		return a, false
	}
	yesterdays := New(kind, identity+now.AddDate(0, 0, -1).Format(time.DateOnly), text)
	last, err := o.load(yesterdays.ID)
	isRecent := err == nil && last.ID == yesterdays.ID && now.Sub(last.Raised) < remindAfter
	return a, !isRecent
}
