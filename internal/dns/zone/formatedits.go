package zone

import "halden.example/halden/snapshot"

// FormatEdits returns lines in [EditSyntax] that together have the effect of the edits, in their order.
// All replace lines of one RRset count as one edit, so a second replacement is spelt remove, then add.
func FormatEdits(edits []snapshot.Edit) (lines []string) {
	replaced := map[rrset]bool{}
	for _, e := range edits {
		if set := (rrset{e.Name, e.Type, e.Covers}); e.Op == snapshot.Replace && replaced[set] {
			lines = append(lines, FormatEdit(snapshot.Edit{Op: snapshot.Remove, Name: e.Name, Type: e.Type, Covers: e.Covers})...)
			if e.Op = snapshot.Add; len(e.Records) == 0 {
				continue
			}
		} else if e.Op == snapshot.Replace {
			replaced[set] = true
		}
		lines = append(lines, FormatEdit(e)...)
	}
	return lines
}
