package oldfolder

import (
	"encoding/binary"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

// fields encodes numbers, strings with their lengths, and bytes as they are.
func fields(all ...any) (data []byte) {
	for _, field := range all {
		switch v := field.(type) {
		case int:
			data = binary.AppendUvarint(data, uint64(v))
		case string:
			data = append(binary.AppendUvarint(data, uint64(len(v))), v...)
		case cosign.Hash:
			data = append(data, v[:]...)
		case []byte:
			data = append(data, v...)
		}
	}
	return data
}

// imported reads a log of version 5 that has a state, or none, and then some entries.
func imported(state []byte, entries ...[]byte) *Folder {
	if state != nil {
		state = disk.Seal(stateFormat, state)
	}
	record := fields(1, 0, 0, 1, len(entries))
	for _, e := range entries {
		record = append(record, fields(1, 0, string(e))...)
	}
	return testnet.Must(parse([][]byte{disk.Seal(logFormat, fields(0, 0, 0, 0, 0, string(state))), record}, time.Now(), 600))
}

// The log was compacted while a handover was pending. Its publication then counted as a revision, on which the next order rests.
func TestOrdersAfterAHandoverThatWasPendingAtACompaction(t *testing.T) {
	g := ledgertest.New(testnet.New(4, 3))
	g.Handover()
	g.Grow(1)
	handover := g.Tips[1]
	open := fields(1, string(handover.Bytes), 0, 0, 0, 0, "")
	proposal := fields(1, 6, handover.Statement.Roster, handover.Roster.ID(), handover.Statement.Batch.Size, handover.Statement.Batch.Root)
	f := imported(fields(0, 0, 0, open, 0, 7, 0, proposal, 0, 0, 0, 0, 0, 0),
		fields(issueEntry, 2, 0, string(g.Tips[2].Bytes), 0, 0, 0, 1),
		fields(tokenEntry, 8, "fresh", cosign.Hash{1}, 0))
	if f.Orders.Token("fresh") == nil || f.Orders.Proposal != nil {
		t.Errorf("the orders are %+v", f.Orders)
	}
}

// A late copy of a published change is in the log, and got no place. So place 3 is that of the third change, and the second still waits.
func TestARepeatOfAPublishedChangeShiftsNoOther(t *testing.T) {
	change := func(id byte) []byte { return fields(changeEntry, cosign.Hash{id}, "data", "", 0, 0, 0) }
	issue := func(number int, inline []byte, released int) []byte {
		return fields(issueEntry, number, 0, "statement", 0, inline, 0, released)
	}
	f := imported(nil, change(1), issue(1, fields(1, 1, 0), 0), issue(2, fields(0), 1),
		change(1), change(2), change(3), issue(3, fields(1, 3, 0), 2), issue(4, fields(0), 3))
	if len(f.Changes) != 1 || f.Changes[0].ID[0] != 2 {
		t.Errorf("these wait: %+v", f.Changes)
	}
}
