package disk

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// One write to a log is a frame, which fills whole sectors:
//
//	sector: checksum, epoch, number of the frame's first sector, 500 bytes
//	frame:  length, checksum, records (each after its length), zeros
//
// All numbers take four bytes. With one checksum a frame, damage to the last
// frame would look like a write that a crash cut short. With one a sector they
// differ: a crash leaves each sector intact, though some are still the old ones.
//
// A log writes a frame only over sectors that already have checksums, and are followed
// by one more. Unused ones are blank: they have epoch 0. So a crash never leaves zeros
// or the end of the file where a frame may be, and those are damage like any other.
const (
	sectorHeader = 12
	sectorBody   = sectorSize - sectorHeader
	frameHeader  = 8
	logFormat    = "halden-log/v2"
	maxFrame     = math.MaxInt32
)

var be = binary.BigEndian

// frameLength returns the length of a frame, without the sectors' headers.
func frameLength(records [][]byte) int64 {
	length := int64(frameHeader)
	for _, r := range records {
		length += 4 + int64(len(r))
	}
	return length
}

// makeFrame uses the memory of space, if that is enough.
func makeFrame(space []byte, epoch uint32, at int, records [][]byte) []byte {
	length := int(frameLength(records))
	size := (length + sectorBody - 1) / sectorBody * sectorSize
	if cap(space) < size {
		space = newSectors(size)
	}
	frame := space[:frameHeader]
	for _, r := range records {
		frame = append(be.AppendUint32(frame, uint32(len(r))), r...)
	}
	be.PutUint32(frame, uint32(length))
	be.PutUint32(frame[4:], Checksum(frame[frameHeader:]))

	// Each sector's part moves up to make room for the headers, the last one first.
	frame = frame[:size]
	clear(frame[length:])
	for i := len(frame)/sectorSize - 1; i >= 0; i-- {
		s := frame[i*sectorSize:][:sectorSize]
		copy(s[sectorHeader:], frame[i*sectorBody:])
		be.PutUint32(s[4:], epoch)
		be.PutUint32(s[8:], uint32(at))
		be.PutUint32(s, Checksum(s[4:]))
	}
	return frame
}

// blanks returns that many blank sectors.
func blanks(count int) []byte {
	sectors := newSectors(count * sectorSize)
	checksum := Checksum(sectors[4:sectorSize])
	for s := range slices.Chunk(sectors, sectorSize) {
		be.PutUint32(s, checksum)
	}
	return sectors
}

// A sector is a parsed header.
type sector struct {
	damaged bool
	epoch   uint32
	frame   int
	body    []byte
}

// parseSectors gives the end of the file as one more sector, which is damaged.
func parseSectors(data []byte) []sector {
	sectors := make([]sector, len(data)/sectorSize+1)
	for i := range sectors {
		switch s := data[i*sectorSize : min((i+1)*sectorSize, len(data))]; {
		case len(s) < sectorSize || be.Uint32(s) != Checksum(s[4:]):
			sectors[i].damaged = true
		default:
			sectors[i] = sector{epoch: be.Uint32(s[4:]), frame: int(be.Uint32(s[8:])), body: s[sectorHeader:]}
		}
	}
	return sectors
}

// An epoch is what one of a log's files holds.
type epoch struct {
	number    uint32 // 0 if no sector tells
	written   bool   // some sector is neither blank nor damaged
	base, end int    // where its first and its last whole frame end
	intact    int    // how many sectors there are before the first damaged one
	lastFrame []byte // the sectors before end, as they were read
	records   [][]byte
	err       error
}

func readEpoch(data []byte) epoch {
	var e epoch
	sectors := parseSectors(data)
	e.intact = slices.IndexFunc(sectors, func(s sector) bool { return s.damaged })
	for _, s := range sectors {
		e.number = max(e.number, s.epoch)
	}
	e.written = e.number != 0
	for e.number != 0 {
		records, next := readFrame(sectors, e.number, e.end)
		if next == e.end {
			break
		}
		if e.end == 0 {
			if e.err = checkPreamble(records); e.err != nil {
				return e
			}
			records, e.base = records[1:], next
		}
		e.lastFrame = data[e.end*sectorSize : next*sectorSize]
		e.records, e.end = append(e.records, records...), next
	}

	// The frame at e.end is not whole. A crash explains that only if no sector
	// that may belong to it is damaged, and no later frame was ever begun.
	inFrame := true
	for i, s := range sectors[e.end:] {
		if inFrame && s.damaged || s.epoch == e.number && s.frame > e.end {
			e.err = fmt.Errorf("a record at or before sector %d is %w", e.end+i, ErrCorrupt)
			if e.intact == 0 {
				e.number = 0 // the other sectors may be from an older epoch
			}
			break
		}
		inFrame = inFrame && e.written && s.epoch == e.number && s.frame == e.end
	}
	return e
}

// checkPreamble checks an epoch's first record, which names the format.
func checkPreamble(records [][]byte) error {
	if len(records) == 0 {
		return ErrCorrupt
	}
	_, err := Unseal(logFormat, records[0])
	return err
}

// readFrame returns the records of the frame that starts at sector at, and where
// the next one starts. If the frame is not whole, next is at.
func readFrame(sectors []sector, epoch uint32, at int) (records [][]byte, next int) {
	if sectors[at].epoch != epoch {
		return nil, at
	}
	length := int(be.Uint32(sectors[at].body))
	next = at + (length+sectorBody-1)/sectorBody
	if next > len(sectors) || slices.ContainsFunc(sectors[at:next], func(s sector) bool { return s.epoch != epoch || s.frame != at }) {
		return nil, at
	}
	body := make([]byte, 0, (next-at)*sectorBody)
	for _, s := range sectors[at:next] {
		body = append(body, s.body...)
	}
	// Good sectors can still come from two attempts to write at this place.
	if length < frameHeader || be.Uint32(body[4:]) != Checksum(body[frameHeader:length]) {
		return nil, at
	}
	for body = body[frameHeader:length]; len(body) > 0; {
		if len(body) < 4 || int(be.Uint32(body)) > len(body)-4 {
			return nil, at
		}
		n := 4 + int(be.Uint32(body))
		records, body = append(records, body[4:n:n]), body[n:]
	}
	return records, next
}
