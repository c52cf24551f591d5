package authority

import (
	"testing"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/wire"
)

// F2550: a follower has missed the second of three changes. An older feed's backlog may have it, and is read later.
func TestAChangeAfterAGapIsNotInherited(t *testing.T) {
	feed := wire.Ballot{Generation: 1, Count: 1}
	var backlog intake.Backlog
	wantInherited := func(fed uint64, want int) {
		t.Helper()
		piece := &wire.Taken{Feed: feed, First: fed, Last: fed, Changes: wire.Changes{{Fingerprint: wire.Fingerprint{ID: [16]byte{byte(fed)}}, Seq: fed}}}
		backlog.Receive(piece, func([16]byte) bool { return false })
		d := desk{inheritance: inheritance{feed: feed}}
		if got := len(d.heirloomsOf(backlog.Whole())); got != want {
			t.Errorf("after change %d, a leader inherits %d", fed, got)
		}
	}
	wantInherited(1, 1)
	wantInherited(3, 1)
	wantInherited(2, 3)
}
