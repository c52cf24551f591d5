package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
)

// follow reads so many statements from the first on, however slowly they come.
func (n *network) follow(url string, statements int) {
	n.t.Helper()
	follower := must(client.New(client.Config{Roster: must(config.ReadRoster(n.roster())), Servers: []string{url}})).FollowFrom(1)
	for range statements {
		ctx, cancel := context.WithTimeout(n.t.Context(), waitLimit)
		_, err := follower.Next(ctx)
		if cancel(); err != nil {
			n.t.Fatal(err)
		}
	}
}

// A smallDisk is a file system that is mounted only for the commands that [smallDisk.command] returns.
type smallDisk struct {
	dir    string
	holder *process // keeps the namespace of the mount
}

func newSmallDisk(t *testing.T, size string) smallDisk {
	need(t, "unshare", "nsenter")
	if out, err := output("unshare", "-rm", "true"); err != nil {
		prereq.Missing(t, "this machine gives no mount namespaces: %s", out)
	}
	dir := t.TempDir()
	holder := start(t, "unshare", "-rm", "sh", "-ec", `mount -t tmpfs -o "size=$1" none "$2"; echo ready; exec sleep 3600`, "sh", size, dir)
	awaitText(t, "ready", holder.log)
	return smallDisk{dir, holder}
}

func (d smallDisk) command(argv ...string) []string {
	return append([]string{"nsenter", "--target", fmt.Sprint(d.holder.cmd.Process.Pid), "--user", "--mount", "--preserve-credentials"}, argv...)
}

// outside returns the path by which the test reaches a file of the disk.
func (d smallDisk) outside(name string) string {
	return filepath.Join("/proc", fmt.Sprint(d.holder.cmd.Process.Pid), "root", d.dir, name)
}

// Whatever its limit, a witness keeps 600 statements, so this takes a quick log. It also keeps ten minutes, until it lacks the room.
func TestAWitnessThatKeepsLittle(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	small := newSmallDisk(t, "48m")
	began := time.Now()
	n := startNetwork(t, "--interval", "10ms")
	witness := n.nodes[len(n.nodes)-1]
	file := witness.Argv[len(witness.Argv)-1]
	n.follow(witness.URL, 1)
	syscall.Kill(witness.Pid, syscall.SIGKILL)
	awaitText(t, "has ended", n.log)
	c := must(config.ReadWitness(file))
	must(output("cp", "-a", c.Data, small.outside("data")))
	c.Data = filepath.Join(small.dir, "data")
	c.Keep = config.Keep{GB: 0.0001, Archive: n.urls("authority")[0]}
	if err := config.Write(file, c); err != nil {
		t.Fatal(err)
	}
	hasOldest := func() bool {
		_, err := os.Stat(small.outside("data/ledger.history.0"))
		return err == nil
	}

	pruning := start(t, small.command(witness.Argv...)...)
	n.follow(witness.URL, 1300) // by when it would have pruned and saved, were there no ten minutes
	if !hasOldest() && time.Since(began) < 10*time.Minute {
		t.Fatal("it has deleted what is recent, although it has room")
	}

	const left = 256 << 10 // less than 600 statements take
	pruning.cmd.Process.Signal(syscall.SIGSTOP)
	ballast := make([]byte, must(disk.Free(small.outside("data")))-left)
	if err := os.WriteFile(small.outside("ballast"), ballast, 0o600); err != nil {
		t.Fatal(err)
	}
	pruning.cmd.Process.Signal(syscall.SIGCONT)
	eventually(t, func() error {
		if hasOldest() {
			return fmt.Errorf("nothing has been deleted:\n%s", fetch(witness.URL+"/status"))
		}
		return nil
	})
	pruning.stop(syscall.SIGKILL)
	if err := os.Remove(small.outside("ballast")); err != nil {
		t.Fatal(err)
	}
	start(t, small.command(witness.Argv...)...)
	awaitText(t, "number 1\n", func() string { return fetch(witness.URL + "/statement/1") })

	n.follow(witness.URL, 700)
	status, _ := output("halden", "status", "--server", witness.URL)
	doctor, _ := output(small.command("halden", "doctor", "--config", file)...)
	if t.Log(status, doctor); strings.Contains(status, "from statement 1,") || !strings.Contains(doctor, "the log will stop at") {
		t.Error("status or doctor does not know of the limit")
	}
}
