package snapshot

// EditsOf returns the edits in a list of changes whose encoded names are wanted. They share memory with the list.
func EditsOf(changes []byte, wanted func(name []byte) bool) (edits []Edit, err error) {
	err = scanChanges(changes, func([16]byte) {}, func(e rawEdit, _, _ int) {
		if wanted(e.name) {
			edits = append(edits, e.decode())
		}
	})
	return edits, err
}
