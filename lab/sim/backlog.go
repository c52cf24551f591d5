package sim

// The limits of package transport on what waits for a machine, and of package node on a burst.
const (
	maxBurst = 128 // messages of witnesses between two calls of Wake, and in the shared queue

	ampleRoom, bareRoom, allRoom = 1 << 20, 32 << 10, 4 << 20 // bytes
	messageCost                  = 512
)

// A backlog holds the messages of witnesses that a machine has yet to see. Once the
// shared queue is full, each sender's wait apart and the senders take turns, so that a
// flood loses only its own. Those of replicas do not wait here at all.
type backlog struct {
	queue []event
	apart map[*link]*heldBack // for each sender whose last message in queue came when that was full
	bytes int                 // in all of apart
}

type heldBack struct {
	events []event // the first is in the shared queue
	bytes  int
}

func (b *backlog) add(e event) {
	h := b.apart[e.link]
	if h == nil {
		if b.queue = append(b.queue, e); len(b.queue) <= maxBurst {
			return
		}
		if h = new(heldBack); b.apart == nil {
			b.apart = map[*link]*heldBack{}
		}
		b.apart[e.link] = h
	} else if room := h.bytes + e.parcel.size; room > ampleRoom || room > bareRoom && b.bytes > allRoom {
		return
	}
	h.events = append(h.events, e)
	b.hold(h, e.parcel.size+messageCost)
}

func (b *backlog) hold(h *heldBack, bytes int) {
	h.bytes += bytes
	b.bytes += bytes
}

// burst appends the next messages for the machine to inbox.
func (b *backlog) burst(inbox []event) []event {
	taken := 0
	for ; taken < min(len(b.queue), maxBurst); taken++ {
		e := b.queue[taken]
		inbox = append(inbox, e)
		h := b.apart[e.link]
		if h == nil || h.events[0].parcel != e.parcel {
			continue
		}
		b.hold(h, -e.parcel.size-messageCost)
		if h.events = h.events[1:]; len(h.events) > 0 {
			b.queue = append(b.queue, h.events[0])
		} else {
			delete(b.apart, e.link)
		}
	}
	left := copy(b.queue, b.queue[taken:])
	clear(b.queue[left:])
	b.queue = b.queue[:left]
	return inbox
}
