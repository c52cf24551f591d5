package snapshot

import (
	"strings"
	"testing"
)

func TestASnapshotIsHeldAgainstItsLogsLimit(t *testing.T) {
	s := &Snapshot{tally: tally{size: 1 << 30}}
	for limit, want := range map[Limit]error{0: ErrTooLarge, 1<<30 - 1: ErrTooLarge, 1 << 30: nil, MaxLimit: nil} {
		if err := s.CheckWithin(limit); err != want {
			t.Errorf("within %d: got %v, want %v", limit, err, want)
		}
	}
}

// An edit for each RRset would repeat a long name, and no batch would hold the difference.
func TestADifferenceIsNeverMuchLongerThanItsResult(t *testing.T) {
	d := Difference{Name: Name(strings.Repeat("\x3f"+strings.Repeat("a", 63), 3) + "\x00"), Old: []Record{{Type: 999}}}
	for rrtype := range uint16(100) {
		d.New = append(d.New, Record{Type: 999 + rrtype})
	}
	edits := d.Edits()
	got, entry := AppendEdits(nil, edits), len(d.Name)+2+4*len(d.New)
	if len(got) > entry+2 || sizeOf(edits) != len(got) {
		t.Errorf("the edits take %d bytes, counted as %d, for an entry of %d", len(got), sizeOf(edits), entry)
	}
}
