package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

func (n *byHand) awaitObstacle(name, want string) {
	n.t.Helper()
	n.await("does not sign yet: "+want, "doctor", n.as(name), n.server())
}

// newMachineFor gives a witness another folder and address, with all but its data.
func (n *byHand) newMachineFor(name string) *host {
	old := n.hosts[name]
	moved := n.place(name, "witness")
	n.copy(old.path("witness.key"), moved.dir)
	n.copy(old.path("roster"), moved.dir)
	write(n.t, moved.config(), adapt(n.t, old.config(), old.address, moved.address, old.http, moved.http))
	return moved
}

// It sits out (F2480). The guide gives that up to 35 s, and so as many statements.
func TestAWitnessMovesInARunningLogAndSignsAgain(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 3, "ann", "bob", "cat", "dan")
	finish := n.load()
	n.awaitSigning("ann")
	n.stop("ann")
	n.halden("witness", "export", "ann.record", n.as("ann"))
	for range 3 {
		n.awaitSigning("bob", "cat", "dan")
	}

	moved := n.newMachineFor("ann")
	n.halden("witness", "import", "ann.record", n.as("ann"))
	n.start("ann")
	eventually(t, func() error { _, err := moved.status(); return err })
	started := n.head()
	n.awaitSigning("ann")
	if s := must(moved.status()); s.HighestSigned-s.Signed > started+45 {
		t.Errorf("it started at %d, and has signed only %d times up to %d", started, s.Signed, s.HighestSigned)
	}
	if !strings.Contains(moved.log(), "sitting out") {
		t.Error("it did not sit out. If F2480 is fixed, demand that it signs at once")
	}

	// Now there is no threshold without it.
	n.stop("dan")
	n.awaitSigning("ann", "bob", "cat")
	finish()
}

// The log stands still from the export to the import, which is the only move without a sit-out while F2480 is open.
func TestAWitnessThatTheLogWaitsForMovesWithoutASitOut(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 3, "ann", "bob", "cat", "dan")
	finish := n.load()
	n.stop("dan") // so the log waits for ann
	n.awaitSigning("ann", "bob", "cat")
	n.refused("stop the witness first", "witness", "export", "ann.record", n.as("ann"))
	n.stop("ann")
	n.halden("witness", "export", "ann.record", n.as("ann"))
	n.refused("was exported", "witness", n.as("ann"))

	moved := n.newMachineFor("ann")
	n.await(`run "halden witness import"`, "doctor", n.as("ann"))
	n.halden("witness", "import", "ann.record", n.as("ann"))
	n.refused("no such file", "witness", "import", "ann.record", n.as("ann"))
	n.start("ann")
	n.awaitSigning("ann")
	if strings.Contains(moved.log(), "sitting out") {
		t.Error("it sat out, although the log had not gone on since its export")
	}
	n.start("dan")
	n.awaitSigning("dan")
	n.await("the replica reaches this witness at "+moved.address, "doctor", n.as("ann"), n.server())
	n.halden("doctor", n.as("ann"), n.server())

	// Now there is no threshold without it, and bob's sample needs its answer.
	n.restart("bob")
	n.stop("dan")
	n.awaitSigning("ann", "bob", "cat")
	finish()
	n.restart("bob")

	// It can dial out from a wrong address, and only the doctor's probe shows that.
	c := must(config.ReadWitness(moved.config()))
	c.Advertise = testport.Free()
	n.check(config.Write(moved.config(), c))
	n.stop("ann")
	n.start("ann")
	n.await("FAIL  outside   the replica gets no answer at "+c.Advertise, "doctor", n.as("ann"), n.server())
}

func TestAWitnessThatMovesTakesTheEscrowAlong(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob")
	old := n.hosts["ann"]
	eventually(t, func() error {
		_, _, err := n.try("token", "add", "ops", "--token-file", "token", n.server())
		return err
	})
	n.stop("a")
	n.stop("ann")
	n.halden("witness", "export", "ann.record", n.as("ann"))
	moved := n.place("ann", "witness")
	n.copy(old.config(), moved.dir)
	n.halden("witness", "import", "ann.record", n.as("ann"))
	folder := must(disk.OpenFolder(moved.path("data")))
	defer folder.Close()
	keeper, _, err := escrow.OpenStore(core.Env{}, disk.Mirrored{FS: folder}, nil)
	n.check(err)
	defer keeper.Close()
	if keeper.Held() == nil {
		t.Error("the escrow has stayed behind")
	}
}

func TestARestoredWitnessSitsOut(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat")
	ann := n.hosts["ann"]
	n.stop("ann")
	n.copy(ann.path("data"), ann.path("backup"))
	n.start("ann")
	n.awaitSigning("ann")
	n.stop("ann")
	signed := n.head()
	n.check(os.RemoveAll(ann.path("data")))
	n.copy(ann.path("backup"), ann.path("data"))
	n.halden("witness", "restored", n.as("ann"))
	n.start("ann")
	n.awaitObstacle("ann", "sitting_out")
	n.awaitSigning("ann")
	if s := must(ann.status()); s.HighestSigned-s.Signed < signed+8 { // it may have signed a window past that
		t.Errorf("it signed %d times up to %d, after a backup from before %d", s.Signed, s.HighestSigned, signed)
	}
}

