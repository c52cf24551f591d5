// Package nat models the strictest common router, for the emulator and the simulator. It gives each peer of its
// node a mapping of its own, which only that peer can use. So two nodes behind such routers never reach each other.
package nat

import (
	"sync"
	"time"
)

// Lasts is how long a mapping outlives the last packet that went out by it.
const Lasts = 30 * time.Second

// A Router stands before one node. It is nil for a node that has none, and safe for concurrent use.
type Router struct {
	mu   sync.Mutex
	used map[int]time.Duration // by peer
}

// NewRouter returns one that has no mappings yet.
func NewRouter() *Router { return &Router{used: map[int]time.Duration{}} }

// Open notes that a packet has gone out to a peer.
func (r *Router) Open(peer int, now time.Duration) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.used[peer] = now
}

// Admits reports whether a packet gets in from a peer, whose own router is its.
func (r *Router) Admits(peer int, its *Router, now time.Duration) bool {
	if r == nil {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	used, mapped := r.used[peer]
	return its == nil && mapped && now-used < Lasts
}
