package snapshot

// aheadSteps are read ahead together. That keeps a disk's queue full, and holds about 2 MB.
const aheadSteps = 256

// readAhead follows all the paths of steps through n, a page at a time, and asks for each round's pages
// before it reads any. So a disk is waited for a few times in all, and not a few times for each path.
// It keeps the pages of branches, and leaves the runs on their way.
func (a *applier) readAhead(n *node, depth int, steps []step) {
	type path struct {
		*node
		steps []step
	}
	var round, next []path
	var descend func(n *node, depth int, steps []step)
	descend = func(n *node, depth int, steps []step) {
		switch {
		case len(steps) == 0:
		case n.isBranch():
			half := a.script.split(steps, depth)
			descend(n.child[0], depth+1, half[0])
			descend(n.child[1], depth+1, half[1])
		case n.isPaged():
			if n.page.kept.Load() == nil {
				n.page.source.Prefetch(n.page.Place)
			}
			if n.page.hasMore() {
				next = append(next, path{n, steps})
			}
		}
	}
	a.ahead = map[*page]*node{}
	for descend(n, depth, steps); len(next) > 0; {
		round, next = next, round[:0]
		for _, p := range round {
			a.ahead[p.page] = p.open()
			descend(a.ahead[p.page], p.page.depth, p.steps)
		}
	}
}
