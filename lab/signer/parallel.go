package signer

import (
	"runtime"
	"slices"
	"sync"

	"halden.example/halden/snapshot"
)

// each calls do with every number below n, on all cores.
func each(n int, do func(i int)) {
	var all sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	for core := range cores {
		all.Go(func() {
			for i := n * core / cores; i < n*(core+1)/cores; i++ {
				do(i)
			}
		})
	}
	all.Wait()
}

// gather joins the edits that come of every number below n, in order. It works on all cores.
func gather(n int, of func(i int) []snapshot.Edit) []snapshot.Edit {
	parts := make([][]snapshot.Edit, n)
	each(n, func(i int) { parts[i] = of(i) })
	return slices.Concat(parts...)
}

// sortLinks is a merge sort on all cores.
func sortLinks(links []link) {
	if len(links) < 1<<10 {
		slices.SortFunc(links, byOwner)
		return
	}
	left, right := links[:len(links)/2], links[len(links)/2:]
	var other sync.WaitGroup
	other.Go(func() { sortLinks(left) })
	sortLinks(right)
	other.Wait()
	left = slices.Clone(left)
	for i := 0; len(left) > 0; i++ {
		if len(right) > 0 && byOwner(right[0], left[0]) < 0 {
			links[i], right = right[0], right[1:]
		} else {
			links[i], left = left[0], left[1:]
		}
	}
}
