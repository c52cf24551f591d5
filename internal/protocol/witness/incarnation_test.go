package witness

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/notices"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// hideNotices has all peers keep from a witness that starts what they were told of its key.
func (n *network) hideNotices() {
	path := n.Path
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if ask, ok := m.(*wire.AskPending); ok && ask.Notice.Number == 0 {
			m = &wire.AskPending{Nonce: ask.Nonce, Published: ask.Published, Uptime: ask.Uptime}
		}
		return path(from, to, m)
	}
}

// restartPeers cuts the power of all but w0, one after the other.
func (n *network) restartPeers() {
	for _, peer := range n.nodes[1:] {
		n.check(peer.ledger.Sync())
		n.restart(peer, peer.disk)
	}
}

func (n *network) imported(file []byte) *disk.Memory {
	folder := new(disk.Memory)
	n.check(Import(folder, file))
	return folder
}

// importTwice has w0 move, and sign what no peer sees once the log has gone on by that many statements. Then the file is imported again.
func (n *network) importTwice(statements int, between func()) {
	w := n.nodes[0]
	head := n.advance(n.genesis, 2, n.nodes...)
	file := testnet.Must(Export(w.disk))
	n.restart(w, n.imported(file))
	n.leftOut = 1
	head = n.advance(head, statements, n.nodes...)
	n.wantPiece(w, n.propose(after(head, "a"), w))
	between()
	n.restart(w, n.imported(file))
	n.wantRefusal(w, n.proposal(after(head, "b"), 0), SittingOut)
}

// F2471.
func TestASecondImportSitsOut(t *testing.T) {
	for statements := range 2 {
		n := newNetwork(t, 4, 3)
		n.importTwice(statements, func() {
			n.Kill(n.nodes[0].name)
			n.restartPeers()
		})
	}
}

func TestAPeerThatHasLostANoticeIsToldAgain(t *testing.T) {
	n := newNetwork(t, 4, 3)
	n.importTwice(0, func() {
		// It must not pass on what it has signed.
		n.lose = func(from, _ core.Peer, m wire.Message) bool {
			_, asks := m.(*wire.AskPending)
			return from == n.nodes[0].name && !asks
		}
		for _, peer := range n.nodes[1:] {
			n.check(peer.disk.Remove(notices.FileName))
			n.restore(peer, peer.disk)
		}
		n.lose = nil
	})
}

// F2626. Those who were told of the first import are away, or have lost their notices.
func TestAnImportSitsOutInALogThatHasGoneOn(t *testing.T) {
	n := newNetwork(t, 4, 3)
	n.importTwice(1, func() {
		for _, peer := range n.nodes[1:] {
			clear(peer.notices.Filed())
		}
	})
}

// F2626.
func TestNoticesOutlastAMoveAndARestoreWithinABoot(t *testing.T) {
	for _, moves := range []bool{true, false} {
		n, w := mirrored(t)
		w.mirror = nil
		backups := map[*node]*disk.Memory{}
		for _, peer := range n.nodes[1:] {
			backups[peer] = peer.disk.Clone()
		}
		n.importTwice(0, func() {
			n.Kill(w.name)
			for _, peer := range n.nodes[1:] {
				if moves {
					n.restart(peer, n.imported(testnet.Must(Export(peer.disk))))
				} else {
					n.restore(peer, backups[peer])
					n.check(peer.ledger.Sync())
					n.restart(peer, peer.disk)
				}
				n.Run(time.Second)
			}
		})
	}
}

// F2626. Too few peers are up for a threshold, and those have the first notice.
func TestASecondMoveInAnOutageCostsNoSitOut(t *testing.T) {
	n := newNetwork(t, 7, 6)
	w, head := n.nodes[0], n.advance(n.genesis, 2, n.nodes...)
	n.Kill(n.nodes[5].name)
	n.Kill(n.nodes[6].name)
	for range 2 {
		n.restart(w, n.imported(testnet.Must(Export(w.disk))))
		n.Run(3 * time.Second)
	}
	n.start(n.nodes[5])
	n.Run(3 * time.Second)
	n.wantPiece(w, n.propose(after(head, "a"), w))
}

