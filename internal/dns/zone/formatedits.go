package zone

import (
	"slices"

	"halden.example/halden/snapshot"
)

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

// ByName divides edits by their names, in the zone's order. Those of each name keep their order.
func ByName(edits []snapshot.Edit) (groups [][]snapshot.Edit) {
	slices.SortStableFunc(edits, func(a, b snapshot.Edit) int { return Compare(a.Name, b.Name) })
	for first, i := 0, 1; i <= len(edits); i++ {
		if i == len(edits) || edits[i].Name != edits[first].Name {
			groups, first = append(groups, edits[first:i:i]), i
		}
	}
	return groups
}
