package snapshot

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A trie is written from the top down and from left to right. Each subtree
// starts with one of these tags.
const (
	tagEmpty  = iota
	tagHidden // then its hash
	tagBranch // then its two children
	tagRun    // then three bytes of length, and all its entries
)

// maxRun admits the largest entry.
const maxRun = maxName + 3 + MaxRecords

// FileHeader starts what [Snapshot.WriteTo] writes.
const FileHeader = "halden-snapshot/v1\n"

// A sink is a writer that keeps its error for the end, or has none.
type sink interface {
	io.Writer
	io.ByteWriter
}

// writeWhole writes n with nothing hidden. After an error it enters no further branch.
func writeWhole(w sink, n *node) {
	switch n = n.open(); {
	case n == nil:
		w.WriteByte(tagEmpty)
	case n.isBranch():
		if w.WriteByte(tagBranch) == nil {
			writeWhole(w, n.child[0])
			writeWhole(w, n.child[1])
		}
	default:
		writeRun(w, n.run.bytes())
	}
}

func writeRun(w sink, entries []byte) {
	for _, b := range [4]byte{tagRun, byte(len(entries) >> 16), byte(len(entries) >> 8), byte(len(entries))} {
		w.WriteByte(b)
	}
	w.Write(entries)
}

// writeHidden writes only the hash of n.
func writeHidden(w sink, n *node) {
	if n == nil {
		w.WriteByte(tagEmpty)
		return
	}
	w.WriteByte(tagHidden)
	w.Write(n.hash[:])
}

// WriteTo writes all of s, for [Read].
func (s *Snapshot) WriteTo(w io.Writer) (int64, error) {
	counted := counter{w: w}
	buffered := bufio.NewWriterSize(&counted, 32<<10)
	root := s.Root()
	buffered.WriteString(FileHeader)
	buffered.Write(root[:])
	writeWhole(buffered, s.root)
	err := buffered.Flush()
	return counted.n, err
}

type counter struct {
	w io.Writer
	n int64
}

func (c *counter) Write(p []byte) (int, error) {
	n, err := c.w.Write(p)
	c.n += int64(n)
	return n, err
}

// Read reads to the end of r what [Snapshot.WriteTo] wrote, and detects damage.
// If the source is not trusted, the caller must limit its length, and compare
// the result's root with a certified one, or else use [ReadProven].
func Read(r io.Reader) (*Snapshot, error) { return (*Pager)(nil).Read(r) }

// Read is [Read] for one of p's snapshots.
func (p *Pager) Read(r io.Reader) (*Snapshot, error) {
	d := decoder{r: bufio.NewReaderSize(r, 32<<10), whole: true, made: *p.Empty()}
	header := d.read(len(FileHeader) + len(Hash{}))
	if d.err == nil && string(header[:len(FileHeader)]) != FileHeader {
		return nil, errors.New("not a snapshot, or one in a format that needs a newer program")
	}
	root, err := d.trie(Hash(header[len(FileHeader):]))
	if err != nil {
		return nil, fmt.Errorf("damaged snapshot: %w", err)
	}
	d.made.root = root
	return d.made.finish(), nil
}

// open decodes a trie with hidden subtrees, and checks it against its root.
func open(root Hash, proof []byte) (*node, error) {
	d := decoder{r: bytes.NewReader(proof)}
	return d.trie(root)
}

var (
	errShape = errors.New("the trie is malformed")
	errRoot  = errors.New("it does not hash to the snapshot's root")
)

// A decoder reads a trie. It holds one run at a time, so a snapshot takes no
// more memory to load than to keep.
type decoder struct {
	r      io.Reader
	whole  bool // nothing may be hidden
	proven bool // see [Proven]
	err    error

	branches, mostBranches int // those read so far, and their limit unless that is 0

	made Snapshot // the counts of a whole one, so far
	spiller

	buffer  []byte
	entries []entry
}

