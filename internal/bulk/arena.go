package bulk

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
)

// ErrChanged is the panic of whoever finds that the disk has lost some of this memory. It must never pass for a fault of somebody else's.
var ErrChanged = errors.New("the disk has lost some bytes of a large change: check the disk, and start again")

// A Piece is bytes with their checksum.
type Piece struct {
	data []byte
	sum  uint32
}

// Bytes returns them, or panics with [ErrChanged].
func (p Piece) Bytes() []byte {
	if checksum(0, p.data) != p.sum {
		panic(ErrChanged)
	}
	return p.data
}

// checksum goes on from that of the bytes before data.
func checksum(sum uint32, data []byte) uint32 {
	for part := range slices.Chunk(data, 1<<20) { // Go cannot interrupt one call
		sum = crc32.Update(sum, crc32.IEEETable, part)
	}
	return sum
}

// An Arena keeps many small pieces: its first 8 MiB in plain memory, and the rest in files of 32. The zero value is empty.
type Arena struct {
	size int
	free []byte // in the last file
}

const plainBytes, fileBytes = 8 << 20, 32 << 20

// Keep returns a copy of data.
func (a *Arena) Keep(data []byte) Piece {
	p := Piece{sum: crc32.ChecksumIEEE(data)}
	if a.size += len(data); a.size <= plainBytes {
		p.data = bytes.Clone(data)
		return p
	}
	if len(a.free) < len(data) {
		a.free = allocate(max(fileBytes, len(data)))
	}
	n := Copy(a.free, data)
	p.data, a.free = a.free[:n:n], a.free[n:]
	return p
}

// Piles sort bytes into 256 lists. The zero value is empty.
type Piles struct {
	arena  Arena
	pieces [256][]Piece
	tails  [256][]byte // what follows those
}

const tailBytes = 32 << 10

// Add appends a copy of data to one pile.
func (p *Piles) Add(pile byte, data []byte) {
	if len(p.tails[pile]) >= tailBytes {
		p.pieces[pile], p.tails[pile] = append(p.pieces[pile], p.arena.Keep(p.tails[pile])), p.tails[pile][:0]
	}
	p.tails[pile] = append(p.tails[pile], data...)
}

// Size returns the bytes in one pile.
func (p *Piles) Size(pile byte) int {
	size := len(p.tails[pile])
	for _, piece := range p.pieces[pile] {
		size += len(piece.data)
	}
	return size
}

// Take empties a pile into plain memory. Different piles may be taken at once.
func (p *Piles) Take(pile byte) []byte {
	all := p.tails[pile]
	if pieces := p.pieces[pile]; pieces != nil {
		var parts [][]byte
		for _, piece := range pieces {
			parts = append(parts, piece.Bytes())
		}
		all = bytes.Join(append(parts, all), nil)
	}
	p.pieces[pile], p.tails[pile] = nil, nil
	return all
}
