package snapshot

import (
	"iter"
	"slices"
	"sync"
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
func (a *applier) applyInShards(root *node, steps []step, in bundling) *node {
	a.spilling = a.pager != nil && len(a.script) > a.pager.above // the result would not stay in memory anyway
	if a.pager != nil && a.size+len(a.script) > a.pager.above {
		a.pager.sound.growFor(a.size + len(a.script))
	}
	var shards []func() *applier
	join := a.divide(root, 0, steps, in, &shards)
	next, stop := iter.Pull(inOrder(slices.Values(shards)))
	defer stop()
	return join(func() *applier {
		done, _ := next()
		return done
	})
}

// divide appends the shards of a subtree. It returns what makes the subtree of their results, which it takes in that order.
func (a *applier) divide(n *node, depth int, steps []step, in bundling, shards *[]func() *applier) func(next func() *applier) *node {
	if len(steps) == 0 || in.areOne(steps) || n.isHidden() || in.count(steps) <= shardSteps && depth%pageLevels == 0 {
		*shards = append(*shards, a.shard(n, depth, steps, in))
		return func(next func() *applier) *node {
			loose, done := a.loose, next()
			a.absorb(done)
			return a.settle(&a.Snapshot, done.root, depth, loose)
		}
	}
	open := n.open()
	children, half := halves(open, depth), a.script.split(steps, depth)
	left := a.divide(children[0], depth+1, half[0], in, shards)
	right := a.divide(children[1], depth+1, half[1], in, shards)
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
func (a *applier) shard(n *node, depth int, steps []step, in bundling) func() *applier {
	paged, moving, lender := a.paged, a.moving, a.pager.lender()
	return func() *applier {
		spare := spareScratch.Get().(*scratch)
		b := &applier{script: a.script, runSize: a.runSize, moving: moving, scratch: *spare}
		b.paged = paged
		b.root = b.apply(n, depth, in.undo(a.script, steps))
		*spare, b.scratch = b.scratch, scratch{}
		spareScratch.Put(spare)
		if lender != nil && len(steps) > 0 {
			b.borrow(lender, a.script.keyed(steps[0]), depth)
		}
		return b
	}
}

var spareScratch = sync.Pool{New: func() any { return new(scratch) }}

// absorb adds the findings of the next shard.
func (a *applier) absorb(shard *applier) {
	a.add(shard.tally, 1)
	a.loose += shard.loose
	a.paged, a.spilled = a.paged || shard.spilled, a.spilled || shard.spilled
	a.blind = a.blind || shard.blind
	if a.overflowed == "" {
		a.overflowed = shard.overflowed
	}
}
