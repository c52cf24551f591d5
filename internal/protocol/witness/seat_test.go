package witness

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/seats"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/announce"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// lastRequest returns the last that w0 has sent.
func (n *network) lastRequest() wire.Notice {
	n.t.Helper()
	asks := received[*wire.AskSeat](n, n.nodes[0])
	if len(asks) == 0 {
		n.t.Fatal("w0 has not asked for its seat")
	}
	return asks[len(asks)-1].Notice
}

// carry publishes a statement with a request of w0's.
func (n *network) carry(head *ledger.Tip, notice wire.Notice, to ...*node) *ledger.Tip {
	tip := must(head.Next(nil, seats.Append(nil, []seats.Request{{Notice: notice}}, head.Number), nil))
	n.propose(tip, to...)
	n.send(n.certificate(tip), to...)
	return tip
}

// askElsewhere has w0 start from an empty folder, and see the log go on.
func (n *network) askElsewhere(head *ledger.Tip) *ledger.Tip {
	n.restart(n.nodes[0], new(disk.Memory))
	n.leftOut = 1
	return n.advance(head, 1, n.nodes...)
}

// seatElsewhere also gives it its seat, and returns the first head on which it may sign.
func (n *network) seatElsewhere(head *ledger.Tip) *ledger.Tip {
	head = n.askElsewhere(head)
	return n.advance(n.carry(head, n.lastRequest(), n.nodes...), cosign.Window-1, n.nodes...)
}

// countNotices counts those that witnesses send each other from now on.
func (n *network) countNotices() *int {
	count, path := new(0), n.Path
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if ask, ok := m.(*wire.AskPending); ok && ask.Notice.Number != 0 {
			*count++
		}
		return path(from, to, m)
	}
	return count
}

func TestANewRecordSignsAWindowAfterItsRequest(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, notices := n.nodes[0], n.countNotices()
	head := n.seatElsewhere(n.advance(n.genesis, 2, n.nodes...))
	if last := w.released[len(w.released)-1].Number; last != 2 {
		t.Fatalf("it has signed %d, which its first folder may have signed too", last)
	}
	n.restart(w, w.disk)
	n.wantPiece(w, n.propose(after(head, "a"), w))
	if *notices > 0 {
		t.Errorf("it has sent its peers %d notices", *notices)
	}
}

// As after a boot in which the data's disk was not mounted.
func TestANewRecordDoesNotAskWhileTheLogStandsStill(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.advance(n.genesis, 2, n.nodes...)
	n.restart(w, new(disk.Memory))
	n.Run(time.Minute)
	if len(received[*wire.AskSeat](n, w)) > 0 {
		t.Error("its request could unseat the folder that the log waits for")
	}
}

func TestARequestFromBeforeARestartGivesNoSeat(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	head := n.askElsewhere(n.advance(n.genesis, 2, n.nodes...))
	earlier := n.lastRequest()
	n.restart(w, w.disk)
	n.advance(n.carry(head, earlier, n.nodes...), cosign.Window, n.nodes...)
	n.wantObstacle(w, SittingOut)
}

// F2622. No peer shows a notice, and no certificate lists the key.
func TestAFirstFolderReadsThatItHasBeenReplaced(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, head := n.nodes[0], n.advance(n.genesis, 2, n.nodes...)
	n.hideNotices()
	home := w.disk.Clone()
	head = n.seatElsewhere(head)
	n.wantPiece(w, n.propose(after(head, "a"), w))
	n.lose = func(_, to core.Peer, m wire.Message) bool { // nor does any pass on what it has signed
		answer, ok := m.(*wire.Pending)
		return ok && to == w.name && len(answer.Signed) > 0
	}
	n.restart(w, home)
	n.wantRefusal(w, n.proposal(after(head, "b"), 0), SittingOut)
}

// The first folder does not read the request. The peers have it in a vote, or have settled that, and lose their power.
func TestSignersKeepTheNoticeInAStatement(t *testing.T) {
	t.Parallel()
	for _, settles := range []bool{false, true} {
		n := newNetwork(t, 4, 3)
		w, head := n.nodes[0], n.advance(n.genesis, 2, n.nodes...)
		home := w.disk.Clone()
		n.seatElsewhere(head)
		notice := n.lastRequest()
		n.Kill(w.name)
		for _, peer := range n.nodes[1:] {
			if settles {
				peer.settleAt = 0
				peer.settle() // begins to sync the ledger
				peer.settle()
			}
			if settled := len(peer.record.votes) == 0; settled != settles {
				t.Fatalf("%s has %d votes", peer.name, len(peer.record.votes))
			}
		}
		n.restartPeers()
		for _, peer := range n.nodes[1:] {
			if peer.notices.Of(w.name) != notice {
				t.Errorf("settled: %v; %s has lost the notice", settles, peer.name)
			}
		}
		n.lose = func(_, to core.Peer, m wire.Message) bool { // it gets no statement
			switch m.(type) {
			case *wire.Entries, *wire.Anchor:
				return to == w.name
			}
			return false
		}
		n.restart(w, home)
		if !w.record.SittingOut || w.head.Number > head.Number {
			t.Errorf("settled: %v; the first folder, at %d, sits out: %v", settles, w.head.Number, w.record.SittingOut)
		}
	}
}

