package zone

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"halden.example/halden/snapshot"
)

// Indexes are those of one zone, which can be saved. Their bytes are
//
//	the zone's root ‖ the tally of the dependents ‖ whether it is verified ‖ if so, its tables and its uncovered names
//
// A tally is the number of its leaves, and for each its least key, its number of keys and its page. Numbers take four bytes.
type Indexes struct {
	Dependents *Dependents
	Verified   *Verified // nil unless the zone has DNSSEC, and has passed
}

// IndexesFormat must change with the keys of any index, and with the rules to which signatures are held.
const IndexesFormat = "halden-indexes/v4"

// Write writes what [ReadIndexes] reads.
func (x Indexes) Write(to io.Writer) error {
	w, root := indexWriter{bufio.NewWriterSize(to, 256<<10)}, x.Dependents.Zone().Root()
	w.Write(root[:])
	w.tally(x.Dependents.keys)
	w.number(oneIf(x.Verified != nil))
	if v := x.Verified; v != nil {
		for _, t := range v.tables[:suspects] {
			w.tally(t)
		}
		w.number(len(v.uncovered))
		for _, hash := range slices.Sorted(maps.Keys(v.uncovered)) {
			w.bytes([]byte(hash))
			w.bytes([]byte(v.uncovered[hash]))
		}
	}
	return w.Flush()
}

// An indexWriter keeps its error for the end.
type indexWriter struct{ *bufio.Writer }

func (w indexWriter) number(n int) {
	w.Write(binary.BigEndian.AppendUint32(w.AvailableBuffer(), uint32(n)))
}

func (w indexWriter) bytes(data []byte) {
	w.number(len(data))
	w.Write(data)
}

func (w indexWriter) tally(t *tally) {
	leaves := t.appendLeaves(nil)
	w.number(len(leaves))
	for _, leaf := range leaves {
		w.bytes([]byte(leaf.first))
		w.number(leaf.size)
		w.bytes(leaf.page)
	}
}

var errIndexes = errors.New("the indexes are malformed, or those of another zone")

// ReadIndexes returns those of s. It trusts the pages of their tallies, so the caller must have checked data for damage.
func ReadIndexes(data []byte, s *snapshot.Snapshot) (x Indexes, err error) {
	r := indexReader{rest: data}
	var root snapshot.Hash
	if !r.rest.CopyBytes(root[:]) || root != s.Root() {
		return Indexes{}, errIndexes
	}
	_, x.Dependents = x.Dependents.toward(s)
	x.Dependents.keys = r.tally()
	if r.number() == 1 {
		x.Verified = &Verified{view: viewOf(s), uncovered: map[string]snapshot.Name{}}
		for i := range suspects {
			x.Verified.tables[i] = r.tally()
		}
		for left := r.number(); left > 0 && !r.failed; left-- {
			hash := string(r.bytes())
			x.Verified.uncovered[hash] = snapshot.Name(r.bytes())
		}
	}
	if r.failed || !r.rest.Empty() {
		return Indexes{}, errIndexes
	}
	return x, nil
}

// An indexReader returns zeros once it has failed.
type indexReader struct {
	rest   cryptobyte.String
	failed bool
}

func (r *indexReader) number() int {
	var n uint32
	r.failed = r.failed || !r.rest.ReadUint32(&n)
	return int(n)
}

func (r *indexReader) bytes() (data []byte) {
	size := r.number()
	r.failed = r.failed || !r.rest.ReadBytes(&data, size)
	return data
}

func (r *indexReader) tally() *tally {
	var leaves []*tally
	for left := r.number(); left > 0 && !r.failed; left-- {
		leaf := &tally{first: string(r.bytes())}
		leaf.size = r.number()
		leaf.page = slices.Clone(r.bytes())
		leaves = append(leaves, leaf)
	}
	return treeOf(leaves)
}
