package writeapi

import (
	"sync/atomic"
	"time"
)

const (
	// maxQueued is how many changes of one token may wait for the machine before a further bundle is turned away.
	// That is about a quarter of a second's work.
	maxQueued = 6000
	// shutFor is far less than the time for which the authority saves up room, so none of that goes unused.
	shutFor = 25 * time.Millisecond
)

// A door turns away a token's bundled changes before they are parsed and logged, which is most of what a refusal would cost.
// The replica counts only the changes that it has seen, so without that they would queue here for as long as it is behind.
type door struct {
	queued  atomic.Int64
	opensAt atomic.Pointer[time.Time] // nil if it has never been shut
}

func (s Server) doorOf(by bearer) *door {
	d, _ := s.doors.LoadOrStore(by.label, new(door))
	return d.(*door)
}

// enter counts changes until they leave, and reports whether there is room for them.
func (d *door) enter(changes int) bool {
	return d.queued.Add(int64(changes))-int64(changes) < maxQueued
}

func (d *door) leave(changes int) { d.queued.Add(-int64(changes)) }

func (d *door) shut() { d.opensAt.Store(new(time.Now().Add(shutFor))) }

func (d *door) isOpen() bool {
	at := d.opensAt.Load()
	return at == nil || !time.Now().Before(*at)
}
