package monitor

import (
	"bytes"
	"fmt"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/snapshot"
)

// A log is public or private, and only its apex says which. A registry that writes a zone of the other kind beside its
// own can show that to some readers, and in proofs. So that is an alarm, for the monitor of either kind of log.

// reportOtherKind reports a statement that edits a zone of the other kind. s is the snapshot after it.
func (m *Monitor) reportOtherKind(e *client.Entry, s *snapshot.Snapshot, made func() time.Time) {
	edits, _ := snapshot.EditsOf(e.Changes(), m.otherKindsNames(s)) // they have just been read
	for _, edit := range edits {
		if m.isOtherKind(edit.Records, s) {
			m.raiseOtherKind(edit.Name, e.Number, made())
			return
		}
	}
}

// findOtherKind does the same for the snapshot with which a whole monitor begins. A light one sees only edits.
func (m *Monitor) findOtherKind(s *snapshot.Snapshot, certified time.Time) {
	isSuspect := m.otherKindsNames(s)
	for name, records := range s.All() {
		if isSuspect([]byte(name)) && m.isOtherKind(records, s) {
			m.raiseOtherKind(name, m.at.Number, certified.UTC())
			return
		}
	}
}

// privateTop is the name at or below which all private logs lie.
var privateTop = []byte(private.LogApex("\x00"))

// otherKindsNames returns a test for the names that a zone of the other kind could have.
func (m *Monitor) otherKindsNames(s *snapshot.Snapshot) func(name []byte) bool {
	if m.Private == nil {
		return func(name []byte) bool { return bytes.HasSuffix(name, privateTop) }
	}
	logApex := m.logApex(s)
	_, isPrivate := private.ZoneOf(logApex)
	return func(name []byte) bool { return isPrivate && !snapshot.Name(name).Within(logApex) }
}

// isOtherKind judges the records of such a name. In a public log only a key counts, and only beside a name in the clear:
// otherwise the log is simply private, and the monitor will ask for --oracle.
func (m *Monitor) isOtherKind(records []snapshot.Record, s *snapshot.Snapshot) bool {
	if m.Private != nil {
		return true
	}
	if !has(records, private.TypeKey) {
		return false
	}
	for name := range s.Names() {
		if !bytes.HasSuffix([]byte(name), privateTop) {
			return true
		}
	}
	return false
}

func (m *Monitor) raiseOtherKind(name snapshot.Name, number uint64, made time.Time) {
	text := fmt.Sprintf("the private log has or edits %v in the clear, which no blinder writes. A reader that is told that the log is public would believe that", name)
	if m.Private == nil {
		text = fmt.Sprintf("the public log has a private log's key at %v. With that, a proof or a reader with --oracle can show other records for your names", name)
	}
	m.changes++
	m.Report(Event{Kind: Alarm, Number: number, Time: made, Text: text})
}
