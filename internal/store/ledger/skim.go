package ledger

import (
	"errors"
	"fmt"

	"halden.example/halden/cosign"
)

// MaxSkim bounds the bytes of the changes that are skimmed at once.
const MaxSkim = applyBytes

// WorthSkimming reports whether the zone is on disk. There a name costs pages to read, and statements that
// are applied together share those.
func (l *Ledger) WorthSkimming() bool { return l.keeper.Large(l.keeper.Adopt(l.Head().Snapshot)) }

// Skim returns the tips of certified entries that follow the head, and have no batch. Their changes are applied
// as one, so only the last tip has a snapshot, and only that is checked. They are for [Ledger.Publish] alone.
func (l *Ledger) Skim(entries []Entry) (tips []*Tip, err error) {
	head := l.Head()
	tip, lists := head, [][]byte(nil)
	for _, e := range entries {
		s, err := cosign.ParseStatement(e.Statement)
		if err == nil && s.Handover != nil {
			err = errors.New("a handover cannot be skimmed")
		} else if err == nil {
			err = tip.precedes(s, Batch{}, e.Payload)
		}
		if err != nil {
			return nil, fmt.Errorf("statement %d: %w", tip.Number+1, err)
		}
		tip = tip.child(s, e.Statement, Batch{}, e.Payload, nil, tip.Roster)
		tips, lists = append(tips, tip), append(lists, e.Payload)
	}
	if len(tips) == 0 {
		return nil, nil
	}
	snap, err := head.work.ApplyTogether(head.Snapshot, lists)
	if err == nil && snap.Root() != tip.Statement.Snapshot {
		err = ErrHiddenChange
	}
	if err != nil {
		return nil, fmt.Errorf("statements %d to %d: %w", head.Number+1, tip.Number, err)
	}
	tip.Snapshot = l.keeper.Adopt(snap)
	return tips, nil
}