// Nothing has shown the second import its rival when it moves on.
func TestAMoveDoesNotHideASecondImport(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, file := n.nodes[0], testnet.Must(Export(n.nodes[0].disk))
	n.restart(w, n.imported(file))
	n.isolate(w)
	n.restart(w, n.imported(file))
	n.lose = nil
	n.restart(w, n.imported(testnet.Must(Export(w.disk))))
	n.wantObstacle(w, SittingOut)
}

// F2627. Its key has run elsewhere, and may have promised or kept more there. All peers have the notice, but are slow to answer.
func TestAFirstFolderAnswersNoClaimBeforeItHearsItsNotice(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, head := n.nodes[0], n.advance(n.genesis, 2, n.nodes...)
	home := w.disk.Clone()
	n.sitOutElsewhere(head)
	n.isolate(w)
	n.restart(w, home)
	n.Run(time.Minute)
	if n.claim(w, 1) != nil || n.lodges(w, after(head, "a"), 1) || n.escrows(w, 1, 1, 0) || answer[*wire.Lodged](n, w, &wire.AskAdmits{Ballot: counted(1)}) != nil {
		t.Error("it answers from an old keeper")
	}
	n.lose = nil
	n.Run(5 * time.Second)
	if n.wantForgetful(w); len(received[*wire.Promise](n, w)) > 0 {
		t.Error("it answers the claim that has waited")
	}
}

// Likewise, but the first folder has never signed, and the ballot is the log's first.
func TestBugAnUnusedFolderAnswersTheFirstBallotBeforeItHearsItsNotice(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, home := n.nodes[0], n.nodes[0].disk.Clone()
	n.sitOutElsewhere(n.advance(n.genesis, 2, n.nodes...))
	n.isolate(w)
	if n.restart(w, home); n.claim(w, 1) != nil {
		t.Error("it answers from an old keeper")
	}
}

// F2626. The data's disk is not mounted at two boots. After the first, it is mounted and the witness restarted.
func TestAMirrorDoesNotLendOneIncarnationToTwoFolders(t *testing.T) {
	t.Parallel()
	n, w := mirrored(t)
	head := n.advance(n.genesis, 2, n.nodes...)
	home := w.disk
	head = n.sitOutElsewhere(head)
	n.check(w.ledger.Sync())
	stray := w.disk
	n.restore(w, home)
	head = n.advance(head, 10*cosign.Window, n.nodes...)
	n.wantPiece(w, n.propose(after(head, "a"), w))
	n.restart(w, stray)
	n.wantRefusal(w, n.proposal(after(head, "b"), 0), SittingOut)
}

func TestAnImportSignsAtOnceIfTheLogWaitsForIt(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, moved := n.nodes[0], new(disk.Memory)
	n.Kill(n.nodes[3].name)
	head := n.advance(n.genesis, 2, n.nodes[:3]...)
	between := new(disk.Memory) // where it never starts
	n.check(Import(between, testnet.Must(Export(w.disk))))
	n.check(Import(moved, testnet.Must(Export(between))))
	n.restart(w, moved)
	if n.wantPiece(w, n.propose(after(head, "a"), w)); w.acceptor.IsForgetful() {
		t.Error("it is forgetful")
	}
}

func TestAnImportWaitsUntilAThresholdHaveItsNoticeOnDisk(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, head := n.nodes[0], n.advance(n.genesis, 2, n.nodes...)
	for _, peer := range n.nodes[2:] {
		peer.disk.OnWrite(func(op disk.Op) disk.Fault {
			if strings.HasPrefix(op.Name, notices.FileName) {
				return disk.Lost
			}
			return disk.Works
		})
	}
	n.restart(w, n.imported(testnet.Must(Export(w.disk))))
	n.wantRefusal(w, n.proposal(after(head, "a"), 0), Starting)
	n.restart(w, w.disk)
	n.wantRefusal(w, n.proposal(after(head, "a"), 0), Starting)
	n.nodes[2].disk.OnWrite(nil)
	n.Run(time.Second)
	n.wantPiece(w, n.propose(after(head, "a"), w))
}

// sitOutElsewhere has w0's key sit out on an empty disk. No certificate lists it any more.
func (n *network) sitOutElsewhere(head *ledger.Tip) *ledger.Tip {
	n.restart(n.nodes[0], new(disk.Memory))
	n.Run(sitOutMargin + time.Second)
	n.leftOut = 1
	return n.advance(head, 10*cosign.Window, n.nodes...)
}

