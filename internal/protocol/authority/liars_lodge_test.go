package authority_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// lie has the first five witnesses answer at once, and before all others, with what forge makes of their
// messages. They say hello, and send nothing else unless forge returns it.
func (n *network) lie(forge func(wire.Message) wire.Message) {
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, hello := m.(*wire.Hello); hello || !n.seated(from, 0, 5) {
			return n.path(from, to, m)
		}
		return forge(m), 0
	}
}

func TestAQuarterCannotDelayALodging(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*wire.Lodged){
		"they were asked by a later leader": func(m *wire.Lodged) { m.Nonce = math.MaxUint64 },
		"they keep another draft":           func(m *wire.Lodged) { m.Tag[0]++ },
		"they keep the next":                func(m *wire.Lodged) { m.Number++ },
	} {
		for _, replicas := range []int{1, 3} {
			t.Run(fmt.Sprint(name, ", ", replicas), func(t *testing.T) {
				n := newNetwork(t, replicas, knownTwenty)
				n.kill(n.followers()[:replicas/2]...)
				n.lie(func(m wire.Message) wire.Message {
					if honest, ok := m.(*wire.Lodged); ok {
						forged := *honest
						lie(&forged)
						return &forged
					}
					return nil
				})
				n.publishes(3, 5*time.Second)
				for range 10 {
					n.untilPhase(900 * time.Millisecond)
					n.publishes(1, time.Second)
				}
			})
		}
	}
}
