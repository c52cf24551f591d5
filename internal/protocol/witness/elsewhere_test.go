package witness

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// F2002.
func TestFilesThatWereRestoredInPlaceBeforeTheUpgradeSitOut(t *testing.T) {
	t.Parallel()
	for _, restore := range []string{
		"cp -a backup/. data", "cp -r backup/. data", "cp -a backup/record.? data", "rsync -ac --inplace --delete backup/ data",
		"cp -a backup/. data; cp -al data links", // a link must not hide a restore
	} {
		t.Run(restore, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			m.shell(asVersion6("backup") + ";" + asVersion6("data") + ";" + restore)
			m.boot()
			m.wantRefusal(m.w, m.proposal(after(m.head, "b"), 0), SittingOut)
		})
	}
}

// restoreWithoutTimes leaves no trace but a late write. Meanwhile the log goes on by that many statements.
func restoreWithoutTimes(t *testing.T, statements int) {
	m := newMachine(t)
	m.leftOut = 1
	head := m.advance(m.head, statements, m.nodes[1:]...)
	m.Run(2 * cosign.Freshness)
	m.shell(asVersion6("backup") + ";" + asVersion6("data") + "; cp backup/record.? data")
	m.boot()
	m.wantRefusal(m.w, m.proposal(after(head, "b"), 0), SittingOut)
}

func TestARestoreWithoutTimesBeforeTheUpgradeSitsOutInALogThatHasGoneOn(t *testing.T) {
	t.Parallel()
	restoreWithoutTimes(t, 1)
}

func TestBugARestoreWithoutTimesBeforeTheUpgradeSignsTwiceInALogThatStandsStill(t *testing.T) {
	if !knownbug.Open(t, "F2002", "w0 signs a second statement|w0 should refuse .* signed = true") {
		restoreWithoutTimes(t, 0)
	}
}

// Nothing is restored: the files are intact, and only their inodes change. The control is "an upgrade" in [TestWhatIsNoRestoreBeginsNoSitOut].
func TestBugFilesThatWereLinkedOrChownedBeforeTheUpgradeSitOut(t *testing.T) {
	if knownbug.Open(t, "F2479", "w0 has not signed .*Obstacle:sitting_out") {
		return
	}
	for name, script := range map[string]string{"hard links": "cp -al data links", "chown": `chown -R "$(id -u)" data`} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.shell(asVersion6("data") + ";" + script)
			m.boot()
			m.wantPiece(m.w, m.propose(after(m.head, "a"), m.w))
		})
	}
}

// F2473. The first backup is restored whole. Then only the files of one log come from a later one.
func TestTheFilesOfALaterBackupAreNotMerelyAheadAfterARestore(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.shell("cp -a backup later")
	log, entries, err := disk.OpenLog(m.open(disk.OpenFolder, "later"), recordName, recordSize)
	m.check(err)
	for range 50 {
		m.check(log.Rewrite(entries...))
	}
	m.check(log.Close())
	m.shell("rm -r data; cp -a backup data")
	m.run()
	m.wantPiece(m.w, m.propose(after(m.head, "a"), m.w))
	m.stop()
	m.shell("cp later/record.? data")
	m.boot()
	m.wantRefusal(m.w, m.proposal(after(m.head, "b"), 0), SittingOut)
}

// importTwice has w0 move, and sign what no peer sees once the log has gone on by that many statements. Then the file is imported again.
func importTwice(t *testing.T, statements int) {
	n := newNetwork(t, 4, 3)
	w, first, second := n.nodes[0], new(disk.Memory), new(disk.Memory)
	head := n.advance(n.genesis, 2, n.nodes...)
	file := testnet.Must(Export(w.disk))
	n.check(Import(first, file))
	n.restart(w, first)
	n.leftOut = 1
	head = n.advance(head, statements, n.nodes...)
	n.wantPiece(w, n.propose(after(head, "a"), w))
	n.check(Import(second, file))
	n.restart(w, second)
	n.wantRefusal(w, n.proposal(after(head, "b"), 0), SittingOut)
}

// F2471.
func TestAnImportSitsOutInALogThatHasGoneOn(t *testing.T) { importTwice(t, 1) }

func TestBugASecondImportSignsTwiceInALogThatStandsStill(t *testing.T) {
	if !knownbug.Open(t, "F2471", "w0 signs a second statement|w0 should refuse .* signed = true") {
		importTwice(t, 0)
	}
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
	if n.wantPiece(w, n.propose(after(head, "a"), w)); w.promise.forgetful {
		t.Error("it is forgetful")
	}
}

// runElsewhere has w0's key sit out on an empty disk, and then sign there. That many certificates list it, and the
// later ones do not. Its last signature no peer sees. Then it goes back to its first folder, which is intact.
func runElsewhere(t *testing.T, listed int, peersRestart bool) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	head := n.advance(n.genesis, 2, n.nodes...)
	home := w.disk.Clone()
	n.restart(w, new(disk.Memory))
	n.Run(sitOutMargin + time.Second)
	advance := func(count, leftOut int) *ledger.Tip { n.leftOut = leftOut; return n.advance(head, count, n.nodes...) }
	head = advance(10*cosign.Window, 1)
	head = advance(listed, 0)
	head = advance(10*cosign.Window, 1)
	n.wantPiece(w, n.propose(after(head, "a"), w))
	n.Kill(w.name)
	for _, peer := range n.nodes[1:] {
		if peersRestart {
			n.check(peer.ledger.Sync())
			n.restart(peer, peer.disk)
		}
	}
	w.disk = home
	n.start(w)
	n.RunUntil(time.Second, func() bool { return w.obstacle() == "" })
	n.wantRefusal(w, n.proposal(after(head, "b"), 0), SittingOut)
}

// F2470.
func TestPeersShowAWitnessThatItsKeyHasSignedElsewhere(t *testing.T) {
	t.Parallel()
	runElsewhere(t, 1, false)
	runElsewhere(t, 1, true)
}

func TestBugAKeyThatNoCertificateShowsToHaveRunElsewhereSignsTwice(t *testing.T) {
	if !knownbug.Open(t, "F2470", "w0 signs a second statement|w0 should refuse .* signed = true") {
		runElsewhere(t, 0, false)
	}
}
