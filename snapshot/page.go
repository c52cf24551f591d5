package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// A page is a run, or up to pageLevels levels of branches, and is written once. Its bytes are
//
//	tagRun ‖ entries
//	trie ‖ CRC-32
//
// In the trie, a subtree that has a page of its own is tagHidden ‖ hash ‖ [ref]. The hash vouches for
// all that a reader is told. The CRC is for the refs, which would otherwise be copied on unchecked.
const (
	pageLevels = 4
	// The pages of branches above this depth stay in memory once they are read: 273 of them, in 750 kB.
	keptLevels = 12

	nodeBytes = 64
	pageBytes = 2 << pageLevels * (nodeBytes + 24) // that a page of branches takes in memory
)

// A Place is where a [Store] has put a page. Later files have higher numbers.
type Place struct{ File, Offset, Size uint32 }

// A ref leads to a subtree's page.
type ref struct {
	Place
	oldest uint32 // the lowest file with a page of the subtree
	total  int64  // the bytes of all those pages
}

// hasMore reports whether there are pages below this one.
func (r ref) hasMore() bool { return r.total > int64(r.Size) }

func (r ref) append(dst []byte) []byte {
	for _, n := range [...]uint32{r.File, r.Offset, r.Size, r.File - r.oldest} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return binary.AppendUvarint(dst, uint64(r.total))
}

func (c *cursor) ref() (r ref) {
	r.Place = Place{uint32(c.number(math.MaxUint32)), uint32(c.number(math.MaxUint32)), uint32(c.number(1 + maxRun))}
	r.oldest, r.total = r.File-uint32(c.number(uint64(r.File))), c.wide()
	return r
}

// wide reads a number of up to 63 bits.
func (c *cursor) wide() int64 {
	v, n := binary.Uvarint(c.data[c.at:])
	if n <= 0 || v > math.MaxInt64 {
		c.fail(errNumber)
		return 0
	}
	c.at += n
	return int64(v)
}

// A page stands for a subtree that is not in memory.
type page struct {
	ref
	depth  int
	source *source
	kept   atomic.Pointer[node] // see keptLevels
}

// A source is where a page, and all the pages below it, can be read.
type source struct {
	Shelf
	pager *Pager
	// hot has some pages that lookups have read, by the first byte of their hashes: the same few names are looked up for every change.
	// It is nil but in a saved snapshot.
	hot *[256]atomic.Pointer[hotPage]
}

type hotPage struct {
	at Place
	*node
}

// A DamageError is the panic of any function that needs a page, and cannot read it or finds it
// changed. So local damage can never pass for an answer, or for a fault in somebody's changes.
type DamageError struct {
	Place
	Err error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("the snapshot's page at byte %d of file %d is lost: %v", e.Offset, e.File, e.Err)
}

func (e *DamageError) Unwrap() error { return e.Err }

// CatchDamage runs f, and returns the [*DamageError] with which it panics, or else its error.
func CatchDamage(f func() error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *DamageError:
			err = cause
		default:
			panic(cause)
		}
	}()
	return f()
}

var errPage = errors.New("it does not have the hash that its parent gives")

func (n *node) isPaged() bool { return n != nil && n.page != nil }

// detached returns a copy of a paged node, which does not hold the rest of its parent's page.
func (n *node) detached() *node {
	return &node{hash: n.hash, page: &page{ref: n.page.ref, depth: n.page.depth, source: n.page.source}}
}

// open returns n as a run or a branch, if it is paged.
func (n *node) open() *node {
	if !n.isPaged() {
		return n
	}
	return n.page.read(n.hash)
}

// openHot is [node.open] for a page that may soon be needed again.
func (n *node) openHot() *node {
	if !n.isPaged() || n.page.source.hot == nil || n.page.kept.Load() != nil || n.page.Size > runSize+1 {
		return n.open()
	}
	at, hot := n.page.Place, n.page.source.hot
	slot := &hot[n.hash[0]]
	if h := slot.Load(); h != nil && h.at == at && h.hash == n.hash {
		return h.node
	}
	open := n.open()
	slot.Store(&hotPage{at, open})
	return open
}

var pageBuffers = sync.Pool{New: func() any { return new([runSize + 1]byte) }}

func (p *page) read(hash Hash) *node {
	if n := p.kept.Load(); n != nil {
		return n
	}
	var n *node
	buffer := pageBuffers.Get().(*[runSize + 1]byte)
	defer pageBuffers.Put(buffer)
	data := slices.Grow(buffer[:0], int(p.Size))[:p.Size]
	err := p.source.ReadPage(p.Place, data)
	if err == nil {
		if n = p.decode(data, hash); n == nil || n.hash != hash {
			err = errPage
		}
	}
	if err != nil {
		damage := &DamageError{p.Place, err}
		p.source.pager.store.Damaged(damage)
		panic(damage)
	}
	if p.depth < keptLevels && n.isBranch() {
		p.kept.Store(n)
	}
	return n
}

