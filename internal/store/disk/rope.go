package disk

import (
	"slices"
	"sort"
)

// A rope is the contents of a file of a [Memory], as pieces that never change. So
// copies of a file, and files with the same bytes, need not take memory twice.
type rope struct {
	pieces []piece // in order, with zeros between them
	size   int
}

type piece struct {
	at   int
	data []byte
}

func (p piece) end() int { return p.at + len(p.data) }

// within cuts off what lies outside from and to.
func (p piece) within(from, to int) piece {
	from = min(max(from, p.at), p.end())
	to = max(min(to, p.end()), from)
	return piece{from, p.data[from-p.at : to-p.at]}
}

func (r rope) clone() rope { return rope{slices.Clone(r.pieces), r.size} }

// overlapping returns the indexes between which the pieces have bytes from from to to.
func (r *rope) overlapping(from, to int) (first, last int) {
	first = sort.Search(len(r.pieces), func(i int) bool { return r.pieces[i].end() > from })
	for last = first; last < len(r.pieces) && r.pieces[last].at < to; {
		last++
	}
	return first, last
}

// replace puts pieces in the place of all from from to to. It leaves the size alone.
func (r *rope) replace(from, to int, pieces ...piece) {
	first, last := r.overlapping(from, to)
	var before, after piece
	if first < last {
		before, after = r.pieces[first].within(0, from), r.pieces[last-1].within(to, r.pieces[last-1].end())
	}
	if len(before.data) > 0 {
		r.pieces[first] = before
		first++
	}
	r.pieces = slices.Replace(r.pieces, first, max(first, last), pieces...)
	if len(after.data) > 0 {
		r.pieces = slices.Insert(r.pieces, first+len(pieces), after)
	}
}

// copyFrom makes r equal to other from from to to, as far as r goes.
func (r *rope) copyFrom(other *rope, from, to int) {
	if to = min(to, r.size); from >= to {
		return
	}
	first, last := other.overlapping(from, to)
	pieces := slices.Clone(other.pieces[first:last])
	for i, p := range pieces {
		pieces[i] = p.within(from, to)
	}
	r.replace(from, to, pieces...)
}

func (r *rope) resize(size int) {
	if size < r.size {
		r.replace(size, r.size)
	}
	r.size = size
}

// read fills as much of buffer as the file has from at on, and returns how much that is.
func (r *rope) read(buffer []byte, at int) int {
	end := max(at, min(at+len(buffer), r.size))
	first, last := r.overlapping(at, end)
	done := at
	for _, p := range r.pieces[first:last] {
		p = p.within(at, end)
		clear(buffer[done-at : p.at-at])
		done = p.at + copy(buffer[p.at-at:], p.data)
	}
	clear(buffer[done-at : end-at])
	return end - at
}
