package witness

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// asVersion6 is a script that takes from a folder what that release did not keep.
func asVersion6(folder string) string { return "rm " + folder + "/*-mark* " + folder + "/record-owner" }

func TestABackupFromBeforeTheUpgradeSitsOut(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]string{
		"cp":                      "rm -r data; cp -a backup data",
		"cp without attributes":   "rm -r data; cp -r backup data",
		"cp over the files":       "cp -a backup/. data",
		"rsync in place, exactly": "rsync -aI --inplace --delete backup/ data",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			m.shell(asVersion6("backup") + ";" + asVersion6("data"))
			m.check(EndSitOut(m.open(disk.OpenFolder, "data")))
			m.stop()
			m.boot()
			m.wantObstacle(m.w, "")
			m.stop()
			m.shell(restore)
			m.boot()
			m.wantRefusal(m.w, m.proposal(after(m.head, "b"), 0), SittingOut)
		})
	}
}

// The record that a move has made anew has had fewer rewrites than the one in the backup.
func TestARecordFromBeforeAMoveIsNotMerelyAheadOfTheMark(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	log, entries, err := disk.OpenLog(m.open(disk.OpenFolder, "backup"), recordName, recordSize)
	m.check(err)
	m.check(log.Close())
	log, _, err = disk.OpenLog(m.open(disk.OpenFolder, "earlier"), recordName, recordSize)
	m.check(err)
	for range 5 {
		m.check(log.Rewrite(entries...))
	}
	m.check(log.Close())
	m.move()
	m.shell("cp earlier/record.? data")
	m.boot()
	m.wantRefusal(m.w, m.proposal(after(m.head, "b"), 0), SittingOut)
}

// That is time enough for the key to have sat out on another machine, and to have signed there.
func TestAMirrorVouchesOnlyIfTheKeyCannotHaveSignedElsewhere(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		away       time.Duration
		statements int
		want       Refusal
	}{{time.Minute, 2, SittingOut}, {time.Minute, 1, ""}, {0, 3 * cosign.Window, ""}} {
		m := newMachine(t)
		m.leftOut = 1
		m.Run(c.away)
		m.advance(m.head, c.statements, m.nodes[1:]...)
		m.shell("rm -r data; cp -a backup data")
		m.isolate(m.w)
		m.run() // a restart before it has heard its peers changes nothing
		m.stop()
		m.lose = nil
		m.run()
		m.Run(2 * time.Second)
		m.wantObstacle(m.w, c.want)
	}
}

func TestAKeyBesideTheRecordOfAnotherSitsOut(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, fresh := n.nodes[0], new(disk.Memory)
	n.wantPiece(w, n.propose(after(n.genesis, "a"), w))
	n.check(Create(fresh, string(w.name), n.keys.Keys[1].PublicKey()))
	n.restart(w, fresh)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SittingOut)
	n.restart(w, w.disk)
	n.wantObstacle(w, SittingOut)
}

func TestAFirstRecordThatNamesNoKeySitsOutInALogThatHasBegun(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, fresh := n.nodes[0], new(disk.Memory)
	n.leftOut = 1
	n.advance(n.genesis, 1, n.nodes...)
	n.check(Create(fresh, string(w.name)))
	n.check(fresh.Remove(ownerName))
	n.restore(w, fresh)
	n.wantObstacle(w, SittingOut)
}

func TestTheRecordOfAnotherLogIsRefused(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, key := n.nodes[0], n.keys.Keys[0].PublicKey()
	n.advance(n.genesis, 1, n.nodes...)
	n.check(w.record.settle(1)) // so no vote names the log
	n.Kill(w.name)
	file := testnet.Must(Export(w.disk))
	n.check(CheckExport(file, "w0", key, n.genesis.Origin))
	if CheckExport(file, "w0", key, "another.example/log") == nil || CheckExport(file, "w0", n.keys.Keys[1].PublicKey(), n.genesis.Origin) == nil {
		t.Error("the file passes for that of another log or key")
	}

	moved := new(disk.Memory)
	n.check(Import(moved, file))
	n.check(amend(moved, func(r *record) error { r.owner.Origin += "/another"; return nil }))
	n.Start(w.name, new(core.BLS), func(env core.Env) core.Machine {
		config := w.config
		config.Roster, config.FS, config.Replicas = n.genesis.Roster, moved, []core.Peer{replica}
		if _, err := New(env, config); err == nil || !strings.Contains(err.Error(), n.genesis.Origin+"/another") {
			t.Errorf("the start gives %v", err)
		}
		return n
	})
}

