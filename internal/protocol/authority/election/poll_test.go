package election

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

type stoppedClock struct{ time.Time }

func (c stoppedClock) Now() time.Time  { return c.Time }
func (c stoppedClock) Wall() time.Time { return c.Time }

// Liars are a third of one poll in four, and can answer first.
func TestOnlyMostOfAPollSayHowNearAReplicaIs(t *testing.T) {
	p := Poll{sentAt: time.Unix(1_800_000_000, 0), enough: 14, honest: honestAnswers(2000, 1400)}
	for i := range pollSize {
		p.silent = append(p.silent, core.Peer(fmt.Sprint(i)))
	}
	for i := range pollSize {
		clock := stoppedClock{p.sentAt.Add(time.Duration(i+1) * time.Millisecond)}
		p.Hear(core.Peer(fmt.Sprint(i)), &wire.Pending{Wall: clock.UnixMilli()}, clock)
	}
	if p.reach != 11*time.Millisecond {
		t.Errorf("it goes by the answer after %v", p.reach)
	}
}
