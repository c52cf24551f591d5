package tree

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The other three quarters are enough, so a quarter must not turn large rounds into stars.
func TestAQuarterCannotMakeRoundsRemote(t *testing.T) {
	for _, late := range []time.Duration{0, 400 * time.Millisecond, 3 * time.Second} {
		n := newNetwork(t, 2000, Shape{}, twelveCities(2000))
		n.changes = make([]byte, 16<<10)
		sent := 0
		n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			if p, ok := m.(*wire.Proposal); ok && from == leader {
				sent += sizeOf(p)
			}
			_, echo := m.(*wire.Echo)
			m, delay := n.path(from, to, m)
			if echo && from != leader && n.index(from)/12%4 == 0 {
				delay += late
			}
			return m, delay
		}
		const rounds = 15
		remote := 0
		for range rounds {
			if n.publish(); n.root.rounds[len(n.root.rounds)-1].remote {
				remote++
			}
		}
		if t.Logf("probes answered %v late: %d of %d rounds remote, %d kB a round", late, remote, rounds, sent/rounds/1000); remote > 0 {
			t.Fail()
		}
	}
}
