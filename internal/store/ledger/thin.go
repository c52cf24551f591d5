package ledger

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"halden.example/halden/internal/store/disk"
)

// salvage shows visit, which must not keep them, all the records of a segment that are whole, with
// their offsets. Unlike [scanFile], it goes on past what has been damaged or discarded.
func salvage(f disk.File, visit func(r record, offset int64)) error {
	end, whole, err := scanFile(f, 0, func(r record, at place) { visit(r, at.offset()) })
	if err != nil || whole {
		return err
	}
	size, err := f.Size()
	if err != nil {
		return err
	}
	rest := make([]byte, size-end.offset())
	if _, err := f.ReadAt(rest, end.offset()); err != nil && err != io.EOF {
		return err
	}
	for len(rest) > 0 {
		step := max(1, len(rest)-len(bytes.TrimLeft(rest, "\x00"))-3) // a checksum may begin with zeros
		if _, n := measureRecord(rest); n > 0 && n <= int64(len(rest)) && kind(rest[4]) <= kindPreface {
			if r, err := parseRecord(rest[:n]); err == nil {
				visit(r, size-int64(len(rest)))
				step = int(n)
			}
		}
		rest = rest[step:]
	}
	return nil
}

// A thinning chooses the records that stay of a segment.
type thinning struct {
	starts []int64 // the offset of every record
	ends   []int64 // and where each ends
	stay   []int64 // the offsets of those that are needed, and of their bases
}

// add takes the records in order.
func (t *thinning) add(r record, offset int64, needed bool) {
	t.starts, t.ends = append(t.starts, offset), append(t.ends, offset+r.size())
	if needed {
		t.stay = append(t.stay, offset)
	}
	if back, _ := binary.Uvarint(r.body); needed && r.kind.isText() {
		t.stay = append(t.stay, offset-int64(back))
	}
}

// thin gives back the room around the preface and the records that stay. That moves none
// of them, and writes nothing, so it works on a full disk and a crash cannot harm them.
func (t *thinning) thin(f disk.File) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	var from int64
	stay := append(t.stay, 0, size)
	slices.Sort(stay)
	for _, offset := range stay {
		if offset > from {
			if err := f.Discard(from, offset-from); err != nil {
				return err
			}
			from = offset
		}
		if i, ok := slices.BinarySearch(t.starts, offset); ok {
			from = t.ends[i]
		}
	}
	return f.Sync()
}