// F2623. The data's disk is not mounted, and the witness may have started without it.
func TestARestoreIsNotDeclaredForAnEmptyMountPoint(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat")
	ann := n.hosts["ann"]
	n.stop("ann")
	n.check(os.Rename(ann.path("data"), ann.path("volume")))
	n.refused("not mounted", "witness", "restored", n.as("ann"))
	n.check(os.RemoveAll(ann.path("data")))
	n.stop("bob") // or the log would go on, and ann would sign from the mount point
	n.start("ann")
	n.awaitObstacle("ann", "sitting_out")
	n.stop("ann")
	n.check(os.Remove(ann.path("data.restored")))
	n.refused("not mounted", "witness", "restored", n.as("ann"))

	// F5013. The declaration reaches the disk all the same.
	n.check(os.RemoveAll(ann.path("data")))
	n.check(os.Rename(ann.path("volume"), ann.path("data")))
	n.start("ann")
	n.awaitObstacle("ann", "sitting_out")
}

// F5013. A folder in the note's place keeps even root from writing it.
func TestARestoreWhoseNoteCannotBeWrittenFails(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat")
	n.awaitSigning("ann")
	n.stop("ann")
	n.check(os.Mkdir(n.hosts["ann"].path("data.restored"), 0o700))
	n.refused("not mounted", "witness", "restored", n.as("ann"))
}

// F2844. The witness has moved to a disk that is mounted over its old folder, and at the declaration that disk is away.
func TestARestoreThatIsDeclaredUnderAMountPointReachesTheDisk(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 3, "ann", "bob", "cat")
	ann := n.hosts["ann"]
	swap := func(away, back string) {
		n.check(os.Rename(ann.path("data"), ann.path(away)))
		n.check(os.Rename(ann.path(back), ann.path("data")))
	}
	n.awaitSigning("ann")
	n.stop("ann")
	n.halden("witness", "export", "ann.record", n.as("ann"))
	n.check(os.Mkdir(ann.path("volume"), 0o700))
	swap("beneath", "volume")
	n.halden("witness", "import", "ann.record", n.as("ann"))
	n.start("ann")
	n.awaitSigning("ann")
	n.stop("ann")

	swap("volume", "beneath")
	n.halden("witness", "restored", n.as("ann"))
	swap("beneath", "volume")
	n.start("ann")
	n.awaitObstacle("ann", "sitting_out")
	n.stop("ann")
	n.halden("witness", "end-sit-out", "--accept-the-risk", n.as("ann"))
	n.start("ann")
	n.awaitSigning("ann")
}

// F5093.
func TestAnExportWithoutRoomRetiresNothing(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 3, "ann", "bob", "cat")
	n.stop("ann")
	full := newSmallDisk(t, "4k")
	write(t, full.outside("filler"), strings.Repeat("x", 4096))
	if said, err := output(full.command("halden", "witness", "export", filepath.Join(full.dir, "record"), n.as("ann"))...); !strings.Contains(said, "no space left") {
		t.Fatalf("%v: %s", err, said)
	}
	n.start("ann")
	n.awaitSigning("ann")
}

// F5099.
func TestNextKeysThatRootMakesBelongToTheNode(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		prereq.Missing(t, "it needs root")
	}
	const service = 54321
	n := layOut(t, "", "a", 1, "ann")
	for name, key := range map[string]string{"a": "authority.key", "ann": "witness.key"} {
		path := n.hosts[name].path(key)
		n.check(os.Chown(path, service, service))
		n.halden("keygen", "next", n.as(name))
		if owner := must(os.Stat(path + ".next")).Sys().(*syscall.Stat_t).Uid; owner != service {
			t.Errorf("%s.next belongs to user %d", key, owner)
		}
	}
}

// F2900. The backup has all but the signing record, and then lacks the promise too.
func TestARestoreIsDeclaredForAFolderThatHasLostItsRecord(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob", "cat")
	n.awaitSigning("ann")
	n.stop("ann")
	lose := func(pattern string) {
		files, err := filepath.Glob(n.hosts["ann"].path(pattern))
		n.check(err)
		for _, file := range files {
			n.check(os.Remove(file))
		}
	}
	lose("data/record*")
	n.halden("witness", "restored", n.as("ann"))
	lose("data/record*")
	lose("data/promise*")
	n.halden("witness", "restored", n.as("ann"))
	n.halden("witness", "end-sit-out", "--accept-the-risk", n.as("ann"))
	n.start("ann")
	n.awaitSigning("ann")
}

func TestOperatorsEndASitOutThatStopsTheLog(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 3, "ann", "bob", "cat", "dan")
	n.stop("ann", "bob")
	for _, name := range []string{"ann", "bob"} {
		n.check(os.RemoveAll(n.hosts[name].path("data")))
		n.start(name)
	}
	n.awaitObstacle("ann", "sitting_out")
	n.await("has been pending", "doctor", n.as("cat"), n.server())
	n.await("FAIL  process", "doctor", n.as("a"))
	n.stop("ann")
	n.refused("--accept-the-risk", "witness", "end-sit-out", n.as("ann"))
	n.halden("witness", "end-sit-out", "--accept-the-risk", n.as("ann"))
	n.start("ann")
	n.awaitSigning("ann")
}

func TestEveryReplicaIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	n := setUp(t, "abc", 2, "ann", "bob", "cat")
	for _, name := range []string{"d", "e", "f"} {
		n.placeReplica(name)
	}
	n.authorities = n.authorities[:3]
	finish := n.load()
	n.refused("is not a replica", "replica", "remove", "127.0.0.1:1", n.server())
	for _, pair := range []string{"ad", "be", "cf"} {
		old, fresh := n.hosts[pair[:1]], n.hosts[pair[1:]]
		n.authorities = append(n.authorities, fresh.address)
		n.cloneReplica(old, fresh)
		n.copy(old.path("roster"), fresh.dir)
		n.halden("replica", "add", fresh.address, n.server())
		n.start(fresh.name)
		n.await(fresh.address+"  votes", "replica", "list", n.server())
		n.halden("replica", "remove", old.address, n.server())
		n.awaitSigning("ann")
		n.stop(old.name)
		n.authorities = n.authorities[1:]
	}
	n.awaitSigning("ann", "bob", "cat")
	finish()

	// A witness whose configuration lists only replicas that are gone is told so.
	n.stop("ann")
	n.start("ann")
	n.await("FAIL  replicas", "doctor", n.as("ann"), n.server())
}

func TestARebuildMovesTheAuthorityToNewAddresses(t *testing.T) {
	t.Parallel()
	n := setUp(t, "a", 2, "ann", "bob")
	n.halden("token", "add", "kept", n.server())
	n.stop("a", "ann", "bob")
	old := n.hosts["a"]
	n.authorities, n.servers = nil, nil
	fresh := n.placeReplica("b")
	n.cloneReplica(old, fresh)
	n.copy(old.path("roster"), fresh.dir)
	for _, name := range []string{"ann", "bob"} {
		write(t, n.hosts[name].config(), adapt(t, n.hosts[name].config(), old.address, fresh.address))
		n.start(name)
	}
	n.start("b")
	awaitText(t, "--rebuild", func() string { _, said, _ := n.try("status", n.server()); return said })
	n.stop("b")
	n.start("b", "--rebuild")
	n.halden("token", "add", "new", n.server())
	n.restart("b")
	n.awaitSigning("ann", "bob")
	if tokens, list := n.halden("token", "list", n.server()), n.halden("replica", "list", n.server()); !strings.Contains(tokens, "kept") || strings.Contains(list, old.address) {
		t.Errorf("after the rebuild:\n%s%s", tokens, list)
	}
}

func TestTheAuthorityGoesOnAfterEveryDiskIsLost(t *testing.T) {
	t.Parallel()
	n := setUp(t, "abc", 2, "ann", "bob", "cat")
	// None of the keys in the first roster is left, so it alone would find nobody.
	replicas, witnesses := []string{"a", "b", "c"}, []string{"dan", "eve", "fay"}
	args := []string{"--remove", "ann,bob,cat", n.nextAuthorityKey(replicas...)}
	for _, name := range witnesses {
		args = append(args, n.keygen(name))
		n.copy(n.path("roster"), n.hosts[name].dir)
		n.start(name)
	}
	n.handOver([]string{"ann", "bob"}, args...)
	n.awaitSigning(witnesses...)
	n.stop("ann", "bob", "cat")
	submit := func(key string) string {
		return n.halden("submit", "--token-file", "token", n.server(), "--wait", "--key", key, "add "+key+". TXT kept")
	}
	receipt := submit("before")
	lookup := func(name string) {
		n.await("kept", "lookup", name, "--roster", "roster", "--state", "seen", n.server())
	}
	lookup("before.")

	n.stop(replicas...)
	for _, name := range replicas {
		n.check(os.RemoveAll(n.hosts[name].path("data")))
	}
	present := n.save("roster.now", "roster", "fetch", "--stopped", "--server", n.hosts["dan"].url())
	for _, name := range replicas {
		h := n.hosts[name]
		n.check(os.Rename(h.path("authority.key.next"), h.path("authority.key")))
		n.copy(present, h.dir)
		n.start(name)
	}
	n.awaitSigning(witnesses...)
	if again := submit("before"); again != receipt {
		t.Errorf("a change that was sent again got the receipt %q, after %q", again, receipt)
	}
	submit("after")
	lookup("before.")
	lookup("after.")
	for _, name := range replicas {
		n.restart(name)
	}
	if log := n.halden("follow", "--roster", "roster", "--from", "1", "--count", fmt.Sprint(n.head()), n.server()); !strings.Contains(log, "hands over") {
		t.Errorf("the replicas serve a log without the handover:\n%s", log)
	}
	for _, name := range witnesses {
		n.halden("doctor", n.as(name), n.server()) // which fails if it holds evidence
	}
}
