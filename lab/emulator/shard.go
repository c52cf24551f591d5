package emulator

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// step is the width of a slot of the timing wheel. A shard with packets on
	// their way looks at its socket once a step instead of being woken for each
	// packet; the kernel's timestamps keep that from adding to the delay.
	step  = 250 * time.Microsecond
	slots = 1 << 13 // a packet due later than one turn goes round again

	maxPacket   = 1472    // what an Ethernet frame holds
	maxInFlight = 1 << 17 // a shard
	batchSize   = 64
)

type packet struct {
	next     *packet
	due      time.Duration // since the switch's epoch
	from, to int
	arrived  bool // at the receiver's link, and now waits only for that
	size     int
	data     [maxPacket]byte
}

// A queue is first in, first out, so that only jitter reorders packets.
type queue struct{ first, last *packet }

func (q *queue) push(p *packet) {
	p.next = nil
	if q.first == nil {
		q.first = p
	} else {
		q.last.next = p
	}
	q.last = p
}

// A shard carries the packets that come to one socket.
type shard struct {
	*fabric
	socket *socket
	rand   *rand.Rand

	wheel    [slots]queue
	cursor   time.Duration // the start of the first slot that has not been emptied
	inFlight int
	free     *packet
	outbox   []*packet

	mu     sync.Mutex // never held across a system call
	counts Stats
}

func newShard(f *fabric, sock *socket) *shard {
	return &shard{fabric: f, socket: sock, rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}

func (s *shard) run() {
	for {
		// Taking packets in is cheap and a socket's buffer is small, so it goes
		// before handing them out.
		for range 32 {
			n := s.socket.receive()
			s.admit(n)
			if n < batchSize {
				break
			}
		}
		switch {
		case s.deliver():
		case s.inFlight == 0:
			s.socket.wait(50 * time.Millisecond)
			s.cursor = time.Since(s.epoch).Truncate(step)
		default:
			sleep(s.cursor + step - time.Since(s.epoch))
		}
	}
}

// admit sends the packets of that many arrivals on their way, each on its own.
func (s *shard) admit(arrivals int) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range arrivals {
		a := s.socket.take(i)
		from, knownFrom := s.nodeAt(listenNet(s.port), a.from)
		to, knownTo := s.nodeAt(advertiseNet, a.to)
		if !knownFrom || !knownTo {
			continue
		}
		waited := min(max(now.Sub(a.at), 0), time.Second) // whatever the wall clock does
		for data := range slices.Chunk(a.data, a.size) {
			s.depart(data, from, to, now.Sub(s.epoch)-waited)
		}
	}
}

// depart decides the fate of a packet that was sent at that time.
func (s *shard) depart(data []byte, from, to int, at time.Duration) {
	s.counts.Packets++
	s.ports[from].sent.Add(int64(len(data) + headers))
	a, b := s.ports[from].condition.Load(), s.ports[to].condition.Load()
	s.ports[from].router.Open(to, at)
	left, queued := s.ports[from].out.pass(at, len(data))
	switch {
	case !queued:
		s.counts.OverCap++
	case !a.reaches(b):
		s.counts.Blocked++
	case len(data) > maxPacket || s.rand.Float64() < s.config.Loss+a.Loss+b.Loss:
		s.counts.Lost++
	case s.inFlight >= maxInFlight:
		s.counts.Overrun++
	default:
		p := s.allocate()
		p.from, p.to, p.size, p.arrived = from, to, copy(p.data[:], data), false
		p.due = left + s.config.Delays[s.config.Nodes[from].Site][s.config.Nodes[to].Site] +
			time.Duration(s.rand.Int64N(int64(s.config.Jitter)+1)) + a.Delay + b.Delay
		s.inFlight++
		s.schedule(p)
	}
}

func (s *shard) schedule(p *packet) { s.wheel[max(p.due, s.cursor)/step%slots].push(p) }

// deliver sends a batch of the packets that are due, and reports whether there may be more.
func (s *shard) deliver() bool {
	now := time.Since(s.epoch)
	s.mu.Lock()
	for s.cursor+step <= now && len(s.outbox) < batchSize {
		slot := &s.wheel[s.cursor/step%slots]
		p := slot.first
		*slot = queue{}
		s.cursor += step
		for p != nil {
			next := p.next
			s.arrive(p, now)
			p = next
		}
	}
	s.mu.Unlock()
	if len(s.outbox) == 0 {
		return false
	}
	failed := s.socket.send(s.outbox)

	// The last packet's time stands for all, so lateness is never understated.
	now = time.Since(s.epoch)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts.Overrun += int64(failed)
	for _, p := range s.outbox {
		s.counts.noteLateness(now - p.due)
		s.release(p)
	}
	s.outbox = s.outbox[:0]
	return true
}

func (s *shard) arrive(p *packet, now time.Duration) {
	to := &s.ports[p.to]
	if p.due <= now && !p.arrived {
		if p.due, p.arrived = to.in.pass(p.due, p.size); !p.arrived {
			s.counts.OverCap++
			s.release(p)
			return
		}
	}
	switch {
	case p.due > now:
		s.schedule(p)
	case to.condition.Load().Down || !to.router.Admits(p.from, s.ports[p.from].router, now):
		s.counts.Blocked++
		s.release(p)
	default:
		s.outbox = append(s.outbox, p)
	}
}

func (s *shard) allocate() *packet {
	p := s.free
	if p == nil {
		return new(packet)
	}
	s.free = p.next
	return p
}

func (s *shard) release(p *packet) {
	s.inFlight--
	p.next, s.free = s.free, p
}