// runElsewhere has w0's key sit out on an empty disk, and then sign there. Its last signature no peer sees. Then it goes back to its first folder, which is intact.
func (n *network) runElsewhere(there func(head *ledger.Tip) *ledger.Tip, peersRestart bool) {
	w := n.nodes[0]
	head := n.advance(n.genesis, 2, n.nodes...)
	home := w.disk.Clone()
	head = n.advance(there(n.sitOutElsewhere(head)), 10*cosign.Window, n.nodes...)
	n.wantPiece(w, n.propose(after(head, "a"), w))
	if n.Kill(w.name); peersRestart {
		n.restartPeers()
	}
	w.disk = home
	n.start(w)
	n.RunUntil(time.Second, func() bool { return w.obstacle() == "" })
	n.wantRefusal(w, n.proposal(after(head, "b"), 0), SittingOut)
}

// F2470.
func TestPeersShowAWitnessThatItsKeyHasRunElsewhere(t *testing.T) {
	t.Parallel()
	for _, peersRestart := range []bool{false, true} {
		newNetwork(t, 4, 3).runElsewhere(func(head *ledger.Tip) *ledger.Tip { return head }, peersRestart)
	}
}

// Nobody shows a notice. One certificate lists the key.
func TestPeersShowAWitnessThatItsKeyHasSignedElsewhere(t *testing.T) {
	t.Parallel()
	for _, peersRestart := range []bool{false, true} {
		for _, handsOver := range []bool{false, true} {
			n := newNetwork(t, 4, 3)
			n.hideNotices()
			n.runElsewhere(func(head *ledger.Tip) *ledger.Tip {
				n.leftOut = 0
				head = n.advance(head, 1, n.nodes...)
				if n.leftOut = 1; handsOver {
					head = n.handOverToTheSame(n.advance(head, 10*cosign.Window, n.nodes...))
				}
				return head
			}, peersRestart)
		}
	}
}

func TestBugAKeyWhoseNoticeNoPeerShowsSignsTwice(t *testing.T) {
	if !knownbug.Open(t, "F2622", "w0 signs a second statement|w0 should refuse .* signed = true") {
		n := newNetwork(t, 4, 3)
		n.hideNotices()
		n.runElsewhere(func(head *ledger.Tip) *ledger.Tip { return head }, false)
	}
}

// Three of five. The first import tells two peers, and the second hears only the other two.
func TestBugASecondImportAmongOtherPeersSignsTwice(t *testing.T) {
	if knownbug.Open(t, "F2622", "w0 signs a second statement|w0 should refuse .* signed = true") {
		return
	}
	n := newNetwork(t, 5, 3)
	w, head := n.nodes[0], n.advance(n.genesis, 2, n.nodes...)
	n.Kill(n.nodes[3].name)
	n.Kill(n.nodes[4].name)
	file := testnet.Must(Export(w.disk))
	n.restart(w, n.imported(file))
	n.Run(5 * time.Second)
	n.propose(after(head, "a"), w)
	for _, node := range n.nodes[:3] {
		n.Kill(node.name)
	}
	n.start(n.nodes[3])
	n.start(n.nodes[4])
	n.restart(w, n.imported(file))
	n.Run(5 * time.Second)
	n.propose(after(head, "b"), w)
}

// F2622. The folder is set aside, and a copy runs in its place with the same mirror. After a boot the folder is put back.
func TestAFolderThatComesBackAfterItsCopyHasRunSitsOut(t *testing.T) {
	m := newMachine(t)
	m.shell("mv data aside; cp -a aside data")
	m.run()
	m.leftOut = 1
	head := m.advance(m.head, 2, m.nodes...)
	m.wantPiece(m.w, m.propose(after(head, "a"), m.w))
	m.stop()
	m.shell("rm -r data; mv aside data")
	m.boot()
	m.wantRefusal(m.w, m.proposal(after(head, "b"), 0), SittingOut)
}

func (n *network) handOverToTheSame(head *ledger.Tip) *ledger.Tip {
	next := &testnet.Network{Authority: n.keys.Authority, Keys: n.keys.Keys}
	next.Roster = testnet.Must(n.keys.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, next.Authority.Verifier(), 3, n.keys.Roster.Listings())))
	return n.handOver(head, next)
}

