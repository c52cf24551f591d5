package authority_test

import (
	"testing"
	"time"
)

// The third replica goes down, the others are restored from before it got ahead, and it is removed. Then it boots.
func TestAReplicaThatWasRemovedAfterARestoreIsNotTakenForAddedBack(t *testing.T) {
	t.Parallel()
	for name, getAhead := range map[string]func(*network){
		"under a later ballot": func(n *network) {
			n.wipe(n.replicas[1:]...)
			n.start(n.replicas[1:]...)
			n.recovers()
		},
		"with a longer log": func(n *network) { n.Run(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			old, rest, removed := n.backUpAll(), n.replicas[:2], n.replicas[2]
			getAhead(n)
			n.kill(n.replicas...)
			rest[0].disk, rest[1].disk = old[0], old[1]
			n.start(rest...)
			n.Run(20 * time.Second)
			n.remove(n.leader(), removed)
			n.kill(rest...)
			n.start(rest[0], removed)
			n.staysRemoved(removed, rest[0], 10*time.Second)
			n.kill(removed)
			n.start(rest[1])
			n.recovers()
		})
	}
}
