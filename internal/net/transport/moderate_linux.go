//go:build amd64 || arm64

package transport

import (
	"sync/atomic"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// A busy zone sends each witness a few hundred symbols a second, each by its own path. Waking
// for one costs several times as much as the work on it. So while symbols are flowing, a
// witness's reader pauses between reads of long packets, as a network card moderates its interrupts.
// A leader gets as many reports and hellos, so a replica's pauses after every read. That is on
// its main socket: the other replicas have their own.

const (
	// longestPause is what each of a symbol's two hops may lose. The last segment for a
	// tick has 150 ms to spare.
	longestPause  = 40 * time.Millisecond
	shortestPause = longestPause / 64
	// replicaPause is a replica's longest. It adds half as much to a round, or 1% of the wait.
	replicaPause = 4 * time.Millisecond

	// A pause that gathers more than this halves the next, and any other doubles it.
	// Linux's default buffer holds about three times as many.
	enoughPackets = 32

	// The symbols of a smaller segment are too few to be worth a timer.
	bulkSegment = 8 * wire.SymbolSize

	// There is no pause for this long after the witness has asked for symbols. A draft may be waiting for them.
	repairTime = 300 * time.Millisecond
)

// A moderator decides when a socket's reader pauses. It belongs to that reader.
type moderator struct {
	longest time.Duration // pause; 0 if there are none
	always  bool          // it pauses after any packet
	packets int           // read since the socket was last empty
	bulk    bool          // a symbol of a large segment was among them
	length  time.Duration // of the next pause, from shortestPause to longest

	asked atomic.Pointer[time.Time] // when the witness last asked for symbols, or nil; any goroutine may set it
}

func (m *moderator) noteSent(message wire.Message) {
	if _, is := message.(*wire.Repair); is {
		m.asked.Store(new(time.Now()))
	}
}

func (m *moderator) note(message wire.Message, now time.Time) {
	switch message := message.(type) {
	case *wire.Symbol:
		asked := m.asked.Load()
		m.bulk = m.bulk || message.Segment.Size >= bulkSegment && (asked == nil || now.Sub(*asked) >= repairTime)
	case *wire.Lodge, *wire.RelayDraft, *wire.Proposal:
		m.bulk = false // the witness is about to find out whether it lacks symbols
	}
}

// pause is called when the socket is empty. It returns how long to leave it unread, or 0.
func (m *moderator) pause() time.Duration {
	if m.packets > enoughPackets {
		m.length = max(m.length/2, shortestPause)
	} else if m.packets > 0 {
		m.length *= 2
	}
	m.length = min(m.length, m.longest)
	wanted := m.bulk || m.always && m.packets > 0
	m.packets = 0
	m.bulk = false
	if !wanted {
		return 0
	}
	return m.length
}
