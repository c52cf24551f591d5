package resolver

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"halden.example/halden/client"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// smallDisk runs the test again in a process that has a disk of 1 MiB, and returns "". In that process, it returns the disk.
func smallDisk(t *testing.T) string {
	return onOwnDisk(t, "-rm", `mount -t tmpfs -o size=1m none "$disk"`)
}

// onOwnDisk is [smallDisk] for the flags of unshare, and a command that mounts a disk.
func onOwnDisk(t *testing.T, flags, mount string) string {
	const variable = "HALDEN_TEST_SMALL_DISK"
	if dir := os.Getenv(variable); dir != "" {
		return dir
	}
	run := func(argv ...string) ([]byte, error) {
		cmd := exec.Command("unshare", append([]string{flags, "sh", "-ec", `disk=$` + variable + "; " + mount + `; exec "$@"`, "sh"}, argv...)...)
		cmd.Env = append(os.Environ(), variable+"="+t.TempDir())
		return cmd.CombinedOutput()
	}
	if out, err := run("true"); err != nil {
		prereq.Missing(t, "this machine mounts no such disk in a namespace: %v: %s", err, out)
	}
	if out, err := run(os.Args[0], "-test.run=^"+t.Name()+"$"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return ""
}

// fill takes all but so many bytes of a disk.
func fill(t *testing.T, dir string, spare int64) (filler string) {
	filler = filepath.Join(dir, "filler")
	if err := os.WriteFile(filler, make([]byte, 2<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	must(0, os.Truncate(filler, must(os.Stat(filler)).Size()-spare))
	return filler
}

// F2823
func TestALightResolverAnswersOnAFullDiskAndNeverGoesBack(t *testing.T) {
	dir := smallDisk(t)
	if dir == "" {
		return
	}
	log := newLog()
	config := configFor(t, log, log.Serve(t))
	config.Data = filepath.Join(dir, "data")
	l := runLight(t, config)
	l.want(t, "a.", "x")
	// change has a new name answered, and then restarts, first beside a server that replays its absence.
	change := func(name string) {
		honest := testlog.Handler(log.Config())
		absent := bodyOf(honest, "/answer/0/"+name)
		log.Publish("add " + name + ". TXT new")
		l.want(t, name+".", "new")
		l.stop()
		lied := config
		lied.Servers = []string{testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(absent) }))}
		l = runLight(t, lied)
		l.want(t, name+".", "SERVFAIL")
		l.stop()
		l = runLight(t, config)
		l.want(t, name+".", "new")
	}
	filler := fill(t, dir, 0)
	change("b")
	log.HandOver(testnet.Generation(2, 5, 4))
	log.Publish()
	change("c")
	must(0, os.Remove(filler))
	change("d")
	change("e")

	// The folder alone has it all again, as another release would read it.
	l.stop()
	for _, file := range must(filepath.Glob(filepath.Join(config.Data, overflowLog+".*"))) {
		must(0, os.Remove(file))
	}
	if mark := runLight(t, config).base.client.Mark(); mark.Number != log.Ledger.Head().Number || mark.Roster().Generation != 2 {
		t.Errorf("the folder's mark is %d", mark.Number)
	}
}

// F3005. The room is first one that was copied, as from a backup, or from an earlier release.
func TestALightResolverAnswersOnAFullBtrfs(t *testing.T) {
	prereq.Long(t)
	dir := onOwnDisk(t, "-m", `PATH=$PATH:/usr/sbin; truncate -s 128M "$disk/image"; mkfs.btrfs -q "$disk/image"; mount -o loop "$disk/image" "$disk"`)
	if dir == "" {
		return
	}
	log := newLog()
	config := configFor(t, log, log.Serve(t))
	l := runLight(t, config)
	l.want(t, "a.", "x")
	l.stop()
	must(0, os.CopyFS(filepath.Join(dir, "data"), os.DirFS(config.Data)))
	config.Data = filepath.Join(dir, "data")
	l = runLight(t, config)
	must(exec.Command("sh", "-c", `for n in 1 2 3; do dd if=/dev/urandom of="$0/$n" bs=$((n == 1 ? 1048576 : 4096)); sync -f "$0"; done`, dir).Output())
	for _, name := range []string{"b.", "c.", "d.", "e.", "f."} {
		log.Publish("add " + name + " TXT new")
		l.want(t, name, "new")
	}
	l.stop()
	if !l.base.overflow.used {
		t.Error("the disk was not full")
	}
}

// F5054. Another program takes whatever comes free between two statements.
func TestALightResolverAnswersOnAFullXFSThatHasACopyOfItsFolder(t *testing.T) {
	prereq.Long(t)
	dir := onOwnDisk(t, "-m", `PATH=$PATH:/usr/sbin; truncate -s 320M "$disk/image"; mkfs.xfs -q "$disk/image"; mount -o loop "$disk/image" "$disk"`)
	if dir == "" {
		return
	}
	log := newLog()
	config := configFor(t, log, log.Serve(t))
	config.Data = filepath.Join(dir, "data")
	l := runLight(t, config)
	l.want(t, "a.", "x")
	must(exec.Command("sh", "-ec", `cd "$0"; cp --reflink=always data/overflow.* .; fallocate -l 200M large`, dir).Output())
	for _, name := range []string{"b.", "c.", "d.", "e.", "f."} {
		must(exec.Command("sh", "-c", `for size in 1M 4k 4k; do dd if=/dev/zero of="$0/filler" bs=$size oflag=append conv=notrunc; sync -f "$0"; done`, dir).Output())
		log.Publish("add " + name + " TXT new")
		l.want(t, name, "new")
	}
	l.stop()
	if !l.base.overflow.used {
		t.Error("the disk was not full")
	}
}

func TestALightResolverSetsNoRoomAsideThatItsMarkNeeds(t *testing.T) {
	dir := smallDisk(t)
	if dir == "" {
		return
	}
	log := newLog()
	config := configFor(t, log, log.Serve(t))
	config.Data = filepath.Join(dir, "data")
	filler := fill(t, dir, 64<<10)
	l := runLight(t, config)
	l.want(t, "a.", "x")
	must(0, os.Remove(filler))
	log.Publish("add b. TXT new")
	l.want(t, "b.", "new")
	fill(t, dir, 0)
	log.Publish("add c. TXT new")
	l.want(t, "c.", "new")
}

// A light resolver is stopped while its disk is full, and another program has the folder next.
func TestTheHigherOfTheRoomsMarkAndTheFoldersCounts(t *testing.T) {
	dir := smallDisk(t)
	if dir == "" {
		return
	}
	for _, next := range []string{"a whole copy", "an earlier release"} {
		log := newLog()
		config := configFor(t, log, log.Serve(t))
		config.Data = filepath.Join(dir, next)
		l := runLight(t, config)
		l.want(t, "a.", "x")
		filler := fill(t, dir, 0)
		want := log.Publish("add b. TXT new").Number
		l.want(t, "b.", "new")
		l.stop()
		must(0, os.Remove(filler))
		var r *Resolver
		if next == "a whole copy" {
			config.Servers = []string{"http://127.0.0.1:1"}
			r = run(t, config).Resolver
		} else {
			want = log.Publish().Number
			must(must(client.New(client.Config{Roster: config.Roster, Servers: config.Servers, Store: client.Folder(config.Data)})).Head(t.Context()))
			r = runLight(t, config).base
		}
		if got := r.client.Mark().Number; got != want {
			t.Errorf("with %s, the mark is %d, not %d", next, got, want)
		}
	}
}
