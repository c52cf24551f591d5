package zone

import (
	"encoding/binary"
	"iter"
	"sync"

	"halden.example/halden/internal/bulk"
	"halden.example/halden/snapshot"
)

// A Delta stands for the edits that make New of Old, and Then some more. Those of a whole zone would take twice its size.
type Delta struct {
	Old, New *snapshot.Snapshot
	Then     []snapshot.Edit
}

// Edits returns them all.
func (d Delta) Edits() []snapshot.Edit { return append(snapshot.Diff(d.Old, d.New), d.Then...) }

// First returns the edits of the first names: at least so many, if there are.
func (d Delta) First(names int) (edits []snapshot.Edit) {
	for difference := range snapshot.Differences(d.Old, d.New) {
		if edits, names = append(edits, difference.Edits()...), names-1; names == 0 {
			return edits
		}
	}
	return append(edits, d.Then...)
}

// Change returns what [snapshot.AppendChange] would make of the edits, and their number. It holds only a few at a time,
// and puts each straight into its place.
func (d Delta) Change(id [16]byte) (_ bulk.Piece, edits int) {
	type share struct {
		data  *[]byte
		edits int
	}
	encode := func(differences iter.Seq[snapshot.Difference]) share {
		s := share{data: spareShares.Get().(*[]byte)}
		*s.data = (*s.data)[:0]
		for difference := range differences {
			edits := difference.Edits()
			*s.data, s.edits = snapshot.AppendEdits(*s.data, edits), s.edits+len(edits)
		}
		return s
	}
	// A large change has about one edit for each name, of at most two bytes more than its entry.
	whole := bulk.Buffer{Likely: d.New.Size() + 2*d.New.Len() + 1<<20, LikelyHead: len(changeHead(id, d.New.Len()))}
	for s := range snapshot.Spread(d.Old, d.New, encode) {
		whole.Add(*s.data)
		edits += s.edits
		spareShares.Put(s.data)
	}
	whole.Add(snapshot.AppendEdits(nil, d.Then))
	edits += len(d.Then)
	return whole.After(changeHead(id, edits)), edits
}

var spareShares = sync.Pool{New: func() any { return new([]byte) }}

// changeHead returns what comes before the edits of an encoded change.
func changeHead(id [16]byte, edits int) []byte { return binary.AppendUvarint(id[:], uint64(edits)) }

// ChangeHeadRoom is for one who encodes edits before their number is known: see [WithChangeHead].
const ChangeHeadRoom = len(snapshot.Change{}.ID) + binary.MaxVarintLen64

// WithChangeHead makes a change, without an ID, of so many encoded edits that follow [ChangeHeadRoom] spare bytes.
func WithChangeHead(data []byte, edits int) []byte {
	head := changeHead([16]byte{}, edits)
	data = data[ChangeHeadRoom-len(head):]
	copy(data, head)
	return data
}
