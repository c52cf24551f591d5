//go:build amd64 || arm64

package transport

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/trial"
)

// A busy zone sends each witness a few hundred symbols a second, each by its own path. Waking
// for one costs several times as much as the work on it. So while symbols are flowing, a
// witness's reader pauses between reads, as a network card moderates its interrupts.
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

	// There is no pause for this long after a proposal, unless its certificate comes first: a
	// relay is waiting for its group's pieces, and a witness that is short of symbols for repairs.
	roundTime = 300 * time.Millisecond
)

// A moderator decides when a socket's reader pauses. It belongs to that reader.
type moderator struct {
	replica  bool          // this is a replica's main socket
	packets  int           // read since the socket was last empty
	bulk     bool          // a symbol of a large segment was among them
	length   time.Duration // of the next pause, from shortestPause to the longest
	segment  cosign.Digest
	symbols  int
	proposed time.Time // when the last proposal came; zero if a certificate has come since
}

func newModerator(replica bool) moderator {
	m := moderator{replica: replica}
	m.length = m.longest()
	return m
}

func (m *moderator) longest() time.Duration {
	if m.replica {
		return replicaPause
	}
	return longestPause
}

func (m *moderator) note(message wire.Message, now time.Time) {
	switch message := message.(type) {
	case *wire.Symbol:
		m.bulk = m.bulk || message.Segment.Size >= bulkSegment && now.Sub(m.proposed) >= roundTime
		if s := message.Segment; trial.Symbols && !m.replica {
			if m.segment != s {
				m.segment, m.symbols = s, 0
			}
			m.symbols++
			m.bulk = m.bulk || m.symbols == 1 && now.Sub(m.proposed) >= roundTime
		}
	case *wire.Proposal:
		m.bulk, m.proposed = false, now
	case *wire.Published:
		m.proposed = time.Time{}
	}
}

// pause is called when the socket is empty. It returns how long to leave it unread, or 0.
func (m *moderator) pause() time.Duration {
	if m.packets > enoughPackets {
		m.length = max(m.length/2, shortestPause)
	} else if m.packets > 0 {
		m.length = min(m.length*2, m.longest())
	}
	bulk := m.bulk || m.replica && m.packets > 0
	if m.packets, m.bulk = 0, false; !bulk {
		return 0
	}
	return m.length
}
