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

// A Joiner puts bytes of a known size together from parts that come in any order.
type Joiner struct {
	work  Work
	size  int
	count int            // of the bytes that have come
	parts map[int][]byte // by where they begin; in place, only those after end

	room   <-chan []byte   // nil until there is to be a whole
	whole  []byte          // nil unless it works in place
	end    int             // of the bytes that are all there, in place
	hashed cosign.Frontier // of the chunks before that, as far as [Joiner.Hash] has come
}

// NewJoiner returns a Joiner of so many bytes.
func (w Work) NewJoiner(size int) *Joiner {
	return &Joiner{work: w, size: size, parts: map[int][]byte{}}
}

// Put adds a part that overlaps no other and will not change.
func (j *Joiner) Put(at int, part []byte) {
	place := func(at int, part []byte) { j.parts[at] = j.whole[at : at+bulk.Copy(j.whole[at:], part)] }
	if j.parts[at], j.count = part, j.count+len(part); j.whole != nil {
		place(at, part)
	} else if j.count > InPlace && j.work.Meter == nil && j.hasRoom() { // simulated nodes share their parts
		for at, part := range j.parts {
			place(at, part)
		}
	}
	for j.whole != nil && j.parts[j.end] != nil {
		next := j.end + len(j.parts[j.end])
		delete(j.parts, j.end)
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
	if j.hash(j.size); j.whole != nil && d == (cosign.Digest{Size: j.end, Root: j.hashed.Root()}) || j.whole == nil && j.work.Digest(data) == d {
		return data
	}
	return nil
}