func TestAKeeperThatIsDeletedOrPutBackIsNoticed(t *testing.T) {
	t.Parallel()
	for script, forgetful := range map[string]bool{
		"true": false,
		"rm data/promise.? data/drafts.? data/escrow.?": true,
		"rm data/promise* data/drafts* data/escrow*":    true,
		"cp before/promise.? data":                      true,
		"cp before/drafts.? data":                       true,
		"cp before/escrow.? data":                       true,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			m.run()
			write := func() {
				m.check(m.w.acceptor.Overwrite())
			}
			for i, start := range []func(){m.run, m.boot, m.boot} { // the mirror makes up for it, and a boot takes that
				write()
				m.shell("rm -rf before; cp -a data before")
				write()
				if m.stop(); i < 2 {
					m.shell(script)
				}
				if start(); m.w.acceptor.IsForgetful() != (forgetful && i > 0) {
					t.Fatalf("at start %d, forgetful is %v", i, m.w.acceptor.IsForgetful())
				}
				m.wantObstacle(m.w, "")
			}
		})
	}
}

func TestAFirstRecordFromAnImageSignsTheFirstStatement(t *testing.T) {
	t.Parallel()
	m := newIdleMachine(t)
	m.shell("rm -r data; mv unused data")
	m.isolate(m.w)
	m.boot()
	if m.w.acceptor.Admit(replica, counted(1)) {
		t.Error("it keeps drafts before it knows that the log has not begun")
	}
	m.stop()
	m.lose = nil
	m.boot()
	m.wantPiece(m.w, m.propose(after(m.genesis, "a"), m.w))
	if m.w.acceptor.IsForgetful() || !m.w.acceptor.Admit(replica, counted(1)) {
		t.Error("it keeps no drafts")
	}
}

// The one peer that has seen the first statement published is away.
func TestAFirstRecordThatIsPutBackWaitsForNearlyAllItsPeers(t *testing.T) {
	t.Parallel()
	m := newIdleMachine(t)
	m.run()
	m.isolate(m.nodes[1])
	m.advance(m.genesis, 1, m.nodes[1])
	m.wantPiece(m.w, m.propose(after(m.genesis, "a"), m.w))
	m.stop()
	m.shell("rm -r data; mv unused data")
	m.boot()
	m.wantRefusal(m.w, m.proposal(after(m.genesis, "b"), 0), Starting)
	m.lose = nil
	m.Run(5 * time.Second)
	m.wantObstacle(m.w, SittingOut)
}

func TestANextKeyThatIsInOfficeBesideAFirstRecordSitsOut(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, fresh := n.nodes[0], new(disk.Memory)
	n.wantPiece(w, n.propose(after(n.genesis, "a"), w))
	made := testnet.Generation(2, 1, 1).Keys[0]
	n.check(Create(fresh, string(w.name), made.PublicKey()))
	w.config.Signer, w.config.NextSigner = made, n.keys.Keys[0]
	n.restart(w, fresh)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SittingOut)
}

// The witness may have run while the mirror's disk was not mounted, and only the peer that is away would know.
func TestAnIdleMirrorVouchesOnlyOnceNearlyAllPeersHaveAnswered(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.isolate(m.nodes[1])
	m.Run(time.Minute)
	m.shell("rm -r data; cp -a backup data")
	m.run()
	m.wantRefusal(m.w, m.proposal(after(m.head, "a"), 0), Starting)
	m.lose = nil
	m.Run(3 * time.Second)
	m.wantObstacle(m.w, "")
}
