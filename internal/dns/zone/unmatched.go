package zone

import (
	"strings"

	"halden.example/halden/snapshot"
)

// maxUnmatched bounds what [Unmatched] lists, so that a receipt stays small.
const maxUnmatched = 10

// Unmatched returns the first few removals among edits that find nothing to remove in a zone, as text.
// Each may be a typing error. To clear a name or a type that has no records is not one, if the change
// does something else to that name: "remove a. NS" and "remove a. DS" take down any delegation.
func Unmatched(before *snapshot.Snapshot, edits []snapshot.Edit) (lines []string) {
	type selection struct {
		rrset
		data string // "" for all the records
	}
	var misses []snapshot.Edit
	exists, read, altered := map[selection]bool{}, map[snapshot.Name]bool{}, map[snapshot.Name]bool{}
	note := func(name snapshot.Name, records []snapshot.Record) {
		for _, r := range records {
			set := rrset{name, r.Type, r.Covers()}
			for _, s := range [...]selection{{rrset{name, 0, 0}, ""}, {rrset{name, r.Type, 0}, ""}, {set, ""}, {set, string(r.Data)}} {
				exists[s] = true
			}
		}
	}
	for _, e := range edits {
		if e.Op == snapshot.Remove && !read[e.Name] {
			read[e.Name] = true
			note(e.Name, before.Lookup(e.Name))
		}
	}
	for _, e := range edits {
		switch {
		case !read[e.Name] || e.Op == snapshot.Advance:
		case e.Op != snapshot.Remove:
			altered[e.Name] = true
			note(e.Name, e.Records)
		case len(e.Records) == 0 && !exists[selection{rrset{e.Name, e.Type, e.Covers}, ""}]:
			misses = append(misses, e)
		default:
			altered[e.Name] = true
			for _, r := range e.Records {
				if !exists[selection{rrset{e.Name, r.Type, r.Covers()}, string(r.Data)}] {
					misses = append(misses, snapshot.Edit{Op: e.Op, Name: e.Name, Type: r.Type, Records: []snapshot.Record{r}})
				}
			}
		}
	}
	for _, e := range misses {
		if len(lines) < maxUnmatched && (len(e.Records) > 0 || !altered[e.Name]) {
			line := FormatEdit(e)[0]
			lines = append(lines, line[:min(len(line), 1024)])
		}
	}
	return lines
}

// UnmatchedWarning returns what to say of the result of [Unmatched], or "" if that is empty.
func UnmatchedWarning(lines []string) string {
	if len(lines) == 0 {
		return ""
	}
	return "the zone had nothing to remove for '" + strings.Join(lines, "', '") + "': check the spelling"
}
