package resolver

import (
	"sync"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/snapshot"
)

// A DNS server caches answers itself. But it asks about one name for several types, and again over TCP.
const (
	recentFor   = time.Second // as long as any cache may keep a proof
	recentBytes = 256 << 10
)

// recentProofs are those of the newest statement that have just come.
type recentProofs struct {
	mu     sync.Mutex
	number uint64 // the highest statement of any proof that was added
	since  time.Time
	proofs map[snapshot.Name]*client.Proof // all of that statement, and added since then
	size   int                             // their bytes
}

// find returns nil if there is none.
func (r *recentProofs) find(name snapshot.Name, now time.Time) *client.Proof {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.since) >= recentFor {
		return nil
	}
	return r.proofs[name]
}

func (r *recentProofs) add(name snapshot.Name, proof *client.Proof, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if proof.Head.Number < r.number {
		return
	}
	if proof.Head.Number > r.number || now.Sub(r.since) >= recentFor || r.size+proof.Size > recentBytes {
		r.number, r.since, r.proofs, r.size = proof.Head.Number, now, map[snapshot.Name]*client.Proof{}, 0
	}
	r.proofs[name] = proof
	r.size += proof.Size
}
