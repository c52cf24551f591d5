package zone

import (
	"fmt"
	"iter"
	"strings"

	"halden.example/halden/snapshot"
)

// maxUnmatched bounds what [Unmatched] lists, so that a receipt stays small.
const maxUnmatched = 10

// Unmatched returns the first few removals among edits that find nothing to remove in a zone, as text.
// Each may be a typing error. To clear a name or a type that has no records is not one, if the change
// does something else to that name: "remove a. NS" and "remove a. DS" take down any delegation.
func Unmatched(before *snapshot.Snapshot, edits []snapshot.Edit) (lines []string) {
	exists := map[selection]bool{}      // for each that is removed
	altered := map[snapshot.Name]bool{} // for each name of those
	for _, e := range edits {
		for s := range removedBy(e) {
			exists[s], altered[e.Name] = false, false
		}
	}
	note := func(name snapshot.Name, records []snapshot.Record) {
		for _, r := range records {
			set := rrset{name, r.Type, r.Covers()}
			for _, s := range [...]selection{{rrset{name, 0, 0}, ""}, {rrset{name, r.Type, 0}, ""}, {set, ""}, {set, string(r.Data)}} {
				if _, removed := exists[s]; removed {
					exists[s] = true
				}
			}
		}
	}
	for name := range altered {
		note(name, before.Lookup(name))
	}
	var misses []selection
	for _, e := range edits {
		if _, removed := altered[e.Name]; removed && e.Op != snapshot.Remove && e.Op != snapshot.Advance {
			altered[e.Name] = true
			note(e.Name, e.Records)
		}
		for s := range removedBy(e) {
			if exists[s] {
				altered[e.Name] = true
			} else {
				misses = append(misses, s)
			}
		}
	}
	for _, s := range misses {
		if len(lines) < maxUnmatched && (s.data != "" || !altered[s.name]) {
			lines = append(lines, s.removal())
		}
	}
	return lines
}

// UnmatchedAfter is [Unmatched] for each of some encoded changes, by ID, as they follow a first one and one another.
// The first may be large: only its edits of the names that the others remove from are decoded.
func UnmatchedAfter(s *snapshot.Snapshot, first []byte, others [][]byte) map[[16]byte][]string {
	names := map[snapshot.Name]bool{}
	for _, data := range others {
		snapshot.EditedNames(data, func(name []byte, op snapshot.Op) {
			if op == snapshot.Remove {
				names[snapshot.Name(name)] = true
			}
		})
	}
	if len(names) == 0 {
		return nil
	}
	all := map[[16]byte][]string{}
	unapplied := map[snapshot.Name][]snapshot.Edit{} // s has all other edits of those names so far
	for i, data := range append([][]byte{first}, others...) {
		edits := snapshot.EditsAt(data, names)
		var due []snapshot.Edit
		for _, e := range edits {
			due = append(due, unapplied[e.Name]...)
			delete(unapplied, e.Name)
		}
		if len(due) > 0 {
			s, _ = s.Apply(snapshot.AppendChange(nil, snapshot.Change{Edits: due})) // they have just been decoded
		}
		if lines := Unmatched(s, edits); lines != nil && i > 0 {
			all[[16]byte(data)] = lines
		}
		for _, e := range edits {
			unapplied[e.Name] = append(unapplied[e.Name], e)
		}
	}
	return all
}

// A selection is what a removal is about. Each field but the name may be zero, for any.
type selection struct {
	rrset
	data string
}

func removedBy(e snapshot.Edit) iter.Seq[selection] {
	return func(yield func(selection) bool) {
		if e.Op != snapshot.Remove {
			return
		} else if len(e.Records) == 0 {
			yield(selection{rrset{e.Name, e.Type, e.Covers}, ""})
		}
		for _, r := range e.Records {
			if !yield(selection{rrset{e.Name, r.Type, r.Covers()}, string(r.Data)}) {
				return
			}
		}
	}
}

// removal returns the edit that removes s, or its first KiB.
func (s selection) removal() string {
	e := snapshot.Edit{Op: snapshot.Remove, Name: s.name, Type: s.rrtype, Covers: s.covers}
	if s.data != "" {
		e.Records = []snapshot.Record{{Type: s.rrtype, Data: []byte(s.data)}}
	}
	return fmt.Sprintf("%.1024s", FormatEdit(e)[0])
}

// UnmatchedWarning returns what to say of the result of [Unmatched], or "" if that is empty.
func UnmatchedWarning(lines []string) string {
	if len(lines) == 0 {
		return ""
	}
	return "the zone had nothing to remove for '" + strings.Join(lines, "', '") + "': check the spelling"
}