// The peers' notices are lost, as if the roster had only newcomers.
func TestANewRosterIsToldOfTheIncarnation(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 3)
	n.runElsewhere(func(head *ledger.Tip) *ledger.Tip {
		for _, peer := range n.nodes[1:] {
			clear(peer.notices.Filed())
			n.check(errors.Join(peer.disk.Remove(notices.FileName), peer.disk.Sync()))
		}
		return n.handOverToTheSame(head)
	}, true)
}

// As after a boot in which the data's disk was not mounted.
func TestAMistakenStartFromAnEmptyFolderCostsNoSitOut(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, head := n.nodes[0], n.advance(n.genesis, 2, n.nodes...)
	home := w.disk
	n.restart(w, new(disk.Memory))
	n.Run(time.Minute)
	n.restart(w, home)
	n.wantPiece(w, n.propose(after(head, "a"), w))
}

// F2472. With each start the witness has another mirror, and is told so only where the data folder cannot show it.
func TestAMirrorThatWasAwayForARunVouchesForNothing(t *testing.T) {
	for _, returns := range []bool{false, true} {
		n, w := mirrored(t)
		head := n.advance(n.genesis, 2, n.nodes...)
		backup, stale := w.disk.Clone(), w.mirror
		n.check(MirrorIsMissing(w.disk))
		w.mirror = new(disk.Memory)
		if n.restore(w, w.disk); returns {
			backup, stale, w.mirror = w.disk.Clone(), w.mirror, stale
			n.restore(w, w.disk)
		}
		n.wantPiece(w, n.propose(after(head, "a"), w))
		w.mirror = stale
		n.restore(w, backup)
		n.wantRefusal(w, n.proposal(after(head, "b"), 0), SittingOut)
	}
}

// F3014. The disk takes no new file until the witness has run for a while.
func TestAMirrorThatWasAwayFromAFullDiskVouchesForNothing(t *testing.T) {
	n, w := mirrored(t)
	head := n.advance(n.genesis, 2, n.nodes...)
	backup, stale := w.disk.Clone(), w.mirror
	w.disk.OnWrite(func(op disk.Op) disk.Fault {
		if op.Name == ownerName+".new" {
			return disk.Lost
		}
		return disk.Works
	})
	if err := MirrorIsMissing(w.disk); !errors.Is(err, ErrNotRenewed) {
		t.Fatalf("got %v", err)
	}
	w.mirror, w.config.MirrorWasMissing = new(disk.Memory), true
	n.start(w)
	n.Run(10 * time.Second)
	n.wantRefusal(w, n.proposal(after(head, "a"), 0), Starting)

	w.disk.OnWrite(nil)
	n.Run(10 * time.Second)
	n.wantPiece(w, n.propose(after(head, "a"), w))
	w.mirror, w.config.MirrorWasMissing = stale, false
	n.restore(w, backup)
	n.wantRefusal(w, n.proposal(after(head, "b"), 0), SittingOut)
}

func TestTheMirrorTellsABackupOfALaterIncarnation(t *testing.T) {
	n, w := mirrored(t)
	head := n.advance(n.genesis, 2, n.nodes...)
	backup := w.disk.Clone()
	n.check(MirrorIsMissing(w.disk))
	w.mirror = new(disk.Memory)
	n.restore(w, w.disk)
	n.restore(w, backup)
	n.wantPiece(w, n.propose(after(head, "a"), w))
}

func TestNoPeerCanForgeOrReplayANotice(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, liar, head := n.nodes[0], n.nodes[1], n.advance(n.genesis, 2, n.nodes...)
	n.restart(w, n.imported(testnet.Must(Export(w.disk))))
	earlier := liar.notices.Filed()[w.name]
	n.restart(w, n.imported(testnet.Must(Export(w.disk))))
	raised, ofAnother := earlier, wire.Notice{Incarnation: wire.Incarnation{Number: 9}}
	raised.Number = 9
	copy(ofAnother.Signature[:], ed25519.Sign(liar.config.TransportKey, ofAnother.Message(testnet.Origin, string(w.name))))
	for _, notice := range []wire.Notice{earlier, raised, ofAnother} {
		liar.env.Net.Send(&wire.Pending{Notice: notice}, w.name)
	}
	n.Run(time.Second)
	n.wantPiece(w, n.propose(after(head, "a"), w))
}
