package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/lab/fakebls"
)

// Of 400 witnesses 115 are near, which is too few for the panel's 80. The word of the others is lost, and some of the near say theirs twice.
func TestTheNearestHoldACertificateOnlyIfTheyAreOverAQuarter(t *testing.T) {
	prereq.Long(t)
	for answering, served := range map[int]bool{100: false, 101: true} {
		t.Run(fmt.Sprint(answering), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.keys, n.loss = fakebls.NewNetwork(400, 280), 0 })
			near := func(p core.Peer) bool {
				i, listed := n.keys.Roster.Index(string(p))
				return !listed || i < 115
			}
			direct := n.Path
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				m, delay := direct(from, to, m)
				if near(from) && near(to) {
					delay = 2 * time.Millisecond
				}
				return m, delay
			}
			n.Run(25 * time.Second) // for the witnesses to say how far they are
			n.untilPhase(900 * time.Millisecond)
			leader, number, heard := n.leader(), n.head()+1, map[core.Peer]bool{}
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				held, ok := m.(*wire.Held)
				if ok && near(from) && len(heard) < answering {
					heard[from] = true
					leader.Receive(from, held)
				}
				return ok && !heard[from]
			}
			n.await(time.Second, "holders", func() bool { return len(heard) == answering })
			if n.Run(50 * time.Millisecond); leader.head() >= number != served {
				t.Errorf("with %d holders, the head is %d, and the statement is %d", answering, leader.head(), number)
			}
		})
	}
}
