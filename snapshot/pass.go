package snapshot

import (
	"iter"
	"slices"
	"sync/atomic"
)

// A Pass reads the [Differences] of two snapshots once for several readers, as [Spread] does for one.
// To read a large snapshot from its pages costs more than most rules do. A Pass belongs to one goroutine.
type Pass struct {
	Old, New *Snapshot
	waiting  []*reader // it has not run for these yet
}

type reader struct {
	look   func([]Difference) (take func() error)
	failed atomic.Bool // it is shown no more shares
	err    error
}

// NewPass returns a pass without readers.
func NewPass(old, next *Snapshot) *Pass { return &Pass{Old: old, New: next} }

// From returns the pass from old to the same snapshot. That is p itself, if old has the records of p.Old.
func (p *Pass) From(old *Snapshot) *Pass {
	if old.Root() == p.Old.Root() {
		return p
	}
	return NewPass(old, p.New)
}

// Join adds a reader to a pass. look is called with each share, on any goroutine, and must not change it. take gets the
// results in their order, until it returns an error.
//
// wait returns that error. It first runs the pass for all the readers that have joined, unless another has done so.
// If the reader that runs the pass fails, the pass ends there, and the others get its error too.
func Join[T any](p *Pass, look func([]Difference) T, take func(T) error) (wait func() error) {
	r := &reader{look: func(share []Difference) func() error {
		result := look(share)
		return func() error { return take(result) }
	}}
	p.waiting = append(p.waiting, r)
	return func() error {
		if slices.Contains(p.waiting, r) {
			p.run(r)
		}
		return r.err
	}
}

// Check is [Join] for a reader that only finds fault with single names.
func (p *Pass) Check(check func(Difference) error) (wait func() error) {
	firstError := func(share []Difference) error {
		for _, d := range share {
			if err := check(d); err != nil {
				return err
			}
		}
		return nil
	}
	return Join(p, firstError, func(err error) error { return err })
}

func (p *Pass) run(first *reader) {
	readers := p.waiting
	p.waiting = nil
	room := min(max(0, p.New.Len()-p.Old.Len())/64, shareNames) // a first zone fills every share
	look := func(differences iter.Seq[Difference]) []func() error {
		share := slices.AppendSeq(make([]Difference, 0, room), differences)
		takes := make([]func() error, len(readers))
		for i, r := range readers {
			if !r.failed.Load() {
				takes[i] = r.look(share)
			}
		}
		return takes
	}
	for takes := range Spread(p.Old, p.New, look) {
		for i, r := range readers {
			if r.err == nil {
				r.err = takes[i]()
				r.failed.Store(r.err != nil)
			}
		}
		if first.err != nil {
			break
		}
	}
	for _, r := range readers {
		if r.err == nil {
			r.err = first.err
		}
	}
}
