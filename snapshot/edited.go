package snapshot

// EditedNames calls visit with the encoded name and the operation of each edit in a list of changes. It
// allocates nothing, and stops at the first edit that is malformed.
func EditedNames(changes []byte, visit func(name []byte, op Op)) error {
	return scanChanges(changes, func([16]byte) {}, func(e rawEdit, _, _ int) { visit(e.name, e.op) })
}
