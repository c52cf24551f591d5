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
	closure atomic.Pointer[closure] // the last, or nil
}

// A closure keeps out no change that is shorter than all that the authority has just turned away, since that has room set aside for short ones.
type closure struct {
	until    time.Time
	shortest int // of those, by [item.size]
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

func (d *door) shut(shortest int) { d.closure.Store(&closure{time.Now().Add(shutFor), shortest}) }

func (d *door) isOpenTo(size int) bool {
	c := d.closure.Load()
	return c == nil || size < c.shortest || !time.Now().Before(c.until)
}
