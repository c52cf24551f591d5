package snapshot

// A Gathering holds what many proofs have shown, and reads as one proof of the snapshot of the last. The proofs may be of
// different snapshots: what an earlier one has shown counts again wherever later ones show the same hash. The zero value shows nothing.
type Gathering struct {
	root gathered
	size int // about the bytes that have been added
}

// A gathered is what is known of one subtree. If it is open, its hash is that of its run, or of its children's hashes,
// or of nothing. Otherwise only its hash is known, and its children are left from other snapshots.
type gathered struct {
	hash     Hash
	open     bool
	children *[2]gathered
	run      *node
}

const gatheredPairSize = 112

// Add takes in a proof.
func (g *Gathering) Add(proof *Partial) { g.merge(&g.root, proof.root) }

func (g *Gathering) merge(known *gathered, shown *node) {
	unchanged := known.open && known.hash == shown.sum()
	known.hash = shown.sum()
	switch {
	case shown.isHidden():
		known.open = unchanged
	case shown.isBranch():
		if known.children == nil {
			known.children = new([2]gathered)
			g.size += gatheredPairSize
		}
		known.open = true
		known.run = nil
		g.merge(&known.children[0], shown.child[0])
		g.merge(&known.children[1], shown.child[1])
	case !unchanged || known.run == nil:
		*known = gathered{hash: shown.sum(), open: true, run: shown}
		if shown != nil {
			g.size += 2*nodeBytes + cap(*shown.run)
		}
	}
}

// Size returns about how many bytes g takes, or more.
func (g *Gathering) Size() int { return g.size }

// Lookup is like [Partial.Lookup].
func (g *Gathering) Lookup(name Name) (records []Record, shown bool) {
	k, at := keyOf([]byte(name)), &g.root
	for depth := 0; at.open && at.children != nil; depth++ {
		at = &at.children[k.bit(depth)]
	}
	if !at.open {
		return nil, false
	}
	return decodeRecords(at.run.recordsOf(name, &k)), true
}
