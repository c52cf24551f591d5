package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// throttleGate lets the standbys' changes reach the leader one at a time, in their order.
func (n *network) throttleGate(each time.Duration) {
	turns := map[[16]byte]time.Time{}
	var last time.Time
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		forward, ok := m.(*wire.Forward)
		if !ok {
			return n.path(from, to, m)
		}
		var delay time.Duration
		for _, c := range forward.Changes {
			if turns[c.ID].IsZero() {
				last = n.Now().Add(max(0, last.Sub(n.Now())) + each)
				turns[c.ID] = last
			}
			delay = max(delay, turns[c.ID].Sub(n.Now()))
		}
		return m, delay
	}
}

// offerSteadily sends a standby small changes for some seconds, and counts the answers.
func (n *network) offerSteadily(perSecond, seconds int, each func(elapsed time.Duration)) (confirmed, deferred, unknown int) {
	const step = 10 * time.Millisecond
	standby := n.followers()[0]
	for i := range seconds * 100 {
		each(time.Duration(i) * step)
		for j := range perSecond / 100 {
			c := parseChange(fmt.Sprint(i, "-", j), fmt.Sprintf("replace a%d-%d.test. 60 TXT x\n", i, j))
			standby.Submit(c, func(err error) {
				switch {
				case err == nil:
					confirmed++
					n.acked = append(n.acked, c)
				case errors.Is(err, authority.ErrBusy):
					deferred++
				default:
					unknown++
				}
			})
		}
		n.Wake(standby.peer)
		n.Run(step)
	}
	n.Run(5 * time.Second)
	return confirmed, deferred, unknown
}

func TestAtTenTimesItsPaceTheGateStillConfirmsFourFifthsOfThat(t *testing.T) {
	const carried, seconds = 500, 8
	n := newNetwork(t, 3)
	n.throttleGate(time.Second / carried)
	confirmed, deferred, unknown := n.offerSteadily(10*carried, seconds, func(time.Duration) {})
	if confirmed < carried*seconds*4/5 || unknown > 0 {
		t.Errorf("%d are confirmed, %d told to wait, and %d in doubt", confirmed, deferred, unknown)
	}
}

func TestAFailOverIsNotTakenForASlowGate(t *testing.T) {
	n := newNetwork(t, 3)
	confirmed, deferred, unknown := n.offerSteadily(1000, 4, func(elapsed time.Duration) {
		if elapsed == time.Second {
			n.kill(n.leader())
		}
	})
	if deferred+unknown > 0 {
		t.Errorf("%d are confirmed, %d told to wait, and %d in doubt", confirmed, deferred, unknown)
	}
}
