package witness

import (
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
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
