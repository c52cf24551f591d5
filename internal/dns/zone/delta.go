package zone

import (
	"encoding/binary"
	"iter"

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

// Change returns what [snapshot.AppendChange] would make of the edits, and their number. It holds only a few at a time.
func (d Delta) Change(id [16]byte) (_ bulk.Piece, edits int) {
	type share struct {
		data  []byte
		edits int
	}
	encode := func(differences iter.Seq[snapshot.Difference]) (s share) {
		for difference := range differences {
			edits := difference.Edits()
			s = share{snapshot.AppendEdits(s.data, edits), s.edits + len(edits)}
		}
		return s
	}
	var arena bulk.Arena
	var pieces []bulk.Piece
	for s := range snapshot.Spread(d.Old, d.New, encode) {
		pieces, edits = append(pieces, arena.Keep(s.data)), edits+s.edits
	}
	pieces, edits = append(pieces, arena.Keep(snapshot.AppendEdits(nil, d.Then))), edits+len(d.Then)
	return bulk.Join(binary.AppendUvarint(id[:], uint64(edits)), pieces), edits
}
