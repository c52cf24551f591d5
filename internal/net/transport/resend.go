package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// The Stream lane and the Bulk lane repeat each shard until a receipt lists it:
//
//	kind, the message's serial (4), a bit for each shard that is there
//
// Messages do not wait for each other, and may arrive in any order.
const (
	// A lane's window is the shards that it may have on their way. It grows by one for
	// each that arrives and shrinks by four for each that does not, so the stray losses
	// of a long path leave it open, and a full queue closes it. Nearly all that is sent
	// was asked for, and the widest window is 130 KB a round trip.
	narrowest, firstWindow, widest = 2, 32, 96
	lossCosts                      = 4

	firstRoundTrip = 300 * time.Millisecond // until one has been measured
	// The wait for a receipt doubles, but only this far, so that the end of an outage
	// is noticed soon.
	longestBackoff = time.Second

	// One lane's queue for one peer holds a whole root zone. But a liar can ask for much
	// and never confirm it, so once all queues together hold allQueuedBytes, that of a
	// witness holds only bareRoom, or one message.
	maxQueued                      = 1024
	maxQueuedBytes, allQueuedBytes = 4 << 20, 8 << 20
)

// An outbox is the part of a [peer] that sends messages until they have arrived.
type outbox struct {
	stream, bulk queue
	silences     int // timeouts since the last receipt
}

// A queue holds one lane's parcels, oldest first. When it is full, the oldest makes
// room: after an outage it is the newest that matters.
type queue struct {
	parcels []*parcel
	bytes   int
	window  int
	// After this long, whoever sent a message will have asked again.
	staleAfter time.Duration
}

// A parcel is a message on its way to one peer.
type parcel struct {
	frames  [][]byte // shared with its other peers
	queued  time.Time
	sentAt  []time.Time // for each frame; zero unless it is on its way
	arrived shardSet
	sent    shardSet // at least once
	repeats int      // that are still free: see [wire.Lane.Repeats]
	resent  bool
	bulk    bool // it is in that lane
}

func newOutbox() outbox {
	return outbox{
		stream: queue{window: firstWindow, staleAfter: 2500 * time.Millisecond},
		bulk:   queue{window: firstWindow, staleAfter: 10 * time.Second},
	}
}

func (o *outbox) queues() [2]*queue { return [2]*queue{&o.stream, &o.bulk} }
func (o *outbox) empty() bool       { return len(o.stream.parcels)+len(o.bulk.parcels) == 0 }
func (c *parcel) size() int         { return len(c.frames) * len(c.frames[0]) }

func (p *peer) remove(q *queue, i int) {
	q.bytes -= q.parcels[i].size()
	p.t.queued.Add(-int64(q.parcels[i].size()))
	q.parcels = slices.Delete(q.parcels, i, i+1)
}

// underWay returns the parcels that may be sent: no more than the peer will assemble.
func (q *queue) underWay() []*parcel {
	size := 0
	for i, c := range q.parcels {
		if size += c.size(); i == wire.MaxInTransit/4 || i > 0 && size > wire.MaxSize {
			return q.parcels[:i]
		}
	}
	return q.parcels
}

func (p *peer) enqueue(lane wire.Lane, frames [][]byte, now time.Time) {
	q, c := &p.stream, &parcel{frames: frames, queued: now, sentAt: make([]time.Time, len(frames)), repeats: lane.Repeats(len(frames))}
	if lane == wire.Bulk {
		q, c.bulk = &p.bulk, true
	}
	room := maxQueuedBytes
	if p.t.queued.Add(int64(c.size())) > allQueuedBytes && !p.name.IsReplica() {
		room = bareRoom
	}
	for len(q.parcels) >= maxQueued || len(q.parcels) > 0 && q.bytes+c.size() > room {
		p.remove(q, 0)
		p.t.dropped.Add(1)
	}
	q.parcels, q.bytes = append(q.parcels, c), q.bytes+c.size()
	p.pump(now)
}

// lossTimeout is how long a shard may be on its way before it counts as lost.
func (p *peer) lossTimeout() time.Duration {
	trip := p.roundTrip
	if trip == 0 {
		trip = firstRoundTrip
	}
	least := trip*5/4 + 2*receiptDelay
	return max(least, min(least<<min(p.silences, 5), longestBackoff))
}

