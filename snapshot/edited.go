package snapshot

import (
	"math"
	"slices"
)

// EditedNames calls visit with the encoded name and the operation of each edit in a list of changes. It
// allocates nothing, and stops at the first edit that is malformed.
func EditedNames(changes []byte, visit func(name []byte, op Op)) error {
	return EditedTypes(changes, func(name []byte, op Op, _ uint16) { visit(name, op) })
}

// EditedTypes is [EditedNames] with the type that each edit selects.
func EditedTypes(changes []byte, visit func(name []byte, op Op, rrtype uint16)) error {
	return scanChanges(changes, func([16]byte) {}, func(e rawEdit, _, _ int) { visit(e.name, e.op, e.rrtype) })
}

// Adds reports whether a list of changes adds a record of one of the types.
func Adds(changes []byte, types ...uint16) bool {
	return AddsFunc(changes, func(r Record) bool { return slices.Contains(types, r.Type) })
}

// AddsFunc reports whether a list of changes adds a record that is wanted.
func AddsFunc(changes []byte, wanted func(Record) bool) (found bool) {
	for c := (cursor{data: changes}); c.more() && !found; {
		c.take(len(Change{}.ID))
		for n := c.number(math.MaxUint32); n > 0 && c.err == nil && !found; n-- {
			e := c.edit()
			for records := e.records; len(records) > 0 && e.op != Remove && c.err == nil; { // what is malformed adds nothing
				r, size := nextRecord(records)
				found, records = found || wanted(r), records[size:]
			}
		}
	}
	return found
}

// AddsUntyped reports whether a list of changes has an add that selects no type.
func AddsUntyped(changes []byte) (found bool) {
	isUntyped := func(e rawEdit, _, _ int) { found = found || e.op == Add && e.rrtype == 0 }
	skimChanges(changes, isUntyped)
	if found {
		found = false
		scanChanges(changes, func([16]byte) {}, isUntyped) // what is malformed adds nothing
	}
	return found
}

// FindChange returns the edits of the change with that ID in a list of changes. They share memory with the list.
func FindChange(changes []byte, id [16]byte) (edits []Edit, found bool) {
	var within bool
	err := scanChanges(changes, func(next [16]byte) { within, found = next == id, found || next == id }, func(e rawEdit, _, _ int) {
		if within {
			edits = append(edits, e.decode())
		}
	})
	return edits, found && err == nil
}

// EditsAt returns the edits of those names in a list of changes. They share memory with the list.
func EditsAt(changes []byte, names map[Name]bool) (edits []Edit) {
	scanChanges(changes, func([16]byte) {}, func(e rawEdit, _, _ int) { // what is malformed edits nothing
		if names[Name(e.name)] {
			edits = append(edits, e.decode())
		}
	})
	return edits
}
