package witness

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// A machine is a witness with real folders, data and mirror, among three that run in memory.
type machine struct {
	*network
	w       *node
	dir     string
	folders []*disk.Folder
	head    *ledger.Tip
}

// newIdleMachine returns one that has never run.
func newIdleMachine(t *testing.T) *machine {
	n := newNetwork(t, 4, 3)
	m := &machine{network: n, w: n.nodes[0], dir: t.TempDir()}
	t.Cleanup(m.stop)
	n.check(Create(m.open(disk.OpenFolder, "data"), string(m.w.name)))
	m.stop()
	m.shell("cp -a data unused")
	return m
}

// newMachine backs the witness up while it runs, has it sign a statement that no peer sees, and stops it.
func newMachine(t *testing.T) *machine {
	m := newIdleMachine(t)
	m.run()
	m.head = m.advance(m.genesis, 2, m.nodes...)
	m.shell("cp -a data backup; cp -a mirror mirror-backup; tar -cf backup.tar data")
	m.wantPiece(m.w, m.propose(after(m.head, "a"), m.w))
	m.stop()
	return m
}

func (m *machine) open(how func(string) (*disk.Folder, error), name string) *disk.Folder {
	folder := testnet.Must(how(filepath.Join(m.dir, name)))
	m.folders = append(m.folders, folder)
	return folder
}

// A folder that is inStep works only while the simulated time runs, and so holds still for a backup.
type inStep struct{ *disk.Folder }

func (inStep) Background(work func()) *disk.Job {
	job := new(disk.Job)
	work()
	job.Finish()
	return job
}

func (m *machine) run() {
	m.w.config.FS, m.w.config.Mirror = inStep{m.open(disk.OpenFolder, "data")}, inStep{m.open(disk.OpenVolatile, "mirror")}
	m.start(m.w)
	m.Run(time.Second)
}

// stop writes nothing, and so is as good as a kill.
func (m *machine) stop() {
	m.Kill(m.w.name)
	m.w.record.close()
	for _, folder := range m.folders {
		folder.Close()
	}
	m.folders = nil
}

func (m *machine) boot() {
	m.check(os.RemoveAll(filepath.Join(m.dir, "mirror")))
	m.run()
}

func (m *machine) shell(script string) {
	sh := exec.Command("sh", "-ec", script)
	sh.Dir = m.dir
	if out, err := sh.CombinedOutput(); sh.ProcessState.ExitCode() == 127 {
		prereq.Missing(m.t, "%s", out)
	} else if err != nil {
		m.t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

// F36. Neither a peer nor a certificate shows what the backup lacks.
func TestRestoredFilesSitOut(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]string{
		"cp":                      "rm -r data; cp -a backup data",
		"cp without attributes":   "rm -r data; cp -r backup data",
		"cp over the files":       "cp -a backup/. data",
		"cp of the record alone":  "cp -a backup/record.? data",
		"rsync":                   "rsync -aI --delete backup/ data",
		"rsync in place":          "rsync -aI --inplace backup/ data",
		"rsync in place, exactly": "rsync -aI --inplace --delete backup/ data",
		"tar":                     "rm -r data; tar -xf backup.tar",
		"tar over the files":      "tar -x --overwrite -f backup.tar",
		"mv":                      "mv data lost; mv backup data",
		"from before its start":   "rm -r data; mv unused data",
		"one without empty files": "rm backup/*-mark*; rsync -aI --inplace --delete backup/ data",
		"one that missed a mark":  "rm backup/record-mark-*; rsync -aI --inplace --delete backup/ data",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			m.shell(restore)
			for range 2 { // the second start finds a new mark
				m.boot()
				m.wantRefusal(m.w, m.proposal(after(m.head, "b"), 0), SittingOut)
				m.stop()
			}
		})
	}
}

func TestOnlyAMirrorThatWasNotRestoredSparesTheSitOut(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.shell("rm -r data; cp -a backup data")
	m.run()
	m.wantRefusal(m.w, m.proposal(after(m.head, "b"), 0), SignedAnother)
	m.wantPiece(m.w, m.propose(after(m.head, "a"), m.w))
	m.stop()
	m.boot()
	m.wantObstacle(m.w, "")

	m.stop()
	m.shell("rm -r data mirror; cp -a backup data; cp -a mirror-backup mirror")
	m.run()
	m.wantRefusal(m.w, m.proposal(after(m.head, "b"), 0), SittingOut)
}

func TestWhatIsNoRestoreBeginsNoSitOut(t *testing.T) {
	t.Parallel()
	shell := func(script string) func(*machine) { return func(m *machine) { m.shell(script) } }
	for name, do := range map[string]func(*machine){
		"chown, chmod and touch": shell(`chown -R "$(id -u)" data; chmod -R g+rX data; touch data/*`),
		"a rename":               shell("mv data elsewhere; ln -s elsewhere data"),
		"a crash has left the mark behind": func(m *machine) {
			log, entries, err := disk.OpenLog(m.open(disk.OpenFolder, "data"), recordName, recordSize)
			m.check(err)
			m.check(log.Rewrite(entries...))
			m.check(log.Close())
		},
		"a move by export": (*machine).move,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			do(m)
			m.stop()
			m.boot()
			m.wantPiece(m.w, m.propose(after(m.head, "a"), m.w))
		})
	}
}

func (m *machine) move() {
	file := testnet.Must(Export(m.open(disk.OpenFolder, "data")))
	m.stop()
	m.shell("rm -r data")
	m.check(Import(m.open(disk.OpenFolder, "data"), file))
	m.stop()
}

func TestAnExportDoesNotHideARestore(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.shell("cp -a backup/. data")
	m.move()
	m.boot()
	m.wantObstacle(m.w, SittingOut)
}

func TestToAcceptACopyEndsNoOtherSitOut(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.check(DeclareRestore(m.open(disk.OpenFolder, "data")))
	m.stop()
	m.shell("mv data old; cp -a old data")
	m.check(AcceptCopy(m.open(disk.OpenFolder, "data")))
	m.stop()
	m.boot()
	m.wantObstacle(m.w, SittingOut)
}
