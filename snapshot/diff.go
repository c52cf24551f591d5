package snapshot

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
)

// A Difference is a name whose records differ between two snapshots.
type Difference struct {
	Name     Name
	Old, New []Record
}

// Differences yields the names whose records differ, in the order of their
// hashes. It skips the subtrees that are the same in both snapshots.
func Differences(old, next *Snapshot) iter.Seq[Difference] {
	return func(yield func(Difference) bool) { differences(old.root, next.root, yield) }
}

func differences(a, b *node, yield func(Difference) bool) bool {
	if a.sum() == b.sum() {
		return true
	}
	if a, b = a.open(), b.open(); a.isBranch() && b.isBranch() {
		return differences(a.child[0], b.child[0], yield) && differences(a.child[1], b.child[1], yield)
	}
	// One side is at most a run. The other may be a whole zone, and is read a run at a time.
	swapped := a.isBranch()
	if swapped {
		a, b = b, a
	}
	differ := func(few, many []byte) bool {
		if bytes.Equal(few, many) {
			return true
		} else if swapped {
			return yield(differenceOf(many, few))
		}
		return yield(differenceOf(few, many))
	}
	few, many := a.entries(), []entry(nil)
	going := b.runs(func(r *run) bool {
		many = r.appendEntries(many[:0])
		for _, e := range many {
			var same []byte
			for ; len(few) > 0 && few[0].compare(e) <= 0; few = few[1:] {
				if few[0].has(e.name()) {
					same = few[0].data
				} else if !differ(few[0].data, nil) {
					return false
				}
			}
			if !differ(same, e.data) {
				return false
			}
		}
		return true
	})
	for ; going && len(few) > 0; few = few[1:] {
		going = differ(few[0].data, nil)
	}
	return going
}

// differenceOf takes two entries of one name, either of which may be nil.
func differenceOf(old, next []byte) Difference {
	var name []byte
	if old != nil {
		name, old, _ = nextEntry(old)
	}
	if next != nil {
		name, next, _ = nextEntry(next)
	}
	return Difference{Name(name), decodeRecords(old), decodeRecords(next)}
}

func (n *node) entries() (entries []entry) {
	n.runs(func(r *run) bool {
		entries = r.appendEntries(entries)
		return true
	})
	return entries
}

// Removed returns the old records that are gone or have another TTL.
func (d Difference) Removed() []Record { return without(d.Old, d.New) }

// Added returns the new records that were not there with the same TTL.
func (d Difference) Added() []Record { return without(d.New, d.Old) }

func without(records, others []Record) []Record {
	return slices.DeleteFunc(slices.Clone(records), func(r Record) bool {
		i, found := slices.BinarySearchFunc(others, r, compareRecords)
		return found && others[i].TTL == r.TTL
	})
}

// Edits returns edits that make the new records of the old. They replace or
// remove whole RRsets, and only those that differ, unless one edit for the whole name is shorter.
func (d Difference) Edits() []Edit {
	if len(d.New) == 0 {
		return []Edit{{Op: Remove, Name: d.Name}}
	}
	// One edit is shorter if nothing stays, and safer if the name could pass its
	// limit half-way.
	whole := []Edit{{Op: Replace, Name: d.Name, Records: d.New}}
	if len(d.Old) == 0 || mostBytes(d.Old)+mostBytes(d.New) > MaxRecords {
		return whole
	}
	changed := slices.Concat(d.Removed(), d.Added())
	if len(changed) == len(d.Old)+len(d.New) {
		return whole
	}
	var edits []Edit
	seen := map[selection]bool{}
	for _, r := range changed {
		set := selection{r.Type, r.Covers()}
		if seen[set] {
			continue
		}
		seen[set] = true
		e := Edit{Op: Replace, Name: d.Name, Type: set.rrtype, Covers: set.covers}
		if e.Records = slices.DeleteFunc(slices.Clone(d.New), func(r Record) bool { return !set.has(r) }); len(e.Records) == 0 {
			e.Op, e.Records = Remove, nil
		}
		edits = append(edits, e)
	}
	// An edit of the SOA record says which serial a version takes, so the apex keeps its own.
	if !slices.ContainsFunc(d.New, func(r Record) bool { return r.Type == typeSOA }) && sizeOf(whole) < sizeOf(edits) {
		return whole
	}
	return edits
}

// mostBytes bounds the encoded size of records.
func mostBytes(records []Record) (size int) {
	for _, r := range records {
		size += len(r.Data) + 11 // the most that a record's numbers take
	}
	return size
}

// sizeOf returns the bytes that [AppendEdits] makes of edits whose records are all different.
func sizeOf(edits []Edit) (size int) {
	for _, e := range edits {
		records := encodedSize(e.Records)
		if size += 1 + len(e.Name) + numberSize(e.Type) + numberSize(records) + records; e.Type == typeRRSIG {
			size += numberSize(e.Covers)
		}
	}
	return size
}

// Diff returns edits that make next of old.
func Diff(old, next *Snapshot) []Edit {
	var lists [][]Edit
	count := 0
	for list := range Spread(old, next, editsOf) {
		lists, count = append(lists, list), count+len(list)
	}
	if count == 0 {
		return nil
	}
	edits := make([]Edit, 0, count) // not slices.Concat: see [AppendEdits]
	for _, list := range lists {
		edits = append(edits, list...)
	}
	return edits
}

func editsOf(differences iter.Seq[Difference]) (edits []Edit) {
	for d := range differences {
		edits = append(edits, d.Edits()...)
	}
	return edits
}

// AsChange returns the encoding of the change whose edits are Diff(Empty(), s).
func (s *Snapshot) AsChange(id [16]byte) []byte {
	change := make([]byte, 0, len(id)+binary.MaxVarintLen64+s.size+2*s.names)
	change = binary.AppendUvarint(append(change, id[:]...), uint64(s.names))
	for r := range s.runs {
		for entries := r.bytes(); len(entries) > 0; {
			name, records, rest := nextEntry(entries)
			const allTypes = 0
			change = append(append(append(change, byte(Replace)), name...), allTypes)
			change, entries = appendBytes(change, records), rest
		}
	}
	return change
}
