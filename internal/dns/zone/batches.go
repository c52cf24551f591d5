package zone

import (
	"cmp"
	"iter"
	"runtime"
)

// batchSize names take about 5 ms if each has a signature to check.
const batchSize = 64

// inBatches gives all items to work, and stops soon after an error. Unless they are few it uses all processors but
// one, which is left to the node. It returns the error of the earliest batch, so the outcome does not depend on timing.
func inBatches[T any](items iter.Seq[T], work func([]T) error) error {
	type outcome struct {
		number int
		err    error
	}
	var earliest outcome
	outcomes, started, ended := make(chan outcome), 0, 0
	awaitAllBut := func(n int) {
		for ; started-ended > n; ended++ {
			if o := <-outcomes; o.err != nil && (earliest.err == nil || o.number < earliest.number) {
				earliest = o
			}
		}
	}
	var batch []T
	for item := range items {
		if batch = append(batch, item); len(batch) < batchSize {
			continue
		}
		if awaitAllBut(max(0, runtime.GOMAXPROCS(0)-2)); earliest.err != nil { // a replica changes that number as it runs
			break
		}
		go func(number int, batch []T) { outcomes <- outcome{number, work(batch)} }(started, batch)
		batch, started = make([]T, 0, batchSize), started+1
	}
	last := work(batch)
	awaitAllBut(0)
	return cmp.Or(earliest.err, last)
}

func flatten[T any](lists iter.Seq[[]T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		for list := range lists {
			for _, item := range list {
				if !yield(item) {
					return
				}
			}
		}
	}
}
