package acceptor

import (
	"bytes"
	"slices"

	"halden.example/halden/internal/store/ledger"
)

// A signer has the changes on disk before its piece leaves (rule 5). It has normally just written them, in the draft.
// So the vote does not write them again, but pins that draft. A pinned draft stays on disk, whatever is lodged
// afterwards, until the synced ledger has a statement of that number with its payload.

// Pin reports whether a draft on disk has that statement with its changes, and now keeps them for a vote.
func (s *Drafts) Pin(statement []byte) bool {
	d := draftOf(statement, s.kept)
	if d == nil || !s.appendable {
		return false
	}
	if !slices.Contains(s.pinned, d) {
		s.pinned = append(s.pinned, d)
	}
	return true
}

// Repin is for the start, when all drafts are pinned. It keeps the pins of those statements only, and returns the changes of each, or nil.
func (s *Drafts) Repin(statements [][]byte) (changes [][]byte) {
	read := s.pinned
	s.pinned = nil
	changes = make([][]byte, len(statements))
	for i, statement := range statements {
		if d := draftOf(statement, read); d != nil {
			changes[i] = d.Changes
			s.pinned = append(s.pinned, d)
		}
	}
	return changes
}

// Pins counts the drafts that are pinned.
func (s *Drafts) Pins() int { return len(s.pinned) }

// draftOf returns one of the drafts that has that statement and its changes, or nil.
func draftOf(statement []byte, drafts []*draft) *draft {
	for _, d := range drafts {
		if len(d.Changes) > 0 && d.hasChanges() && bytes.Equal(d.Statement, statement) {
			return d
		}
	}
	return nil
}

// unpinPublished is for a ledger that has just been synced. A jump may have left out the statement, and the pin then stays.
func (s *Drafts) unpinPublished() {
	head, hasHoles := s.ledger.Head().Number, s.ledger.Holes(ledger.Statements) > 0
	s.pinned = slices.DeleteFunc(s.pinned, func(d *draft) bool {
		number := d.statement.Number
		return number <= head && !(hasHoles && s.ledger.Lacks(ledger.Statements, number))
	})
}

// pinnedBesides returns the pinned drafts that are not among those.
func (s *Drafts) pinnedBesides(drafts []*draft) []*draft {
	return slices.DeleteFunc(slices.Clone(s.pinned), func(d *draft) bool { return slices.Contains(drafts, d) })
}
