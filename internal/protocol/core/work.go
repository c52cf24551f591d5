package core

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

// Work does the computing whose cost grows with the changes. The zero Work just
// does it. The simulator sets a Meter, so that each node's clock moves on by what
// the work would take, although it is done only once for all of them.
type Work struct{ Meter Meter }

// A Meter keeps the accounts of one simulated node.
type Meter interface {
	// Charge takes the time that a task needs for so many bytes.
	Charge(task Task, bytes int)
	// Share returns bytes that are equal to data, and that other nodes may hold too.
	Share(data []byte) []byte
	// Once returns what compute would, which depends on nothing but the key.
	Once(key any, compute func() any) any
}

// A Task is a kind of work that takes a time in proportion to its bytes.
type Task int

// The tasks.
const (
	Hashing  Task = iota
	Coding        // Reed-Solomon: the data's bytes, times the number of shards that are computed
	Checking      // the form of changes
	Applying      // changes to a snapshot
	Loading       // a snapshot, from its file or from its parts
)

// Charge accounts for work that the caller does itself.
func (w Work) Charge(task Task, bytes int) {
	if w.Meter != nil {
		w.Meter.Charge(task, bytes)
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
func (w Work) Concat(parts ...[]byte) []byte { return w.Share(slices.Concat(parts...)) }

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

type application struct {
	base    snapshot.Hash
	changes content
}

type result[T any] struct {
	value T
	err   error
}

// Apply is [snapshot.Snapshot.Apply], for changes that will not change. It refuses
// those that fail [snapshot.CheckWork], and so does [Work.Prepare].
func (w Work) Apply(s *snapshot.Snapshot, changes []byte) (*snapshot.Snapshot, error) {
	if len(changes) == 0 {
		return s, nil
	}
	w.Charge(Applying, len(changes))
	changes = w.Share(changes)
	r := Once(w, application{s.Root(), contentOf(changes)}, func() (r result[*snapshot.Snapshot]) {
		if r.err = snapshot.CheckWork(changes); r.err == nil {
			r.value, r.err = s.Apply(changes)
		}
		return r
	})
	return r.value, r.err
}

// Prepare is [snapshot.Snapshot.Prepare].
func (w Work) Prepare(s *snapshot.Snapshot, changes []byte) (*snapshot.Prepared, error) {
	type preparation application
	w.Charge(Applying, len(changes))
	changes = w.Share(changes)
	r := Once(w, preparation{s.Root(), contentOf(changes)}, func() (r result[*snapshot.Prepared]) {
		if r.err = snapshot.CheckWork(changes); r.err == nil {
			r.value, r.err = s.Prepare(changes)
		}
		return r
	})
	return r.value, r.err
}

// Rebase is [snapshot.Prepared.On].
func (w Work) Rebase(p *snapshot.Prepared, s *snapshot.Snapshot) *snapshot.Prepared {
	type rebasing struct {
		prepared *snapshot.Prepared
		base     snapshot.Hash
	}
	next := Once(w, rebasing{p, s.Root()}, func() *snapshot.Prepared { return p.On(s) })
	w.Charge(Applying, next.Reapplied())
	return next
}
