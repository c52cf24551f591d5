package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"halden.example/halden/internal/store/disk"
)

// salvage shows visit, which must not keep them, the records of a segment that are whole, with their
// offsets. Unlike [scanFile], it goes on past what has been damaged or discarded. A payload can hold bytes
// that read as records, so it goes on only from a place to which the saved state or the index refers.
func (l *Ledger) salvage(f disk.File, segment int, visit func(r record, offset int64)) error {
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
	for follows := false; len(rest) > 0; { // follows: a whole record ends here
		offset := size - int64(len(rest))
		step := max(1, len(rest)-len(bytes.TrimLeft(rest, "\x00"))-3) // a checksum may begin with zeros
		_, n := measureRecord(rest)
		if n == 0 || n > int64(len(rest)) {
			follows = false
		} else if !follows {
			if follows, err = l.refersTo(placeOf(segment, offset), rest); err != nil {
				return err
			}
		}
		if follows {
			r, err := parseRecord(rest[:n])
			if follows = err == nil; follows {
				visit(r, offset)
				step = int(n)
			}
		}
		rest = rest[step:]
	}
	return nil
}

// refersTo reports whether the saved state or the index has the record with that header at a place.
func (l *Ledger) refersTo(at place, header []byte) (bool, error) {
	if l.savedPlaces[at] || kind(header[4]) >= indexedKinds {
		return l.savedPlaces[at], nil
	}
	number, _ := binary.Uvarint(header[5:])
	indexed, err := l.store.indexed(slotOf(kind(header[4]), number))
	return indexed == at, err
}

// A thinning is the offsets of the records that stay of a segment.
type thinning []int64

// keep adds a record, and its base.
func (t *thinning) keep(r record, offset int64) {
	*t = append(*t, offset)
	if back, _ := binary.Uvarint(r.body); r.kind.isText() {
		*t = append(*t, offset-int64(back))
	}
}

// thin gives back the room around the preface and the records that stay, up to end. That moves none
// of them, and writes nothing, so it works on a full disk and a crash cannot harm them.
func (t thinning) thin(f disk.File, end int64) error {
	var from int64
	discardTo := func(offset int64) error {
		if offset <= from {
			return nil
		}
		return f.Discard(from, offset-from)
	}
	for _, offset := range slices.Sorted(slices.Values(append(t, 0))) {
		if offset >= end {
			break
		}
		r, err := readRecord(f, offset)
		if errors.Is(err, disk.ErrCorrupt) {
			continue
		} else if err != nil {
			return err
		}
		if err := discardTo(offset); err != nil {
			return err
		}
		from = offset + r.size()
	}
	return errors.Join(discardTo(end), f.Sync())
}

// isThinned reports whether the first segment breaks off before a place that the index has. The index is written only
// after a sync, so that is no torn end. A scan from the start would take it for one, and all after it would be written over.
func (l *Ledger) isThinned() (bool, error) {
	f, err := l.fsys.Open(segmentFile(0))
	if err != nil {
		return false, err
	}
	defer f.Close()
	end, whole, err := scanFile(f, 0, func(record, place) {})
	if err != nil || whole {
		return false, err
	}
	names, err := l.fsys.List()
	for _, volume := range disk.Numbered(names, volumePrefix) {
		places, err := disk.ReadFile(l.fsys, (slot(volume) * volumeSlots).volume())
		if err != nil {
			return false, err
		}
		for ; len(places) >= placeSize; places = places[placeSize:] {
			if place(be.Uint64(places)) > end {
				return true, nil
			}
		}
	}
	return false, err
}
