package blinder

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"halden.example/halden/snapshot"
)

// A backlog is a set of the log's names, which it gives out by their place in the snapshot's trie. A change of names
// that lie together rewrites few of a witness's pages, where one of scattered names rewrites nearly all. The zero value is empty.
type backlog[K comparable] struct {
	parts [1 << 12]map[K]struct{} // by the first bits of the path
	size  int
	next  int // the part in which [backlog.all] was last stopped
}

func pathOf(owner snapshot.Name) uint64 {
	sum := sha256.Sum256([]byte(owner))
	return binary.BigEndian.Uint64(sum[:])
}

func (b *backlog[K]) partOf(owner snapshot.Name) *map[K]struct{} { return &b.parts[pathOf(owner)>>52] }

// add adds the key that stands for an owner.
func (b *backlog[K]) add(key K, owner snapshot.Name) {
	part := b.partOf(owner)
	if *part == nil {
		*part = map[K]struct{}{}
	}
	b.size -= len(*part)
	(*part)[key] = struct{}{}
	b.size += len(*part)
}

func (b *backlog[K]) remove(key K, owner snapshot.Name) {
	if b.size == 0 {
		return
	}
	part := b.partOf(owner)
	b.size -= len(*part)
	delete(*part, key)
	b.size += len(*part)
	if len(*part) == 0 {
		*part = nil // a map never shrinks
	}
}

// all goes round once, from where it was last stopped. Keys may be removed meanwhile.
func (b *backlog[K]) all() iter.Seq[K] {
	return func(yield func(K) bool) {
		for range b.parts {
			for key := range b.parts[b.next] {
				if !yield(key) {
					return
				}
			}
			b.next = (b.next + 1) % len(b.parts)
		}
	}
}
