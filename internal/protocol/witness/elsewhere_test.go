package witness

import (
	"testing"

	"halden.example/halden/internal/store/disk"
)

// F2002. The log stands still, so no peer can show what the backup lacks.
func TestFilesWithoutAMarkOrAnOwnerSitOut(t *testing.T) {
	t.Parallel()
	for _, restore := range []string{
		"cp -a backup/. data", "cp -r backup/. data", "cp -a backup/record.? data", "cp backup/record.? data",
		"rsync -ac --inplace --delete backup/ data", "cp -a backup/. data; cp -al data links",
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
