package ledger_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// A replica that understated what it has could be removed with the last copy of that.
func TestTheExtentTakesInAllThatIsHeld(t *testing.T) {
	g, l := long(), openLimited(t, new(disk.Memory), ledger.Limits{})
	want := func(lack ledger.Lack, emptyTo, wholeAfter uint64) {
		t.Helper()
		if a, b := l.Extent(lack); a != emptyTo || b != wholeAfter {
			t.Errorf("of kind %d it has none up to %d and all after %d, want %d and %d", lack, a, b, emptyTo, wholeAfter)
		}
	}
	for _, n := range []uint64{7, 29} {
		check(t, l.AddHandover(g.Tips[n-1].Frontier, ledger.Entry{Statement: g.Tips[n].Bytes, Payload: g.Tips[n].Payload()}, g.Certificates[n], g.Tips[n].Roster))
	}
	check(t, l.Jump(g.Tips[99].Frontier, g.Tips[100].Bytes, g.Tips[100].Snapshot, g.Certificates[100]))
	want(ledger.Statements, 0, 100)
	l.Scrub(time.Unix(1, 0))
	want(ledger.Statements, 99, 100)
	want(ledger.Certificates, 99, 99)

	check(t, l.Fill(g.Tips[49].Frontier, []ledger.Entry{{Statement: g.Tips[50].Bytes, Payload: g.Tips[50].Payload()}}))
	check(t, l.AddCertificate(g.Certificates[40]))
	for range 2 {
		want(ledger.Statements, 49, 100)
		want(ledger.Certificates, 39, 99)
		l.Scrub(time.Unix(1, 0))
	}
}
