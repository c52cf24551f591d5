package pacer

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A thinLink has 100 Mbit/s, and witnesses who hold back every [wire.Part].
type thinLink struct {
	link
	pacer *Pacer
}

func newThinLink() *thinLink {
	l := &thinLink{link: link{now: time.Unix(1e9, 0), mbit: 100, trip: 10 * time.Millisecond}}
	l.pacer = New(core.Env{Clock: l, Net: l})
	l.pacer.SetReplicas([]core.Peer{"@other"})
	return l
}

func (l *thinLink) Send(m wire.Message, to ...core.Peer) {
	if _, heldBack := m.(*wire.Part); !heldBack {
		l.link.Send(m, to...)
	}
}

// wait lets time pass, and then gives the pacer the echoes that have come.
func (l *thinLink) wait(d time.Duration) {
	for l.now = l.now.Add(d); len(l.echoes) > 0 && !l.echoes[0][1].After(l.now); l.echoes = l.echoes[1:] {
		l.pacer.Echo(&wire.Echo{Left: l.echoes[0][0], RoundTrip: l.echoes[0][1].Sub(l.echoes[0][0])})
	}
}

// ask sends all the proposals for which there is room, and checks the queue that they make.
func (l *thinLink) ask(t *testing.T) {
	t.Helper()
	for l.pacer.Ready(Ask) {
		l.pacer.Send(&wire.Published{Certificate: make([]byte, 1000)}, "a witness")
	}
	if limit := time.Duration(Ask) + l.trip; l.queue() > limit {
		t.Fatalf("the queue holds %v, and should hold at most %v", l.queue(), limit)
	}
}

// F500: an echo that had waited for the thread was taken for that of a later probe.
func TestAnEchoThatHasWaitedProvesNoMore(t *testing.T) {
	l := newThinLink()
	for range 20 {
		l.ask(t)
		l.wait(30 * time.Millisecond)
	}
}

// F500: a leader asked for holders beside the pacer.
func TestAllThatGoesToWitnessesTakesRoom(t *testing.T) {
	l := newThinLink()
	m := &wire.Published{Certificate: make([]byte, 1000)}
	for range 300 {
		l.pacer.Net().Send(m, "a witness")
	}
	l.ask(t)

	l = newThinLink()
	if l.pacer.Net().Send(&wire.Published{Certificate: make([]byte, 1<<20)}, "@other"); !l.pacer.Ready(Answer) {
		t.Error("a message for a replica was charged")
	}
}

// F500: answers that never left made the link seem fast.
func TestAnswersThatAreHeldBackProveNoRate(t *testing.T) {
	for trip := time.Millisecond; trip < 20*time.Millisecond; trip += 2 * time.Millisecond {
		t.Run(trip.String(), func(t *testing.T) {
			l := newThinLink()
			l.trip = trip
			for range 1000 {
				for i := 0; i < 4 && l.pacer.Ready(Answer); i++ {
					l.pacer.Send(&wire.Part{Data: make([]byte, 10_000)}, "a liar") // at most 40 MB a second
				}
				l.wait(time.Millisecond)
			}
			l.ask(t)
		})
	}
}
