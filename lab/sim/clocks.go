package sim

import (
	"maps"
	"math"
	"slices"
	"time"
)

// clocks is how far behind the true time a sample's answers were, by peer.
type clocks struct{ sent, heard map[*node]time.Duration }

// read notes the clock of a peer that is answering. A liar may say any time.
func (c *clocks) read(peer *node) {
	if c.sent == nil {
		c.sent, c.heard = map[*node]time.Duration{}, map[*node]time.Duration{}
	}
	if c.sent[peer] = max(c.sent[peer], -peer.orders.Skew); peer.lying() {
		c.sent[peer] = math.MaxInt64
	}
}

// hear notes that an answer has arrived, and returns all that have, the least behind first.
func (c *clocks) hear(peer *node) []time.Duration {
	if behind, ok := c.sent[peer]; ok {
		c.heard[peer] = behind
	}
	return slices.Sorted(maps.Values(c.heard))
}
