package snapshot

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

// A sender chooses the runs, and one for each name would take a dozen times its bytes to hold.
func TestReadJoinsTinyRuns(t *testing.T) {
	var c Change
	for i := range 5000 {
		c.Edits = append(c.Edits, Edit{Op: Add, Name: must(ParseName(fmt.Sprint(i))), Records: []Record{{Type: 10, Data: []byte{0}}}})
	}
	s := must(Empty().Apply(AppendChange(nil, c)))
	var file bytes.Buffer
	must((&Snapshot{root: build(s.root.entries(), 0, 0)}).WriteTo(&file))
	size := file.Len()
	read := must(Read(&file))
	runs := slices.Collect(func(yield func(*run) bool) { read.root.runs(yield) })
	if read.Root() != s.Root() || read.Len() != s.Len() || size/len(runs) < editedRunSize/2 {
		t.Errorf("%d bytes are held in %d runs, with %d names", size, len(runs), read.Len())
	}
}