// pump sends what the windows have room for, and sets the timer.
func (p *peer) pump(now time.Time) {
	timeout, timedOut := p.lossTimeout(), false
	for _, q := range p.queues() {
		for len(q.parcels) > 0 && now.Sub(q.parcels[0].queued) > q.staleAfter {
			p.remove(q, 0)
			p.t.dropped.Add(1)
		}
		if len(q.parcels) == 0 {
			continue
		}
		flying, lost, oldest := q.review(now, timeout)
		p.t.resent.Add(uint64(lost))
		timedOut = timedOut || lost > 0
		p.fill(q, q.window-flying, now)
		p.remind(oldest.Add(timeout), now)
	}
	if timedOut {
		p.silences++
	}
	p.rest()
}

// review gives up on the shards that have been on their way for too long. It
// returns how many still are, and since when.
func (q *queue) review(now time.Time, timeout time.Duration) (flying, lost int, oldest time.Time) {
	oldest = now
	for _, c := range q.underWay() {
		for i, at := range c.sentAt {
			switch {
			case at.IsZero():
			case now.Sub(at) >= timeout:
				c.sentAt[i], c.resent = time.Time{}, true
				lost++
			default:
				if flying++; at.Before(oldest) {
					oldest = at
				}
			}
		}
	}
	q.window = max(narrowest, q.window-lossCosts*lost)
	return flying, lost, oldest
}

// fill sends up to room of the shards that are neither there nor on their way. A repeat
// for which the peer cannot pay is as good as lost.
func (p *peer) fill(q *queue, room int, now time.Time) {
	if !p.reachable(now) {
		return
	}
	for _, c := range q.underWay() {
		var frames [][]byte
		for i, frame := range c.frames {
			if room > 0 && c.sentAt[i].IsZero() && !c.arrived.has(i) {
				if !c.sent.has(i) && !p.linkHasRoom(c, i, now) {
					room = 0 // until the next receipt or timeout
				} else if room, c.sentAt[i] = room-1, now; p.pay(c, i, now) {
					frames = append(frames, frame)
				}
			}
		}
		if len(frames) > 0 && p.afford(frames, now) {
			p.emit(p.route(), now, frames...)
		}
	}
}

// pay reports whether shard i of c is paid for. Whoever sent the message has paid for the
// first copy and the free repeats, and the peer pays for the rest.
func (p *peer) pay(c *parcel, i int, now time.Time) bool {
	if !c.sent.has(i) {
		c.sent.add(i)
		return true
	}
	c.repeats--
	return c.repeats >= 0 && p.linkHasRoom(c, i, now) || p.t.charge(p.t.upkeep, p.name, costOf(len(c.frames[i])), now)
}

// linkHasRoom reports whether shard i of c, which its sender has paid for, may leave now. What a
// witness gets of a long answer later than that was sent is charged at [wire.LateRate].
func (p *peer) linkHasRoom(c *parcel, i int, now time.Time) bool {
	if !c.bulk || p.name.IsReplica() || !now.After(c.queued) {
		return true
	}
	cost := costOf(len(c.frames[i]))
	ok := p.t.charge(p.t.late, p.name, cost, now)
	if ok {
		p.t.counts.unpaced.Add(uint64(cost))
	}
	return ok
}

// receiveReceipt takes a receipt even if it lists less than the last did: the peer may have
// restarted, or run out of room. But what it takes back is only on its way again. So that is
// repeated after a timeout, like any loss, and closes the window, and no receipt draws it at once.
func (p *peer) receiveReceipt(body []byte, now time.Time) error {
	if len(body) < 5 || len(body) > 4+len(shardSet{}) {
		return errFrame
	}
	serial, has := binary.BigEndian.Uint32(body), shardSet{}
	copy(has[:], body[4:])
	for _, q := range p.queues() {
		at := slices.IndexFunc(q.underWay(), func(c *parcel) bool { return serialOf(c.frames[0]) == serial })
		if at < 0 {
			continue
		}
		c, whole, newest := q.parcels[at], true, time.Time{}
		for i, sent := range c.sentAt {
			if whole = whole && has.has(i); has.has(i) && !sent.IsZero() {
				c.sentAt[i], q.window = time.Time{}, min(q.window+1, widest)
				if sent.After(newest) {
					newest = sent
				}
			} else if c.arrived.has(i) && !has.has(i) {
				c.sentAt[i], c.resent = now, true
			}
		}
		if c.resent {
			// There is no telling which copy has arrived, and the path may have got longer.
			p.ping(p.route(), forPath, now)
		} else if !newest.IsZero() {
			p.measured(now.Sub(newest))
		}
		if c.arrived, p.silences = has, 0; whole {
			p.remove(q, at)
		}
		p.pump(now)
	}
	return nil
}
