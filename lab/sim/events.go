package sim

import (
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// An event is a function to call, a message's arrival, or a node's alarm.
type event struct {
	do      func()
	node    *node
	boot    int // of node; the event is void once that run of it has ended
	from    *node
	message wire.Message // nil from a sender if it did not decode
	size    int
}

// A timeline holds the events to come, in order of time and then of arrival.
// The heap holds no pointers, which keeps it out of the collector's way.
type timeline struct {
	now    time.Duration // since the world began
	heap   []slot
	events []event
	free   []uint32
	serial uint32
}

type slot struct {
	at            time.Duration
	serial, event uint32
}

func (a slot) before(b slot) bool { return a.at < b.at || a.at == b.at && a.serial < b.serial }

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
	s := slot{max(when, t.now), t.serial, uint32(len(t.events))}
	if last := len(t.free) - 1; last >= 0 {
		s.event, t.free = t.free[last], t.free[:last]
		t.events[s.event] = e
	} else {
		t.events = append(t.events, e)
	}
	i := len(t.heap)
	t.heap = append(t.heap, s)
	for ; i > 0 && s.before(t.heap[(i-1)/2]); i = (i - 1) / 2 {
		t.heap[i] = t.heap[(i-1)/2]
	}
	t.heap[i] = s
}

// pop moves time on to the next event, unless that is after until.
func (t *timeline) pop(until time.Duration) (event, bool) {
	if len(t.heap) == 0 || t.heap[0].at > until {
		t.now = max(t.now, until)
		return event{}, false
	}
	first, last := t.heap[0], t.heap[len(t.heap)-1]
	t.heap = t.heap[:len(t.heap)-1]
	i := 0
	for child := 1; child < len(t.heap); i, child = child, 2*child+1 {
		if child+1 < len(t.heap) && t.heap[child+1].before(t.heap[child]) {
			child++
		}
		if !t.heap[child].before(last) {
			break
		}
		t.heap[i] = t.heap[child]
	}
	if len(t.heap) > 0 {
		t.heap[i] = last
	}
	e := t.events[first.event]
	t.now, t.events[first.event], t.free = first.at, event{}, append(t.free, first.event)
	return e, true
}
