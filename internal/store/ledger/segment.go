package ledger

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"strconv"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// History is cut into segments, and the index into volumes, so that the oldest can be
// deleted. Each is a file whose name ends in its number.
const (
	segmentPrefix = "ledger.history."
	volumePrefix  = "ledger.index."
)

func segmentFile(segment int) string { return segmentPrefix + strconv.Itoa(segment) }

// A place is where a record starts: a segment, and an offset in it. Later records have
// higher places, and 0 stands for none.
type place int64

const offsetBits = 36

func placeOf(segment int, offset int64) place { return place(int64(segment)<<offsetBits | offset) }

func (p place) segment() int  { return int(p >> offsetBits) }
func (p place) offset() int64 { return int64(p) & (1<<offsetBits - 1) }

// A preface is the first record of a segment. It says how things stood when that began.
type preface struct {
	generation uint64      // of the roster with which the ledger was begun,
	roster     cosign.Hash // and its id
	follows    place       // where the segment before ended
	weight     int64       // see [store.weight]
	head       uint64      // no earlier segment has a record of a later statement, but for strays
	time       int64       // of the head's certificate
}

// Code lists the fields.
func (p *preface) Code(c *wire.Codec) {
	wire.Number(c, &p.generation)
	c.Hash(&p.roster)
	wire.Number(c, &p.follows)
	wire.Number(c, &p.weight)
	wire.Number(c, &p.head)
	wire.Number(c, &p.time)
}

func (s *store) preface(segment int) (p preface, err error) {
	body, err := s.getAt(placeOf(segment, 0), kindPreface, uint64(segment))
	if err == nil {
		body, err = disk.Unseal(format, body)
	}
	if err == nil {
		err = wire.Unmarshal(body, &p)
	}
	return p, err
}

// isStray reports whether a record was stored ahead of the head, as by a jump that never
// ended, and lies in a segment that will be pruned before its number is.
func (s *store) isStray(k kind, n uint64) bool {
	at, _ := s.find(slotOf(k, n))
	if at == 0 || at.segment() >= s.end().segment() {
		return false
	}
	next, err := s.preface(at.segment() + 1)
	return err == nil && next.head < n
}

// begin writes a segment's preface. Unless history is empty, that starts the next
// segment, and nothing may be unwritten.
func (s *store) begin(p preface) error {
	p.follows, p.weight = s.written, s.weight
	if s.written.offset() > 0 {
		next := s.written.segment() + 1
		f, err := s.fsys.Create(segmentFile(next))
		if err != nil {
			return err
		}
		s.mu.Lock()
		// The file is there already if a crash has cut off the segment before.
		s.written, s.ragged = placeOf(next, 0), true
		s.files = append(s.files, &segment{File: f, synced: s.written})
		s.files[len(s.files)-2].end = p.follows
		s.mu.Unlock()
	}
	return s.append(record{kindPreface, uint64(s.written.segment()), disk.Seal(format, wire.Marshal(&p))})
}

// scanFile shows visit, which must not keep them, the records of a segment from a place
// on. It returns where the last of them ends that is whole, and whether the file does too.
func scanFile(f disk.File, from place, visit func(record, place)) (end place, whole bool, err error) {
	size, err := f.Size()
	if err != nil {
		return 0, false, err
	}
	left := size - from.offset()
	in := bufio.NewReaderSize(io.NewSectionReader(f, from.offset(), left), int(min(max(left, maxRecordHeader), 64<<10)))
	var data []byte
	for end = from; left > 0; {
		header, err := in.Peek(maxRecordHeader)
		if err != nil && err != io.EOF {
			return 0, false, err
		}
		_, n := measureRecord(header)
		if n > left {
			break
		}
		data = slices.Grow(data[:0], int(n))[:n]
		if _, err := io.ReadFull(in, data); err != nil {
			return 0, false, err
		}
		r, err := parseRecord(data)
		if err != nil {
			break
		}
		visit(r, end)
		end, left = end+place(n), left-n
	}
	return end, left == 0, nil
}

// scan indexes the records from a place on, and shows them to visit. History then ends
// after the last of them that is whole. A segment counts only if the one before it ends
// where its preface says, since a crash may keep the one and cut the other short.
func (s *store) scan(from place, visit func(record, place)) error {
	for {
		f, err := s.fsys.Create(segmentFile(from.segment()))
		if err != nil {
			return err
		}
		s.files = append(s.files, &segment{File: f, synced: from})
		end, whole, err := scanFile(f, from, func(r record, at place) {
			s.note(r, at)
			s.unsynced = append(s.unsynced, placed{record{r.kind, r.number, slices.Clone(r.body)}, at})
			visit(r, at)
		})
		if err != nil {
			return err
		}
		s.weight += int64(end - from)
		s.files[len(s.files)-1].doubted = end > from // the process that wrote it may have seen a sync fail
		s.written, s.scanned = end, end
		if next, err := s.preface(from.segment() + 1); err != nil || next.follows != end {
			s.ragged = !whole
			return nil
		}
		if s.unsyncedBytes() > maxRescan { // after saves that failed, it may not all fit in memory
			if err := s.sync(); err != nil {
				return err
			}
		}
		s.files[len(s.files)-1].end, from = end, placeOf(from.segment()+1, 0)
	}
}

func (s *store) close() (err error) {
	for _, g := range s.files {
		err = errors.Join(err, g.Close())
	}
	return err
}