// decode returns nil unless data has the form of a page.
func (p *page) decode(data []byte, want Hash) *node {
	if len(data) > 1 && data[0] == tagRun {
		return p.decodeRun(data[1:], want)
	}
	end := len(data) - crc32.Size
	if end < 1 || data[0] != tagBranch || le.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil
	}
	refs := min(1<<pageLevels, end/(1+len(Hash{})+5))
	d := pageDecoder{cursor{data: data[:end]}, p.source, make([]node, 0, 2*refs), make([]page, 0, refs)}
	if n := d.subtree(p.depth, pageLevels); d.err == nil {
		return n
	}
	return nil
}

// decodeRun does not look into the records: with the right hash, they are those that were checked when they arrived.
func (p *page) decodeRun(data []byte, want Hash) *node {
	entries := make([]entry, 0, 32)
	for c := (cursor{data: data}); c.more(); {
		from := c.at
		name := c.name()
		c.bytes()
		e := entry{startOf(name), data[from:c.at]}
		if c.err != nil || len(entries) > 0 && entries[len(entries)-1].compare(e) >= 0 {
			return nil
		}
		entries = append(entries, e)
	}
	r := newRun(entries, len(data))
	sound := &p.source.pager.sound
	if sound.has(want, data) {
		return runNode(r, want)
	}
	hash := r.hash(0, len(entries), p.depth)
	sound.add(hash, data)
	return runNode(r, hash)
}

// A pageDecoder makes the nodes of a page in two allocations.
type pageDecoder struct {
	cursor
	source *source
	nodes  []node
	pages  []page
}

func (d *pageDecoder) subtree(depth, levels int) *node {
	var n node
	switch tag := d.number(tagBranch); {
	case tag == tagEmpty:
		return nil
	case tag == tagHidden && len(d.pages) < cap(d.pages):
		copy(n.hash[:], d.take(len(n.hash)))
		d.pages = d.pages[:len(d.pages)+1]
		n.page = &d.pages[len(d.pages)-1]
		n.page.ref, n.page.depth, n.page.source = d.ref(), depth, d.source
	case tag == tagBranch && levels > 0:
		n.child = [2]*node{d.subtree(depth+1, levels-1), d.subtree(depth+1, levels-1)}
		n.hash = hashBranch(n.child[0].sum(), n.child[1].sum())
	default:
		d.fail(errShape)
		return nil
	}
	d.nodes = append(d.nodes, n) // if that moves them, the earlier ones stay valid where they were
	return &d.nodes[len(d.nodes)-1]
}

// A pageWriter adds to a draft the pages that a subtree lacks, children before their parents.
type pageWriter struct {
	Draft
	pager *Pager
	err   error
	run   []byte
}

// keeps reports whether n can stay where it is.
func (w *pageWriter) keeps(n *node) bool {
	return n.isPaged() && n.page.source.pager == w.pager && w.Keeps(n.page.source.Shelf, n.page.oldest)
}

// put writes a run or a branch.
func (w *pageWriter) put(n *node, depth int) ref {
	r := ref{oldest: math.MaxUint32}
	var data []byte
	if n.isBranch() {
		data = w.appendBranch(make([]byte, 0, 1024), n, depth, &r)
		data = le.AppendUint32(data, crc32.ChecksumIEEE(data))
	} else {
		w.run = append(append(w.run[:0], tagRun), n.run.bytes()...)
		data = w.run
		w.pager.sound.add(n.hash, n.run.bytes())
	}
	if w.err == nil {
		r.Place, w.err = w.Append(data)
	}
	r.oldest, r.total = min(r.oldest, r.File), r.total+int64(len(data))
	return r
}

// appendBranch appends a branch to its page, and counts in that page's ref those that it refers to.
func (w *pageWriter) appendBranch(dst []byte, n *node, depth int, parent *ref) []byte {
	dst = append(dst, tagBranch)
	for _, child := range n.child {
		var r ref
		if child == nil || w.err != nil {
			dst = append(dst, tagEmpty)
			continue
		} else if w.keeps(child) {
			r = child.page.ref
		} else if child = child.open(); child.isBranch() && (depth+1)%pageLevels != 0 {
			dst = w.appendBranch(dst, child, depth+1, parent)
			continue
		} else {
			r = w.put(child, depth+1)
		}
		dst = r.append(append(append(dst, tagHidden), child.hash[:]...))
		parent.oldest, parent.total = min(parent.oldest, r.oldest), parent.total+r.total
	}
	return dst
}