func (d *decoder) fail(err error) *node {
	if d.err == nil {
		d.err = err
	}
	return nil
}

// read returns n bytes that are valid until the next call. After an error they
// mean nothing.
func (d *decoder) read(n int) []byte {
	d.buffer = slices.Grow(d.buffer[:0], n)[:n]
	if _, err := io.ReadFull(d.r, d.buffer); err == io.EOF || err == io.ErrUnexpectedEOF {
		d.fail(errShort)
	} else if err != nil {
		d.fail(err)
	}
	return d.buffer
}

func (d *decoder) trie(root Hash) (*node, error) {
	n := d.checked(key{}, 0, root)
	if d.err != nil {
		return nil, d.err
	}
	if d.read(1); d.err == nil {
		return nil, errors.New("it has bytes after its end")
	} else if d.err != errShort {
		return nil, d.err
	}
	if n.sum() != root {
		return nil, errRoot
	}
	return n, nil
}

// subtree reads the subtree at the first depth bits of path. Its hash is known only in a proven snapshot.
func (d *decoder) subtree(path key, depth int, known Hash) *node {
	if d.err != nil {
		return nil
	}
	switch tag := d.read(1)[0]; {
	case d.err != nil, tag == tagEmpty:
		return nil
	case tag == tagHidden && !d.whole:
		if hash := Hash(d.read(len(Hash{}))); hash != (Hash{}) {
			return &node{hash: hash}
		}
	case tag == tagBranch && depth < keyBits && (d.mostBranches == 0 || d.branches < d.mostBranches):
		d.branches++
		loose, hashes := d.made.loose, d.children(known)
		left := d.checked(path, depth+1, hashes[0])
		path.set(depth)
		right := d.checked(path, depth+1, hashes[1])
		lone := left == nil && (right == nil || right.isLeaf()) || right == nil && left.isLeaf()
		if d.made.loose += 2 * nodeBytes; !lone && d.err == nil {
			return d.settle(&d.made, d.join(left, right), depth, loose)
		}
	case tag == tagRun:
		var length [4]byte
		copy(length[1:], d.read(3))
		if n := binary.BigEndian.Uint32(length[:]); 0 < n && n <= maxRun {
			return d.run(d.read(int(n)), &path, depth)
		}
	}
	return d.fail(errShape)
}

// join returns the parent of two subtrees. The sender has chosen the runs, and tiny ones
// take far more memory than bytes, so those of a whole snapshot become one.
func (d *decoder) join(left, right *node) *node {
	size := 0
	for _, n := range [2]*node{left, right} {
		if !d.whole || n != nil && !n.isRun() {
			return branch(left, right)
		} else if n != nil {
			size += len(n.run.bytes())
		}
	}
	if size > editedRunSize {
		return branch(left, right)
	}
	return runNode(newRun(append(left.entries(), right.entries()...), size), hashBranch(left.sum(), right.sum()))
}

func (d *decoder) run(data []byte, path *key, depth int) *node {
	d.entries = d.entries[:0]
	for c := (cursor{data: data}); c.more() && d.err == nil; {
		from := c.at
		name := c.name()
		if len(c.records(selection{})) == 0 {
			c.fail(errShape)
		}
		d.fail(c.err)
		d.entries = append(d.entries, entry{startOf(name), data[from:c.at]})
	}
	if d.err != nil {
		return nil
	}
	for i := 1; i < len(d.entries); i++ {
		if d.entries[i-1].compare(d.entries[i]) >= 0 {
			return d.fail(errShape)
		}
	}
	first, last := d.entries[0], d.entries[len(d.entries)-1]
	for i := range depth {
		if first.bit(i) != path.bit(i) || last.bit(i) != path.bit(i) {
			return d.fail(errShape)
		}
	}
	for d.made.loose += len(data) + markSize*len(d.entries); d.whole && len(data) > 0; {
		data = d.made.count(data, 1)
	}
	return build(d.entries, depth, runSize)
}
