package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// It hears the others' keepalives, and nothing else.
func TestAReplicaThatHearsOfStatementsAndCannotGetThemIsNotCurrent(t *testing.T) {
	n := newNetwork(t, 3)
	behind := n.followers()[0]
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, keepalive := m.(*wire.Keepalive)
		return to == behind.peer && !keepalive
	}
	n.publishes(2, 3*time.Second)
	if n.Run(2500 * time.Millisecond); behind.Serving() {
		t.Errorf("it gives %d as the head, and the log is at %d", behind.head(), n.head())
	}
	n.drop = nil
	n.recovers()
}
