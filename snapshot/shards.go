package snapshot

import (
	"iter"
	"slices"
)

// A long list of changes is applied in shards: subtrees that share no node, so each can be made on a processor of its own.
// One goroutine joins them and writes their pages, from left to right. So the files do not depend on the timing.
const (
	// shardAbove steps take about 20 ms.
	shardAbove = 16 << 10
	// shardSteps bounds those of one shard, and with that the memory of the shards that wait for their turn.
	shardSteps = 1 << 10
)

// applyInShards is [applier.apply] at the root.
func (a *applier) applyInShards(root *node, steps []step) *node {
	a.spilling = a.pager != nil && len(a.script) > a.pager.above // the result would not stay in memory anyway
	var shards []func() *applier
	join := a.divide(root, 0, steps, &shards)
	next, stop := iter.Pull(inOrder(slices.Values(shards)))
	defer stop()
	return join(func() *applier {
		done, _ := next()
		return done
	})
}

// divide appends the shards of a subtree. It returns what makes the subtree of their results, which it takes in that order.
func (a *applier) divide(n *node, depth int, steps []step, shards *[]func() *applier) func(next func() *applier) *node {
	oneName := len(steps) == 0 || steps[0].start == steps[len(steps)-1].start
	if oneName || n.isHidden() || len(steps) <= shardSteps && depth%pageLevels == 0 {
		*shards = append(*shards, a.shard(n, depth, steps))
		return func(next func() *applier) *node {
			loose, done := a.loose, next()
			a.absorb(done)
			return a.settle(&a.Snapshot, done.root, depth, loose)
		}
	}
	open := n.open()
	children, half := halves(open, depth), a.script.split(steps, depth)
	left := a.divide(children[0], depth+1, half[0], shards)
	right := a.divide(children[1], depth+1, half[1], shards)
	opened := n.isPaged() && open.isBranch()
	return func(next func() *applier) *node {
		loose := a.loose
		if opened {
			a.loose += pageBytes
		}
		return a.replace(n, a.join(left(next), right(next), depth), depth, loose)
	}
}

// shard returns the work on one subtree, for any goroutine. It writes no page, and its counts begin at zero.
func (a *applier) shard(n *node, depth int, steps []step) func() *applier {
	paged, moving := a.paged, a.moving
	return func() *applier {
		b := &applier{script: a.script, runSize: a.runSize, moving: moving}
		b.paged = paged
		b.root = b.apply(n, depth, steps)
		return b
	}
}

// absorb adds the findings of the next shard.
func (a *applier) absorb(shard *applier) {
	a.add(shard.tally, 1)
	a.loose += shard.loose
	a.blind = a.blind || shard.blind
	if a.overflowed == "" {
		a.overflowed = shard.overflowed
	}
}
