package witness

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// A witness signs statements, loses power before its ledger is synced, and comes back so late that
// it jumps. The statements are in its record, and nowhere else on its disk. They must get into
// the ledger before settle drops their votes.
func TestBugAJumpDropsWhatTheWitnessSigned(t *testing.T) {
	for name, far := range map[string]int{"control, which replays": 512, "jumps": 20} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			w, others := n.nodes[0], n.nodes[1:]
			w.config.Far = far
			signed := n.advance(n.genesis, 5, n.nodes...)
			if len(w.released) != 5 {
				t.Fatalf("it has signed %v", w.released)
			}
			n.Kill(w.name)
			head := n.advance(signed, 40, others...)

			// Its peers are gone as soon as it has their head.
			n.lose = func(from, to core.Peer, _ wire.Message) bool {
				return (from == w.name || to == w.name) && w.Ledger().Head().Number == head.Number
			}
			w.disk = w.disk.Clone()
			w.disk.Crash(nil)
			n.start(w)
			if !n.RunUntil(10*time.Second, func() bool { return w.Ledger().Head().Number == head.Number }) {
				t.Fatalf("it has not caught up: %+v", w.Status())
			}
			w.settleAt = 0
			n.Run(time.Minute)

			n.restart(w, w.disk)
			for number := uint64(1); number <= signed.Number; number++ {
				if _, err := w.Ledger().Payload(number); err != nil {
					t.Fatalf("it signed statement %d, has %d votes left and %d holes, and its ledger says: %v",
						number, len(w.record.votes), w.Ledger().Holes(ledger.Statements), err)
				}
			}
		})
	}
}

// As above, but no peer gives it old statements, so it cannot tell whether its own were published.
func TestVotesInAHoleStayUntilTheyAreFiled(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, others := n.nodes[0], n.nodes[1:]
	w.config.Far = 20
	signed := n.advance(n.genesis, 5, n.nodes...)
	n.Kill(w.name)
	head := n.advance(signed, 40, others...)
	n.lose = func(_, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Entries, *wire.Certificates:
			return to == w.name
		}
		return false
	}
	w.disk = w.disk.Clone()
	w.disk.Crash(nil)
	n.start(w)
	settle := func() {
		w.settleAt = 0
		n.Run(time.Minute)
	}
	settle()
	if n.restart(w, w.disk); w.record.Settled != head.Number || len(w.record.votes) != 5 {
		t.Fatalf("it has settled up to %d, and has %d votes left", w.record.Settled, len(w.record.votes))
	}

	// Their certificates are all that it needs.
	n.lose = func(_, to core.Peer, m wire.Message) bool {
		_, entries := m.(*wire.Entries)
		return entries && to == w.name
	}
	n.Run(time.Minute)
	n.advance(head, 1, n.nodes...)
	settle()
	if _, err := w.Ledger().Payload(signed.Number); err != nil || len(w.record.votes) > 0 {
		t.Errorf("it has %d votes left, and its ledger says: %v", len(w.record.votes), err)
	}
}

// The mirror has brought the votes back without their changes.
func TestAVoteWithoutItsChangesIsNotFiled(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	w.config.Far = 20
	signed := n.advance(n.genesis, 1, n.nodes...)
	w.record.votes[0].Changes = nil
	n.check(w.record.save())
	n.Kill(w.name)
	n.advance(signed, 40, n.nodes[1:]...)
	n.lose = func(_, to core.Peer, m wire.Message) bool {
		_, entries := m.(*wire.Entries)
		return entries && to == w.name
	}
	n.restart(w, w.disk)
	n.Run(10 * time.Second)
	n.send(n.certificate(signed), w)
	if len(w.fileVotes()) != 1 || !w.certificates.Holds(signed.Checkpoint) || !w.ledger.Lacks(ledger.Statements, 1) {
		t.Error("it has filed a statement whose changes it lacks, or never got the certificate")
	}
}
