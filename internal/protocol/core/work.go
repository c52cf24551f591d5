package core

import (
	"crypto/ed25519"
	"math/bits"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
	"halden.example/halden/snapshot"
)

// Work does the computing whose cost grows with the changes. The zero Work just
// does it. The simulator sets a Meter, so that each node's clock moves on by what
// the work would take, although it is done only once for all of them.
type Work struct {
	Meter Meter
	// Warn, if not nil, hears of work before it begins, from any goroutine.
	Warn func(time.Duration)
	// Allocate, if not nil, makes so many bytes off the machine's thread, and puts them in a channel that has room for them.
	Allocate func(size int) <-chan []byte
	// Go, if not nil, runs a pure computation on another goroutine.
	Go func(func())
}

// Beside runs a pure computation beside the caller if it can, and otherwise at once. The channel is closed once that has ended.
func (w Work) Beside(compute func()) <-chan struct{} {
	done := make(chan struct{})
	run := func() {
		compute()
		close(done)
	}
	if w.Go == nil {
		run()
	} else {
		w.Go(run)
	}
	return done
}

// Long is a guess for work that is worth a processor of its own.
const Long = 100 * time.Millisecond

// Expect announces about that much work, so that whoever drives the machine can make room.
func (w Work) Expect(work time.Duration) {
	if w.Warn != nil {
		w.Warn(work)
	}
}

// A Meter keeps the accounts of one simulated node.
type Meter interface {
	// Charge takes the time that a task needs at that size.
	Charge(task Task, size int)
	// Share returns bytes that are equal to data, and that other nodes may hold too.
	Share(data []byte) []byte
	// Once returns what compute would, which depends on nothing but the key.
	Once(key any, compute func() any) any
}

// A Task is a kind of work that takes a time in proportion to its size, which is
// in bytes unless it says otherwise.
type Task int

// The tasks.
const (
	Hashing   Task = iota
	Coding         // Reed-Solomon: the data's bytes, times the number of shards that are computed
	Checking       // the form of changes
	Applying       // changes to a snapshot
	Rehashing      // counted not in bytes, but in the levels of a snapshot's trie that changes reach
	Verifying      // counted in Ed25519 signatures
	Loading        // a snapshot, from its file or from its parts
)

// Charge accounts for work that the caller does itself.
func (w Work) Charge(task Task, size int) {
	if w.Meter != nil {
		w.Meter.Charge(task, size)
	}
}

// Share is for large bytes that a node keeps. Nobody may change data afterwards,
// or what is returned.
func (w Work) Share(data []byte) []byte {
	if w.Meter == nil {
		return data
	}
	return w.Meter.Share(data)
}

// Concat joins parts into bytes that must not be changed.
func (w Work) Concat(parts ...[]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size == 0 {
		return nil
	}
	whole := bulk.Make(size)[:0]
	for _, part := range parts {
		whole = bulk.Append(whole, part)
	}
	return w.Share(whole)
}

// Once returns the result of compute, which must depend on nothing but key and
// must not be changed. Each use should have a type of key of its own.
func Once[K comparable, T any](w Work, key K, compute func() T) T {
	if w.Meter == nil {
		return compute()
	}
	return w.Meter.Once(key, func() any { return compute() }).(T)
}

// A content is equal only for equal bytes.
type content struct {
	first *byte
	size  int
}

// contentOf takes bytes that have been shared.
func contentOf(data []byte) content {
	if len(data) == 0 {
		return content{}
	}
	return content{&data[0], len(data)}
}

// Digest is [cosign.DigestOf], for bytes that will not change.
func (w Work) Digest(data []byte) cosign.Digest {
	w.Charge(Hashing, len(data))
	data = w.Share(data)
	return Once(w, contentOf(data), func() cosign.Digest { return cosign.DigestOf(data) })
}

// MustStillBe stops the node if data, which had the digest d, is in [bulk] memory that the disk has changed.
// It follows the work on a batch, so that no statement is made or refused for local damage.
func MustStillBe(d cosign.Digest, data []byte) {
	if len(data) > bulk.Large && bulk.Mapped() > 0 && cosign.DigestOf(data) != d {
		panic(bulk.ErrChanged)
	}
}

// Verify is [ed25519.Verify].
func (w Work) Verify(key ed25519.PublicKey, message, signature []byte) bool {
	if w.Meter == nil {
		return ed25519.Verify(key, message, signature)
	}
	type claim struct{ key, message, signature string }
	w.Charge(Verifying, 1)
	return Once(w, claim{string(key), string(message), string(signature)}, func() bool { return ed25519.Verify(key, message, signature) })
}

// CheckWork is [snapshot.CheckWork], for changes that will not change.
func (w Work) CheckWork(changes []byte) error {
	type key struct{ content }
	if len(changes) <= snapshot.MaxEdits {
		return nil
	}
	changes = w.Share(changes)
	return Once(w, key{contentOf(changes)}, func() [1]error { return [1]error{snapshot.CheckWork(changes)} })[0]
}

// Apply is [snapshot.Snapshot.Apply], for changes that will not change.
func (w Work) Apply(s *snapshot.Snapshot, changes []byte) (*snapshot.Snapshot, error) {
	if len(changes) == 0 {
		return s, nil
	}
	p, err := w.Prepare(s, changes)
	if err != nil {
		return nil, err
	}
	return p.Result(), nil
}

// ApplyTogether is [snapshot.Snapshot.Apply] for lists that other nodes are unlikely to apply together.
func (w Work) ApplyTogether(s *snapshot.Snapshot, lists [][]byte) (*snapshot.Snapshot, error) {
	next, err := s.Apply(lists...)
	if err == nil && w.Meter != nil {
		for _, list := range lists {
			w.Charge(Applying, len(list))
		}
		w.Charge(Rehashing, levels(s, next))
	}
	return next, err
}

// Prepare is [snapshot.Snapshot.Prepare].
func (w Work) Prepare(s *snapshot.Snapshot, changes []byte) (*snapshot.Prepared, error) {
	type key struct {
		base    snapshot.Hash
		pager   *snapshot.Pager // no node may be given the pages of another
		changes content
	}
	type result struct {
		prepared *snapshot.Prepared
		err      error
		levels   int
	}
	changes = w.Share(changes)
	r := Once(w, key{s.Root(), s.Pager(), contentOf(changes)}, func() (r result) {
		r.prepared, r.err = s.Prepare(changes)
		if r.err == nil && w.Meter != nil {
			r.levels = levels(s, r.prepared.Result())
		}
		return r
	})
	w.Charge(Applying, len(changes))
	w.Charge(Rehashing, r.levels)
	return r.prepared, r.err
}

// levels adds up, for each name that differs, the part of its path that no other shares.
func levels(old, next *snapshot.Snapshot) int {
	names := 0
	for range snapshot.Differences(old, next) {
		names++
	}
	return names * bits.Len(uint(next.Len()/max(names, 1)))
}

// Rebase is [snapshot.Prepared.On].
func (w Work) Rebase(p *snapshot.Prepared, s *snapshot.Snapshot) *snapshot.Prepared {
	type rebasing struct {
		prepared *snapshot.Prepared
		base     snapshot.Hash
		pager    *snapshot.Pager
	}
	next := Once(w, rebasing{p, s.Root(), s.Pager()}, func() *snapshot.Prepared { return p.On(s) })
	w.Charge(Applying, next.Reapplied())
	return next
}
