package snapshot

import (
	"iter"
	"math/bits"
	"runtime"
)

const (
	// A share of the work is a subtree of about so many names.
	shareNames = 256
	// So many shares are done on the caller's goroutine before any other is started.
	ownShares = 4
	// So many may be under way or waiting for the caller, so that a slow one leaves no processor idle.
	mostAhead = 128
)

// Spread divides the [Differences] of two snapshots into shares, and yields in their order what work makes
// of each. If they are many, work runs on all processors but one, and some shares ahead of the caller.
func Spread[T any](old, next *Snapshot, work func(iter.Seq[Difference]) T) iter.Seq[T] {
	return inOrder(func(yield func(func() T) bool) {
		shares(old.root, next.root, 0, bits.Len(uint(max(old.names, next.names)/shareNames)), func(a, b *node) bool {
			return yield(func() T { return work(func(yield func(Difference) bool) { differences(a, b, yield) }) })
		})
	})
}

// inOrder yields the results of jobs in their order. After the first few, they run on all processors but one, and
// ahead of the caller. None outlives the call, and a job's [*DamageError] is the caller's panic.
func inOrder[T any](jobs iter.Seq[func() T]) iter.Seq[T] {
	type outcome struct {
		value  T
		damage error
	}
	return func(yield func(T) bool) {
		var ahead []chan outcome
		defer func() {
			for _, c := range ahead {
				<-c
			}
		}()
		yieldAllBut := func(n int) bool {
			for len(ahead) > n {
				o := <-ahead[0]
				ahead = ahead[1:]
				if o.damage != nil {
					panic(o.damage)
				}
				if !yield(o.value) {
					return false
				}
			}
			return true
		}
		count, ended, running := 0, make(chan struct{}, mostAhead), 0
		for job := range jobs {
			count++
			workers := min(runtime.GOMAXPROCS(0)-1, mostAhead) // a replica changes that number as it runs
			if count <= ownShares || workers == 0 {
				if !yieldAllBut(0) || !yield(job()) {
					return
				}
				continue
			}
			if !yieldAllBut(min(4*workers, mostAhead) - 1) {
				return
			}
			for ; running >= workers; running-- {
				<-ended
			}
			c := make(chan outcome, 1)
			ahead = append(ahead, c)
			running++
			go func() {
				var o outcome
				o.damage = CatchDamage(func() error { o.value = job(); return nil })
				c <- o
				ended <- struct{}{}
			}()
		}
		yieldAllBut(0)
	}
}

// shares yields the pairs of subtrees that differ, from depth down to at most deepest.
func shares(a, b *node, depth, deepest int, yield func(a, b *node) bool) bool {
	if a.sum() == b.sum() {
		return true
	}
	if depth < deepest {
		a, b = a.open(), b.open()
	}
	if depth == deepest || !a.isBranch() && !b.isBranch() {
		return yield(a, b)
	}
	var halves [2][2]*node
	for i, n := range [2]*node{a, b} {
		if n != nil {
			halves[i] = n.children(depth)
		}
	}
	return shares(halves[0][0], halves[1][0], depth+1, deepest, yield) && shares(halves[0][1], halves[1][1], depth+1, deepest, yield)
}

// CheckDifferences returns the first error that check finds in the [Differences]. It may run on many goroutines, as in [Spread].
func CheckDifferences(old, next *Snapshot, check func(Difference) error) error {
	return NewPass(old, next).Check(check)()
}
