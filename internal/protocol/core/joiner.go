package core

import (
	"maps"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
)

// InPlace is how many bytes must have come before a [Joiner] takes the memory for all, and works in that. To copy and
// hash so many at the end takes 0.1 s, and a whole zone would keep the machine's thread for seconds.
const InPlace = 64 << 20

// hashedAtOnce chunks take under a millisecond, and are more than any part has.
const hashedAtOnce = 64

// placedAtOnce parts are copied for each that comes. To copy the first [InPlace] bytes at once would hold up the stream.
const placedAtOnce = 16

// A Joiner puts bytes of a known size together from parts that come in any order.
type Joiner struct {
	work     Work
	size     int
	count    int            // of the bytes that have come
	parts    map[int][]byte // by where they begin, until they are in place
	unplaced []int          // their keys, in the order in which they came
	ends     map[int]int    // of the parts that are in place after end, by where they begin

	room   <-chan []byte   // nil until there is to be a whole
	whole  []byte          // nil unless it works in place
	end    int             // of the bytes that are all there, in place
	hashed cosign.Frontier // of the chunks before that, as far as [Joiner.Hash] has come
}

// NewJoiner returns a Joiner of so many bytes.
func (w Work) NewJoiner(size int) *Joiner {
	return &Joiner{work: w, size: size, parts: map[int][]byte{}, ends: map[int]int{}}
}

// Put adds a part that overlaps no other and will not change.
func (j *Joiner) Put(at int, part []byte) {
	j.parts[at], j.count = part, j.count+len(part)
	j.unplaced = append(j.unplaced, at)
	if j.whole == nil && (j.count <= InPlace || j.work.Meter != nil || !j.hasRoom()) { // simulated nodes share their parts
		return
	}
	j.place(placedAtOnce)
}

// place copies up to so many parts into the whole, oldest first.
func (j *Joiner) place(most int) {
	some := j.unplaced[:min(most, len(j.unplaced))]
	j.unplaced = j.unplaced[len(some):]
	for _, at := range some {
		j.ends[at] = at + bulk.Copy(j.whole[at:], j.parts[at])
		delete(j.parts, at)
	}
	for j.ends[j.end] > j.end {
		next := j.ends[j.end]
		delete(j.ends, j.end)
		j.end = next
	}
}

// hasRoom reports whether the memory for the whole has been taken. Clearing a gigabyte takes most
// of a second, so a real node does that aside, while another [InPlace] may come. No caller can tell when it has ended.
func (j *Joiner) hasRoom() bool {
	if j.work.Allocate == nil {
		j.whole = make([]byte, j.size)
		return true
	}
	if j.room == nil {
		j.room = j.work.Allocate(j.size)
	}
	if len(j.room) > 0 || j.count >= min(2*InPlace, j.size) {
		j.whole = <-j.room
	}
	return j.whole != nil
}

// Hash does a little of the work of [Joiner.Checked].
func (j *Joiner) Hash() { j.hash(hashedAtOnce) }

func (j *Joiner) hash(chunks int) {
	for range chunks {
		from := int(j.hashed.Size()) * cosign.ChunkSize
		to := min(from+cosign.ChunkSize, j.size)
		if from >= to || to > j.end {
			return
		}
		j.hashed = j.hashed.Append(tlog.RecordHash(j.whole[from:to]))
	}
}

// Bytes returns the whole, once every part has come.
func (j *Joiner) Bytes() []byte {
	if j.whole != nil {
		j.place(len(j.unplaced))
		return j.whole
	}
	parts := make([][]byte, 0, len(j.parts))
	for _, at := range slices.Sorted(maps.Keys(j.parts)) {
		parts = append(parts, j.parts[at])
	}
	return j.work.Concat(parts...)
}

// Checked is [Joiner.Bytes], but returns nil unless they have that digest.
func (j *Joiner) Checked(d cosign.Digest) []byte {
	data := j.Bytes()
	j.hash(j.size)
	if j.whole != nil && d == (cosign.Digest{Size: j.end, Root: j.hashed.Root()}) || j.whole == nil && j.work.Digest(data) == d {
		return data
	}
	return nil
}
