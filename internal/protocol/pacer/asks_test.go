package pacer

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func TestALeaderThatIsBehindReadsMoreThanItAsks(t *testing.T) {
	l := &link{now: time.Unix(1, 0), mbit: 1000}
	p, group := New(core.Env{Clock: l, Net: l}), make([]core.Peer, 40)
	asksAfter := func(bursts, messages int) (asks int) {
		for range bursts {
			l.now = l.now.Add(10 * time.Millisecond)
			p.NoteBurst(messages)
			for range 10 {
				if _, ready := p.AskAt(Ask); ready {
					p.Ask(new(wire.AskAdmits), group...)
					asks += len(group)
				}
			}
		}
		return asks
	}
	if asks, read := asksAfter(100, core.MaxBurst), 100*core.MaxBurst; asks > read*2/3 || asks < read/4 {
		t.Errorf("under a flood it has read %d messages, and sent %d asks", read, asks)
	}
	if asks := asksAfter(1, 3); asks != 10*len(group) {
		t.Errorf("once it had caught up, it sent %d asks", asks)
	}
}
