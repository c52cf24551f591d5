package snapshot

import (
	"bufio"
	"errors"
	"fmt"
	"io"
)

// provenHeader starts what [Proven.WriteTo] writes.
const provenHeader = "halden-proven-snapshot/v1\n"

// A Proven is a snapshot in the form for a reader that does not trust its source. Each branch
// comes with its children's hashes, so all can be checked as it arrives, from the root down.
type Proven struct{ *Snapshot }

// WriteTo writes all of the snapshot, for [ReadProven].
func (p Proven) WriteTo(w io.Writer) (int64, error) {
	counted := counter{w: w}
	buffered := bufio.NewWriterSize(&counted, 32<<10)
	buffered.WriteString(provenHeader)
	writeProven(buffered, p.root)
	err := buffered.Flush()
	return counted.n, err
}

// writeProven stops at the first error, which w keeps.
func writeProven(w *bufio.Writer, n *node) {
	if n = n.open(); !n.isBranch() {
		writeWhole(w, n)
		return
	}
	if w.WriteByte(tagBranch) != nil {
		return
	}
	for _, child := range n.child {
		hash := child.sum()
		w.Write(append(w.AvailableBuffer(), hash[:]...))
	}
	writeProven(w, n.child[0])
	writeProven(w, n.child[1])
}

// ReadProven reads to the end of r the snapshot with the given root, as [Proven.WriteTo] wrote it.
// It fails within 100 KB of the first false byte, so r needs no limit.
func ReadProven(r io.Reader, root Hash) (*Snapshot, error) { return (*Pager)(nil).ReadProven(r, root) }

// ReadProven is [ReadProven] for one of p's snapshots.
func (p *Pager) ReadProven(r io.Reader, root Hash) (*Snapshot, error) {
	d := decoder{r: bufio.NewReaderSize(r, 32<<10), whole: true, proven: true, made: *p.Empty()}
	if header := d.read(len(provenHeader)); d.err == nil && string(header) != provenHeader {
		return nil, errors.New("not a proven snapshot, or one in a format that needs a newer program")
	}
	n, err := d.trie(root)
	if err != nil {
		return nil, fmt.Errorf("false snapshot: %w", err)
	}
	d.made.root = n
	return d.made.finish(), nil
}

// children reads the hashes that follow the tag of a branch in a proven snapshot.
func (d *decoder) children(parent Hash) (hashes [2]Hash) {
	if !d.proven {
		return hashes
	}
	for side := range hashes {
		hashes[side] = Hash(d.read(len(Hash{})))
	}
	if hashBranch(hashes[0], hashes[1]) != parent {
		d.fail(errRoot)
	}
	return hashes
}

// checked is [decoder.subtree] for one that, in a proven snapshot, must have that hash.
func (d *decoder) checked(path key, depth int, hash Hash) *node {
	n := d.subtree(path, depth, hash)
	if d.proven && n.sum() != hash {
		return d.fail(errRoot)
	}
	return n
}