func TestNoForgedOrReplayedRequestUnseatsAWitness(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	head := n.askElsewhere(n.advance(n.genesis, 2, n.nodes...))
	earlier := n.lastRequest()
	head = n.seatElsewhere(head)
	latest := n.lastRequest()
	forged := latest
	forged.Number++
	for _, notice := range []wire.Notice{earlier, forged, latest} {
		head = n.carry(head, notice, n.nodes...)
		n.wantObstacle(w, "")
		if n.nodes[1].notices.Of(w.name) != latest {
			t.Errorf("a peer lets go of the latest notice for %v", notice.Incarnation)
		}
	}
}

// The signers run cb358474, which keeps no request, and the leader enters one all the same.
func TestARecordWhoseSignersKeepNothingTellsItsPeersItself(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	head := n.askElsewhere(n.advance(n.genesis, 2, n.nodes...))
	notice := n.lastRequest()
	n.isolate(w)
	head = n.carry(head, notice, n.nodes...)
	for _, peer := range n.nodes[1:] {
		peer.record.voted[head.Number].Changes = nil
	}
	n.lose = nil
	head = n.advance(head, cosign.Window-1, n.nodes...)
	n.RunUntil(5*time.Second, func() bool { return w.obstacle() == "" })
	n.wantPiece(w, n.propose(after(head, "a"), w))
	if n.nodes[1].notices.Of(w.name) != notice && n.nodes[2].notices.Of(w.name) != notice {
		t.Error("it signs, and no threshold keeps its notice")
	}
}

// F2627. Otherwise its first folder could come back, hear of no notice, and answer a claim without the draft.
func TestARecordKeepsNothingUntilAThresholdKnowIt(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	head := n.askElsewhere(n.advance(n.genesis, 2, n.nodes...))
	nonce, notice := received[*wire.Forgot](n, w)[0].Nonce, n.lastRequest()
	if n.escrows(w, 1, 1, nonce) || n.lodges(w, after(head, "b"), 1) {
		t.Fatal("it keeps what its first folder could not know of")
	}
	head = n.carry(head, notice, n.nodes...)
	n.Run(time.Second)
	if !n.escrows(w, 1, 1, nonce) || !n.lodges(w, after(head, "b"), 1) {
		t.Error("it keeps nothing with its seat either")
	}
}

// After a boot the first folder leaves a mirror, and is stopped before it hears anyone. Then a backup of the second is restored.
func TestAMirrorMendsNoCopyOfALaterRecord(t *testing.T) {
	m := newMachine(t)
	m.shell("mv data first")
	m.shell("rm -r mirror")
	m.run()
	m.leftOut = 1
	head := m.advance(m.head, 1, m.nodes...)
	head = m.advance(m.carry(head, m.lastRequest(), m.nodes...), cosign.Window-1, m.nodes...)
	m.check(m.w.ledger.Sync())
	m.shell("cp -a data second")
	m.wantPiece(m.w, m.propose(after(head, "a"), m.w))
	m.stop()

	m.shell("rm -r data; mv first data")
	m.lose = func(from, to core.Peer, _ wire.Message) bool { return from == m.w.name || to == m.w.name }
	m.boot()
	m.stop()
	m.lose = nil
	m.shell("rm -r data; cp -a second data")
	m.run()
	m.wantRefusal(m.w, m.proposal(after(head, "b"), 0), SittingOut)
}

// manyPeers returns a network in which an heir leaves its notice to the log.
func manyPeers(t *testing.T) (*network, *node, *ledger.Tip) {
	prereq.Long(t)
	t.Parallel()
	n := newNetwork(t, announce.CalmCalls+2, 46)
	return n, n.nodes[0], n.advance(n.genesis, 1, n.nodes...)
}

// F2901.
func TestAnHeirAmongManyTellsItsPeersByTheLog(t *testing.T) {
	n, w, head := manyPeers(t)
	notices := n.countNotices()
	n.restart(w, n.imported(testnet.Must(Export(w.disk))))
	n.wantObstacle(w, Starting)
	n.leftOut = 1
	head = n.carry(head, n.lastRequest(), n.nodes...)
	n.wantPiece(w, n.propose(after(head, "a"), w))
	if *notices > 0 {
		t.Errorf("it has sent its peers %d notices", *notices)
	}
}

func TestAnHeirAmongManyTellsItsPeersItselfIfTheLogDoesNot(t *testing.T) {
	n, w, head := manyPeers(t)
	n.restart(w, n.imported(testnet.Must(Export(w.disk))))
	n.Run(announce.StoodStillAfter + time.Second)
	n.wantObstacle(w, "")

	head = n.advance(head, 1, n.nodes...)
	n.restart(w, n.imported(testnet.Must(Export(w.disk))))
	n.leftOut = 1
	n.advance(head, cosign.Window+4, n.nodes...) // by a leader that enters no request
	n.wantObstacle(w, "")
}

// The first import's request is certified after the second has heard its sample, and the second does not read it.
func TestAnHeirAsksItsSampleAgain(t *testing.T) {
	n, w, head := manyPeers(t)
	file := testnet.Must(Export(w.disk))
	n.restart(w, n.imported(file))
	first := n.lastRequest()
	n.restart(w, n.imported(file))
	second := n.lastRequest()
	for _, peer := range n.nodes[1:] {
		peer.notices.Filed()[w.name] = first
	}
	n.leftOut = 1
	n.carry(head, second, n.nodes...)
	n.Run(100 * time.Millisecond)
	if first == second || w.obstacle() != SittingOut {
		t.Errorf("the second import's obstacle is %q", w.obstacle())
	}
}
