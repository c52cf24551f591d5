package snapshot

// Apply returns the snapshot that lists of encoded changes make of s, one after
// another. It fails only if they are malformed. Its cost follows the changes and
// not the snapshot, with which the result shares what they do not touch;
// nothing refers to the lists afterwards.
func (s *Snapshot) Apply(lists ...[]byte) (*Snapshot, error) {
	script, steps, b, err := planIn(bundlingFor, lists...)
	if err != nil {
		return nil, err
	}
	if len(steps) == 0 {
		return s, nil
	}
	a := s.forChange().follow(script, steps, b)
	if a.blind {
		return nil, errHidden
	}
	return a.finish(), nil
}

// follow applies a plan to s.
func (s *Snapshot) follow(c script, steps []step, b bundling) *applier {
	names := b.names(steps)
	a := newApplier(s, c, names)
	a.moving = sweeping(s, names)
	var root *node
	if b > 0 || len(steps) > shardAbove {
		root = a.applyInShards(s.root, steps, b)
	} else {
		root = a.apply(s.root, 0, steps)
	}
	a.root = a.settle(&a.Snapshot, root, 0, 0) // in case the saves have fallen behind
	return a
}

// manySteps are split before they are merged, so that the scratch space stays small
// when a whole zone is applied to little or nothing.
const manySteps = 128

// sweeping reports whether edits of so many names will replace a large part of the runs of a large snapshot.
// Go's collector moves nothing, so the few that are left would each keep a page of the old
// snapshot in memory. It is cheaper to copy them too, which takes no hashing.
func sweeping(s *Snapshot, names int) bool {
	const large = 16 << 20
	return !s.paged && s.size > large && names > s.size/runSize/2
}

// An applier is the state of one Apply.
type applier struct {
	Snapshot      // the result
	blind    bool // it needed a subtree that a proof has hidden
	spiller
	script    script
	runSize   int
	moving    bool // what the steps leave alone is copied too: see [sweeping]
	reapplied int  // see [Prepared.Reapplied]

	overflowed Name // the first at which an edit had no effect, because of [MaxRecords]; or empty

	ahead map[*page]*node // not nil within a subtree that [applier.readAhead] has been through

	scratch
}

// scratch is space that is used again for each run.
type scratch struct {
	olds, news []entry
	edited     []byte
	buffers    [2][]byte // of the reviser
}

// newApplier is for edits of so many names.
func newApplier(s *Snapshot, c script, names int) *applier {
	a := &applier{Snapshot: *s, script: c, runSize: runSize}
	if a.loose = s.Loose(); s.fine && names <= fineEdits {
		a.runSize = fineRunSize
	} else if names <= max(fewEdits, min(s.names/2, busyEdits)) {
		a.runSize = editedRunSize
	}
	return a
}

func (a *applier) apply(n *node, depth int, steps []step) *node {
	switch {
	case len(steps) == 0 && a.moving && !a.spilling:
		return n.clone()
	case len(steps) == 0:
		return n
	case n.isHidden():
		a.blind = true
		return n
	}
	if a.paged && a.ahead == nil && len(steps) <= aheadSteps {
		a.readAhead(n, depth, steps)
		defer func() { a.ahead = nil }()
	}
	loose, open := a.loose, a.open(n)
	var next *node
	switch {
	case open.isBranch():
		// Both children are needed in the end. Read together, they cost one wait for memory.
		before := [2]Hash{open.child[0].sum(), open.child[1].sum()}
		half := a.script.split(steps, depth)
		left, right := a.apply(open.child[0], depth+1, half[0]), a.apply(open.child[1], depth+1, half[1])
		if next = n; left.sum() != before[0] || right.sum() != before[1] {
			next = a.join(left, right, depth)
		}
	case len(steps) > manySteps && steps[0].start != steps[len(steps)-1].start:
		var children [2]*node
		if open != nil {
			children = open.children(depth)
		}
		half := a.script.split(steps, depth)
		next = a.join(a.apply(children[0], depth+1, half[0]), a.apply(children[1], depth+1, half[1]), depth)
	default:
		entries := a.merge(open, steps)
		for _, e := range entries {
			a.loose += markSize + len(e.data)
		}
		next = build(entries, depth, a.runSize)
	}
	return a.replace(n, next, depth, loose)
}

// replace returns next in the place of n, unless they are equal. So much was loose before next was begun.
func (a *applier) replace(n, next *node, depth, loose int) *node {
	if next.sum() == n.sum() {
		a.loose = loose
		return n
	}
	a.loose += 2 * nodeBytes
	return a.settle(&a.Snapshot, next, depth, loose)
}

// open is [node.open], and counts the memory that a page of branches will hold.
func (a *applier) open(n *node) *node {
	if !n.isPaged() {
		return n
	}
	open := a.ahead[n.page]
	if open == nil {
		open = n.open()
	}
	if open.isBranch() {
		a.loose += pageBytes
	}
	return open
}

// join returns the parent of two subtrees that may have shrunk.
func (a *applier) join(left, right *node, depth int) *node {
	if left == nil || right == nil { // a leaf would move up
		left, right = a.open(left), a.open(right)
	}
	size := 0
	for _, n := range [2]*node{left, right} {
		switch {
		case n.isHidden() && (left == nil || right == nil):
			a.blind = true // it would move up if it were a leaf
			fallthrough
		case n != nil && !n.isRun():
			return branch(left, right)
		case n != nil:
			size += len(*n.run) // with its marks, which errs towards small runs
		}
	}
	if size > min(a.runSize, editedRunSize) && left != nil && right != nil {
		return branch(left, right)
	}
	a.news = a.news[:0]
	for _, n := range [2]*node{left, right} {
		if n != nil {
			a.news = n.run.appendEntries(a.news)
		}
	}
	return build(a.news, depth, a.runSize)
}

// merge returns the entries that steps make of a run or an empty subtree. They
// are valid until the next call.
func (a *applier) merge(n *node, steps []step) []entry {
	a.olds, a.news, a.edited = a.olds[:0], a.news[:0], a.edited[:0]
	if n != nil {
		a.olds = n.run.appendEntries(a.olds)
	}
	olds, v := a.olds, reviser{buffers: a.buffers}
	for len(steps) > 0 {
		k := a.script.keyed(steps[0])
		name := k.name()
		var records []byte
		for len(olds) > 0 && olds[0].compare(k) < 0 {
			a.news, olds = append(a.news, olds[0]), olds[1:]
		}
		if len(olds) > 0 && olds[0].has(name) {
			_, records, _ = nextEntry(olds[0].data)
			a.count(olds[0].data, -1)
			olds = olds[1:]
		}
		for v.begin(records); len(steps) > 0 && steps[0].start == k.start && a.script.keyed(steps[0]).has(name); steps = steps[1:] {
			v.edit(a.script.edits(steps[0]), len(name))
		}
		if v.overflowed && a.overflowed == "" {
			a.overflowed = Name(name)
		}
		if records = v.end(); len(records) > 0 {
			start := len(a.edited)
			a.edited = appendBytes(append(a.edited, name...), records)
			a.news = append(a.news, entry{k.start, a.edited[start:]})
			a.count(a.edited[start:], 1)
		}
	}
	a.news, a.buffers = append(a.news, olds...), v.buffers
	return a.news
}
