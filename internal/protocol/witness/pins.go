package witness

import (
	"bytes"
	"slices"

	"halden.example/halden/internal/store/ledger"
)

// A signer has the changes on disk before its piece leaves (rule 5). It has normally just written them, in the draft.
// So the vote does not write them again, but pins that draft. A pinned draft stays on disk, whatever is lodged
// afterwards, until the synced ledger has a statement of that number with its payload.

// pin has v leave its changes in a draft, if one on disk has them. Notices stay in the vote, since they must last as long as the record does.
func (s *draftStore) pin(v *vote) {
	d := draftOf(v, s.kept)
	if d == nil || !s.appendable || len(v.requests()) > 0 {
		return
	}
	v.inDraft = true
	if !slices.Contains(s.pinned, d) {
		s.pinned = append(s.pinned, d)
	}
}

// draftOf returns one of the drafts that has v's statement and changes, or nil.
func draftOf(v *vote, drafts []*draft) *draft {
	for _, d := range drafts {
		if len(d.Changes) > 0 && d.hasChanges() && bytes.Equal(d.Statement, v.Statement) {
			return d
		}
	}
	return nil
}

// restoreChanges gives the votes that were read at the start their changes, and unpins all other drafts.
func (s *draftStore) restoreChanges(votes []*vote) {
	read := s.pinned
	s.pinned = nil
	for _, v := range votes {
		if d := draftOf(v, read); d != nil && len(v.Changes) == 0 {
			v.Changes = d.Changes
			v.inDraft = true
			s.pinned = append(s.pinned, d)
		}
	}
}

// unpinPublished is for a ledger that has just been synced. A jump may have left out the statement, and the pin then stays.
func (s *draftStore) unpinPublished() {
	head, hasHoles := s.ledger.Head().Number, s.ledger.Holes(ledger.Statements) > 0
	s.pinned = slices.DeleteFunc(s.pinned, func(d *draft) bool {
		number := d.statement.Number
		return number <= head && !(hasHoles && s.ledger.Lacks(ledger.Statements, number))
	})
}

// pinnedBesides returns the pinned drafts that are not among those.
func (s *draftStore) pinnedBesides(drafts []*draft) []*draft {
	return slices.DeleteFunc(slices.Clone(s.pinned), func(d *draft) bool { return slices.Contains(drafts, d) })
}
