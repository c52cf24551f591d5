package pacer

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A link is a queue that drains at a fixed speed, and the clock of whoever uses it.
type link struct {
	core.Net
	now, free time.Time
	mbit      float64
	trip      time.Duration // to the other replica; 0 if that is dead
	echoes    [][2]time.Time
	bytes     int
	unpaced   int64
}

func (l *link) Now() time.Time  { return l.now }
func (l *link) Wall() time.Time { return l.now }

func (l *link) Unpaced() int64 { return l.unpaced }

func (l *link) Written() int64 { return int64(l.bytes) }

func (l *link) queue() time.Duration { return max(0, l.free.Sub(l.now)) }

func (l *link) Send(m wire.Message, to ...core.Peer) {
	bytes := (len(wire.Encode(m)) + wire.PacketOverhead) * len(to)
	l.bytes += bytes
	l.free = l.now.Add(l.queue() + time.Duration(float64(bytes)*8000/l.mbit))
	l.now = l.now.Add(time.Duration(len(to)) * 2 * time.Microsecond)
}

func (l *link) Probe(core.Peer) {
	if l.trip > 0 {
		l.echoes = append(l.echoes, [2]time.Time{l.now, l.now.Add(l.queue() + l.trip)})
	}
}

// A sender that always has more gets most of any link, and never a queue that Raft would notice.
func TestTheLinkIsUsedAndNotFilled(t *testing.T) {
	for _, c := range []struct {
		mbit, atLeast float64
		trip          time.Duration
	}{
		{100, 85, 15 * time.Millisecond}, {100, 85, 300 * time.Millisecond}, {100, 85, 0},
		{1000, 850, 15 * time.Millisecond}, {1000, 85, 0},
	} {
		for _, priority := range []Priority{Change, Batch} {
			t.Run(fmt.Sprint(c.mbit, c.trip, time.Duration(priority)), func(t *testing.T) {
				l := &link{now: time.Unix(1e9, 0), mbit: c.mbit, trip: c.trip}
				p := New(core.Env{Clock: l, Net: l})
				p.SetReplicas([]core.Peer{"@other"})
				m, group := &wire.Published{Certificate: make([]byte, 1000)}, make([]core.Peer, 45)
				var longest time.Duration
				for end := l.now.Add(10 * time.Second); l.now.Before(end); {
					for l.now = l.now.Add(time.Millisecond); len(l.echoes) > 0 && !l.echoes[0][1].After(l.now); l.echoes = l.echoes[1:] {
						p.Echo(&wire.Echo{Left: l.echoes[0][0], RoundTrip: l.echoes[0][1].Sub(l.echoes[0][0])})
					}
					for p.Ready(priority) {
						p.Send(m, group...)
					}
					longest = max(longest, l.queue())
				}
				const limit = 100 * time.Millisecond // what a router holds before it drops packets
				if mbit := float64(l.bytes) * 8 / 1e7; mbit < c.atLeast || longest > limit {
					t.Errorf("%.0f Mbit/s, with a queue of up to %v", mbit, longest)
				}
			})
		}
	}
}

func TestWhatIsSentBesideThePacerTakesRoom(t *testing.T) {
	l := &link{now: time.Unix(1e9, 0), mbit: 100}
	p := New(core.Env{Clock: l, Net: l})
	if l.unpaced += bytesIn(30 * time.Millisecond); p.Ready(Batch) || !p.Ready(Ask) {
		t.Error("a queue of 30 ms should hold up a batch, and no proposal")
	}
	if l.now = l.now.Add(30 * time.Millisecond); !p.Ready(Answer) {
		t.Error("the queue has not drained")
	}
}

func TestTheFeedTakesRoomAndNoProbes(t *testing.T) {
	l := &link{now: time.Unix(1e9, 0), mbit: 100, trip: time.Millisecond}
	p := New(core.Env{Clock: l, Net: l})
	p.SetReplicas([]core.Peer{"@other"})
	for range 500 {
		p.SendBeside(&wire.Published{Certificate: make([]byte, 1000)}, "@other")
	}
	if p.Ready(Change) || len(l.echoes) > 0 {
		t.Errorf("behind a queue of %v, ready is %v, and it has sent %d probes", l.queue(), p.Ready(Change), len(l.echoes))
	}
}
