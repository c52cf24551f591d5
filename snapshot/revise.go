package snapshot

import (
	"maps"
	"slices"
)

// An edit copies all of its name's records. That is quickest for the few small
// records of most names, but many edits of a large name would cost the product of the
// two. So after copiedEdits, a name of over copiedSize bytes is edited in an index.
const (
	copiedEdits = 4
	copiedSize  = 1 << 10
)

// A reviser makes the edits of one name after another, in time that follows the size
// of the name's records plus that of its edits.
type reviser struct {
	records []byte // encoded; out of date while there is an index
	index   *index
	edits   int       // made to this name so far
	buffers [2][]byte // records is never in the first

	overflowed bool // some edit had no effect, because of [MaxRecords]
}

func (v *reviser) begin(records []byte) { v.records, v.index, v.edits = records, nil, 0 }

// edit makes some checked edits, whose name has that length.
func (v *reviser) edit(edits []byte, name int) {
	for ; len(edits) > 0; v.edits++ {
		var e rawEdit
		edits = e.cut(edits, name)
		if v.index == nil && v.edits >= copiedEdits && len(v.records) > copiedSize {
			v.index = new(index)
			v.index.apply(&rawEdit{op: Add, records: v.records})
		}
		if v.index != nil {
			v.overflowed = !v.index.apply(&e) || v.overflowed
		} else if v.buffers[0] = e.apply(v.buffers[0][:0], v.records); len(v.buffers[0]) > MaxRecords {
			v.overflowed = true
		} else {
			v.records, v.buffers[0], v.buffers[1] = v.buffers[0], v.buffers[1], v.buffers[0]
		}
	}
}

// end returns the name's records, which are valid until the next edit.
func (v *reviser) end() []byte {
	if v.index == nil {
		return v.records
	}
	records := v.buffers[0][:0]
	for _, r := range sorted(v.index.appendRecords(nil)) {
		records = appendRecord(records, r)
	}
	return records
}

// An index holds records by type, then by the type that they cover, then by data. So
// whatever an edit selects is one subtree.
type index struct {
	size     int               // of all the records below, encoded
	children map[uint16]*index // on the first two levels
	records  map[string][]byte // on the third: each encoded record, by its data
}

// path returns the index itself, and its subtrees that hold a type and a covered type.
func (x *index) path(rrtype, covers uint16) [3]*index {
	child := func(parent *index, key uint16) *index {
		if parent.children == nil {
			parent.children = map[uint16]*index{}
		}
		if parent.children[key] == nil {
			parent.children[key] = new(index)
		}
		return parent.children[key]
	}
	ofType := child(x, rrtype)
	return [3]*index{x, ofType, child(ofType, covers)}
}

// put makes encoded the record that is the same as r, or removes that if encoded is nil.
func (x *index) put(r Record, encoded []byte) {
	path := x.path(r.Type, r.Covers())
	set := path[2]
	growth := len(encoded) - len(set.records[string(r.Data)])
	for _, level := range path {
		level.size += growth
	}
	if encoded == nil {
		delete(set.records, string(r.Data))
		return
	}
	if set.records == nil {
		set.records = map[string][]byte{}
	}
	set.records[string(r.Data)] = encoded
}

// apply makes an edit, unless that would take the records over [MaxRecords].
func (x *index) apply(e *rawEdit) bool {
	if e.op == Advance {
		if soas := x.path(typeSOA, 0)[2].records; len(soas) == 1 {
			encoded := slices.Concat(slices.Collect(maps.Values(soas))...) // a copy of the one
			r, _ := nextRecord(encoded)
			x.put(r, nil)
			advance(r.Data)
			x.put(r, encoded)
		}
		return true
	}
	path, depth := x.path(e.rrtype, e.covers), int(min(e.rrtype, 1)+min(e.covers, 1))
	clears, going := e.op == Replace || len(e.records) == 0, 0
	if clears {
		going = path[depth].size
	}
	for records := e.records; len(records) > 0 && e.op == Add; {
		r, size := nextRecord(records)
		going, records = going+len(x.path(r.Type, r.Covers())[2].records[string(r.Data)]), records[size:]
	}
	if e.op != Remove && x.size-going+len(e.records) > MaxRecords {
		return false
	}
	if clears {
		for _, level := range path[:depth] {
			level.size -= going
		}
		*path[depth] = index{}
	}
	for records := e.records; len(records) > 0; {
		r, size := nextRecord(records)
		if e.op == Remove {
			x.put(r, nil)
		} else {
			x.put(r, records[:size])
		}
		records = records[size:]
	}
	return true
}

// appendRecords appends all the records, in no order.
func (x *index) appendRecords(dst []Record) []Record {
	for _, child := range x.children {
		dst = child.appendRecords(dst)
	}
	for _, encoded := range x.records {
		r, _ := nextRecord(encoded)
		dst = append(dst, r)
	}
	return dst
}
