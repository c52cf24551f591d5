package readapi

import (
	"hash/maphash"
	"sync/atomic"

	"halden.example/halden/snapshot"
)

// Readers ask for a few names far more than for the rest, and most have one of a few recent marks. So
// proofs are kept, each under all that it depends on. See journal/an-archive-is-a-client.md.

const (
	maxHot        = 4 << 10 // bytes of one proof
	requestsASlot = 8       // of [Limits.Requests]: a witness keeps at most 128 KiB of names' proofs, and a replica 8 MiB
)

// hot keeps proofs, each in the slot that its key hashes to.
type hot[K comparable] struct {
	seed  maphash.Seed
	slots []atomic.Pointer[hotProof[K]]
}

type hotProof[K comparable] struct {
	key   K
	proof []byte
}

// A nameKey is that of a proof of a name.
type nameKey struct {
	root   snapshot.Hash
	name   snapshot.Name
	answer bool // it also shows what an answer needs
}

// A spanKey is that of a proof of consistency.
type spanKey struct{ mark, head uint64 }

func newHot[K comparable](l Limits) hot[K] {
	return hot[K]{maphash.MakeSeed(), make([]atomic.Pointer[hotProof[K]], max(l.Requests/requestsASlot, 1))}
}

func (h hot[K]) slot(key K) *atomic.Pointer[hotProof[K]] {
	return &h.slots[maphash.Comparable(h.seed, key)%uint64(len(h.slots))]
}

// kept returns the proof with that key, which must not be changed, or nil.
func (h hot[K]) kept(key K) []byte {
	if p := h.slot(key).Load(); p != nil && p.key == key {
		return p.proof
	}
	return nil
}

// get calls prove if the proof is not kept. That returns nil if it fails.
func (h hot[K]) get(key K, prove func() []byte) []byte {
	proof := h.kept(key)
	if proof == nil {
		if proof = prove(); proof != nil && cap(proof) <= maxHot {
			h.slot(key).Store(&hotProof[K]{key, proof})
		}
	}
	return proof
}
