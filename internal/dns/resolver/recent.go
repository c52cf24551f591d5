package resolver

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/snapshot"
)

const (
	recentFor   = time.Second // as long as any cache may keep a proof
	recentBytes = 4 << 20     // the root takes 3.4; or some 3,200 of a million delegations

	// So many questions get a proof of their own, though the cache could answer them. On a
	// quiet machine that is all. Under load, their proofs renew the cache before it lapses.
	ownProofsAtOnce, ownProofsASecond = 100, 4
)

// recentProofs hold what all proofs have shown of the newest statement's snapshot. They answer for a second after the last proof of it.
type recentProofs struct {
	ownProofs *rate.Limiter

	mu      sync.RWMutex
	cache   light.Cache
	head    *client.Entry // the highest of any proof that was added; nil at first
	renewed time.Time     // when the last proof of that came
	// proved has the names whose own proofs have come since then. A DNS server asks about one name for several types, and again over TCP.
	proved      map[snapshot.Name]bool
	provedSince time.Time
}

func newRecentProofs() *recentProofs {
	return &recentProofs{ownProofs: rate.NewLimiter(ownProofsASecond, ownProofsAtOnce)}
}

// add takes in a proof that was asked for a name.
func (r *recentProofs) add(name snapshot.Name, proof *client.Proof, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.head != nil && proof.Head.Number < r.head.Number {
		return
	}
	if r.cache.Size() > recentBytes {
		r.cache.Empty()
	}
	r.cache.Add(proof.Partial)
	r.head = proof.Head
	r.renewed = now
	if now.Sub(r.provedSince) >= recentFor/2 {
		r.proved = map[snapshot.Name]bool{}
		r.provedSince = now
	}
	r.proved[name] = true
}

// hints have a lock of their own.
func (r *recentProofs) hints() *light.Hints { return &r.cache.Hints }

func (r *recentProofs) lastRenewed() time.Time {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.renewed
}

// takeOwnProof reports whether a question should get a proof of its own, and if so counts that.
func (r *recentProofs) takeOwnProof(name snapshot.Name, now time.Time) bool {
	r.mu.RLock()
	justProved := r.proved[name] && now.Sub(r.provedSince) < recentFor/2
	r.mu.RUnlock()
	return !justProved && r.ownProofs.AllowN(now, 1)
}

// reply fails with [light.ErrIncomplete] unless the cache is renewed, and decides the answer. It also returns the statement that answers.
func (r *recentProofs) reply(name snapshot.Name, rrtype uint16, now time.Time) (*light.Reply, *client.Entry, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.head == nil || now.Sub(r.renewed) >= recentFor {
		return nil, nil, light.ErrIncomplete
	}
	reply, err := r.cache.Reply(name, rrtype)
	return reply, r.head, err
}
