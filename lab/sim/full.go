package sim

import "halden.example/halden/internal/protocol/authority"

// fullsSeen is what has been recorded of one replica's full certificates since it started.
type fullsSeen struct {
	replica  *authority.Replica
	recorded map[uint64]bool
	changed  <-chan struct{} // as of the last look
}

// lookForFull records every full certificate that a replica ever serves, at the time
// by which the probe would have verified it.
func (c *clients) lookForFull(n *node) {
	replica, seen := n.server.(*authority.Replica), c.fulls[n]
	if seen == nil || seen.replica != replica {
		if c.fulls == nil {
			c.fulls = map[*node]*fullsSeen{}
		}
		seen = &fullsSeen{replica: replica, recorded: map[uint64]bool{}}
		c.fulls[n] = seen
	}
	store := replica.Full()
	if seen.changed == store.Changed() || !n.serving() {
		return
	}
	seen.changed = store.Changed()
	at := unix(n.time() + c.places.Delay(n.id, c.scenario.Witnesses) + verifyCost)
	for number, _ := store.Newest(); number > 0; number-- {
		if certificate := store.Certificate(number); certificate != nil && !seen.recorded[number] {
			seen.recorded[number] = true
			c.recorder.Full(n.label(), at, number, certificate)
		}
	}
}
