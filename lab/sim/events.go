package sim

import "time"

// An event is a function to call, a packet's arrival, or a node's alarm.
type event struct {
	do     func()
	node   *node
	boot   int     // of node; the event is void once that run of it has ended
	link   *link   // by which a packet comes
	parcel *parcel // of which it is a part
	flight *flight // nil if it is all of it, and is sent only once
}

// Events wait on a wheel, of 65 µs a spoke and about a second a turn, and are put in
// order only when their spoke comes up. A heap of them all would not fit the cache.
const (
	spokeBits = 16
	spokes    = 1 << 14
)

// A timeline holds the events to come, in order of time and then of arrival.
type timeline struct {
	now    time.Duration // since the world began
	serial uint64

	wheel [][]timed
	spare [][]timed     // emptied spokes
	spoke time.Duration // the last that came up, counted from the world's beginning
	due   []timed       // a heap of the events up to the end of that spoke
}

type timed struct {
	at     time.Duration
	serial uint64
	event
}

func (a *timed) before(b *timed) bool { return a.at < b.at || a.at == b.at && a.serial < b.serial }

// at has do called at a time, or now if that has passed.
func (t *timeline) at(when time.Duration, do func()) { t.push(when, event{do: do}) }

// every has do called at a time, and then at intervals while it returns true.
func (t *timeline) every(first, interval time.Duration, do func() bool) {
	t.at(first, func() {
		if do() {
			t.every(t.now+interval, interval, do)
		}
	})
}

func (t *timeline) push(when time.Duration, e event) {
	t.serial++
	t.place(timed{max(when, t.now), t.serial, e})
}

func (t *timeline) place(e timed) {
	if e.at>>spokeBits > t.spoke {
		if t.wheel == nil {
			t.wheel = make([][]timed, spokes)
		}
		spoke := &t.wheel[e.at>>spokeBits%spokes]
		if last := len(t.spare) - 1; *spoke == nil && last >= 0 {
			*spoke, t.spare = t.spare[last], t.spare[:last]
		}
		*spoke = append(*spoke, e)
		return
	}
	i := len(t.due)
	t.due = append(t.due, e)
	for ; i > 0 && e.before(&t.due[(i-1)/2]); i = (i - 1) / 2 {
		t.due[i] = t.due[(i-1)/2]
	}
	t.due[i] = e
}

// turn brings up the next spoke. Events of later turns go round again.
func (t *timeline) turn() {
	t.spoke++
	events := t.wheel[t.spoke%spokes]
	if events == nil {
		return
	}
	t.wheel[t.spoke%spokes] = nil
	for _, e := range events {
		t.place(e)
	}
	clear(events)
	t.spare = append(t.spare, events[:0])
}

// pop moves time on to the next event, unless that is after until.
func (t *timeline) pop(until time.Duration) (event, bool) {
	for len(t.due) == 0 && t.wheel != nil && t.spoke < until>>spokeBits {
		t.turn()
	}
	if len(t.due) == 0 || t.due[0].at > until {
		t.now = max(t.now, until)
		return event{}, false
	}
	first, last := t.due[0], t.due[len(t.due)-1]
	t.due = t.due[:len(t.due)-1]
	i := 0
	for child := 1; child < len(t.due); i, child = child, 2*child+1 {
		if child+1 < len(t.due) && t.due[child+1].before(&t.due[child]) {
			child++
		}
		if !t.due[child].before(&last) {
			break
		}
		t.due[i] = t.due[child]
	}
	if len(t.due) > 0 {
		t.due[i] = last
	}
	t.now = first.at
	return first.event, true
}
