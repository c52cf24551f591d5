package snapshot

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"sort"
	"sync"
)

// ProveAll returns one proof of what [Snapshot.Prove] would show of each name.
func (s *Snapshot) ProveAll(names []Name) []byte {
	sought := make(paths, len(names))
	for i, name := range names {
		sought[i] = keyOf([]byte(name))
	}
	slices.SortFunc(sought, func(a, b key) int { return bytes.Compare(a[:], b[:]) })
	proof := bytes.NewBuffer(make([]byte, 0, len(names)<<10))
	sought.write(proof, s.root, 0)
	return proof.Bytes()
}

// paths are the keys that lead through one subtree, in order.
type paths []key

func (p paths) split(depth int) (left, right paths) {
	i := sort.Search(len(p), func(i int) bool { return p[i].bit(depth) == 1 })
	return p[:i], p[i:]
}

// write writes the paths through n, and hides the rest.
func (p paths) write(w *bytes.Buffer, n *node, depth int) {
	if len(p) == 0 {
		writeHidden(w, n)
		return
	}
	switch n = n.open(); {
	case n == nil || n.isLeaf():
		writeWhole(w, n)
	case n.isBranch():
		left, right := p.split(depth)
		w.WriteByte(tagBranch)
		left.write(w, n.child[0], depth+1)
		right.write(w, n.child[1], depth+1)
	default:
		own := spareRuns.Get().(*run)
		defer spareRuns.Put(own)
		*own = append((*own)[:0], *n.run...)
		p.writeWithin(w, *own, 0, own.count(), depth)
	}
}

// spareRuns has room for the copies that are hashed.
var spareRuns = sync.Pool{New: func() any { return new(run) }}

// writeWithin is write for the entries of r from first up to last. It hashes each once, and nobody else may have r.
func (p paths) writeWithin(w *bytes.Buffer, r run, first, last, depth int) {
	switch {
	case first == last:
		w.WriteByte(tagEmpty)
	case len(p) == 0:
		hash := r.hash(first, last, depth)
		w.WriteByte(tagHidden)
		w.Write(hash[:])
	case first+1 == last:
		writeRun(w, r[r.place(first):r.end(first)])
	default:
		middle := first + sort.Search(last-first, func(i int) bool { return r.from(first+i).bit(depth) == 1 })
		left, right := p.split(depth)
		w.WriteByte(tagBranch)
		left.writeWithin(w, r, first, middle, depth+1)
		right.writeWithin(w, r, middle, last, depth+1)
	}
}

// A Partial is as much of a snapshot as a proof has shown. It is safe for concurrent use.
type Partial struct{ root *node }

// partialBranches is enough for 400 names among millions. A branch can take 2 bytes to
// send and takes 64 to hold, so the length of a proof is no bound on its memory.
const partialBranches = 8192

// OpenPartial checks a proof from [Snapshot.ProveAll], of up to 8,192 branches, against the snapshot's root.
func OpenPartial(root Hash, proof []byte) (*Partial, error) {
	d := decoder{r: bytes.NewReader(proof), mostBranches: partialBranches}
	n, err := d.trie(root)
	if err != nil {
		return nil, fmt.Errorf("bad proof: %w", err)
	}
	return &Partial{n}, nil
}

// Lookup returns all the records of a name, which may be none, unless the proof hides them.
func (p *Partial) Lookup(name Name) (records []Record, shown bool) { return p.root.find(name) }

// Names yields the names whose records are shown.
func (p *Partial) Names() iter.Seq[Name] {
	return func(yield func(Name) bool) {
		for r := range (&Snapshot{root: p.root}).runs {
			for i := 0; r != nil && i < r.count(); i++ {
				if !yield(Name(r.from(i).name())) {
					return
				}
			}
		}
	}
}
