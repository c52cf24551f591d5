package e2e

import (
	"context"
	"errors"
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
	"halden.example/halden/internal/testkit/testport"
)

// moveToSmallDisk is for a witness that has never run.
func (n *byHand) moveToSmallDisk(name string) smallDisk {
	small, h := newSmallDisk(n.t, "48m"), n.hosts[name]
	c := must(config.ReadWitness(h.config()))
	n.copy(c.Data, small.outside("data"))
	c.Data = filepath.Join(small.dir, "data")
	n.check(config.Write(h.config(), c))
	h.process = start(n.t, small.command("halden", "witness", "--config", h.config())...)
	return small
}

// leave fills the disk but for so many bytes.
func (d smallDisk) leave(bytes int64) error {
	f, err := os.OpenFile(d.outside("ballast"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.Write(make([]byte, max(0, must(disk.Free(d.outside("data")))-bytes)))
	if errors.Is(err, syscall.ENOSPC) { // the witness was in the middle of a write
		return nil
	}
	return err
}

// readLog returns the log's first statements, verified, however slowly they come.
func (n *byHand) readLog(count int, servers ...string) (log string) {
	n.t.Helper()
	follower := must(client.New(client.Config{Roster: must(config.ReadRoster(n.path("roster"))), Servers: servers})).FollowFrom(1)
	for range count {
		ctx, cancel := context.WithTimeout(n.t.Context(), waitLimit)
		e, err := follower.Next(ctx)
		cancel()
		n.check(err)
		log += fmt.Sprintln(e.Number, e.Root)
	}
	return log
}

// awaitFilled waits until a node has fetched all that it is to keep, for as long as it gets on.
func (n *byHand) awaitFilled(name string) {
	n.t.Helper()
	for last, since := "", time.Now(); ; time.Sleep(time.Second) {
		_, status, err := n.try("status", "--server", n.hosts[name].url())
		_, filling, found := strings.Cut(status, "filling")
		filling, _, _ = strings.Cut(filling, "\n")
		if err == nil && !found {
			return
		}
		if filling != last {
			last, since = filling, time.Now()
		}
		if time.Since(since) > 2*waitLimit {
			n.t.Fatalf("%s gets no further:\n%s\n%s", name, status, n.hosts[name].log())
		}
	}
}

// All the witnesses' disks fill up at once, and nobody has set a limit.
func TestWitnessesOnSmallDisksKeepTheLogBetweenThem(t *testing.T) {
	t.Parallel()
	const statements = 1500
	witnesses := []string{"ann", "bob", "cat", "dan", "eve", "fay", "gus"}
	n := layOut(t, "", "a", 5, witnesses...)
	replica := n.hosts["a"]
	settings := adapt(t, replica.config())
	write(t, replica.config(), "interval = \"10ms\"\n"+settings)
	disks := map[string]smallDisk{}
	var urls []string
	for _, name := range witnesses {
		disks[name] = n.moveToSmallDisk(name)
		urls = append(urls, n.hosts[name].url())
	}
	for _, name := range witnesses {
		awaitPort(t, n.hosts[name].http)
		n.check(disks[name].leave(4 << 20))
	}
	n.start("a")
	n.awaitSigning(witnesses...)
	n.halden("submit", "--token-file", "token", n.server(), "--wait", `add early. TXT "before any thinning"`)
	log := n.readLog(statements, replica.url())
	n.stop("a")
	write(t, replica.config(), settings)
	n.start("a")

	t.Log("four disks are nearly full, and three to the last byte")
	fill := func(i int) {
		process := n.hosts[witnesses[i]].cmd.Process
		process.Signal(syscall.SIGSTOP)
		n.check(disks[witnesses[i]].leave([]int64{128 << 10, 0}[i%2]))
		process.Signal(syscall.SIGCONT)
	}
	for i := range witnesses {
		fill(i)
	}
	for i, name := range witnesses {
		eventually(t, func() error {
			s, err := n.hosts[name].status()
			if err != nil || s.Disk.Oldest >= 384 {
				return err
			}
			if s.Disk.Free >= s.Disk.Reserve { // it was replacing a file as the disk was filled, and has got that room back
				fill(i)
			}
			return fmt.Errorf("%s has not thinned: %+v", name, s.Disk)
		})
		awaitText(t, "the disk is filling up", n.hosts[name].log)
	}
	n.awaitSigning(witnesses...)
	n.await("about 43% of the older statements", "status", "--server", urls[0])
	for _, small := range disks {
		n.check(os.Remove(small.outside("ballast")))
	}

	t.Log("the only replica loses its disk")
	n.stop("a")
	n.check(os.RemoveAll(replica.path("data")))
	n.start("a")
	n.awaitSigning(witnesses...)

	t.Log("a new witness starts, and a late follower reads the log from the witnesses alone")
	line := n.keygen("hal")
	n.copy(n.path("roster"), n.hosts["hal"].dir)
	n.start("hal")
	id := n.propose(line, "--remove", "gus", "--threshold", "5")
	if n.readLog(statements, urls...) != log {
		t.Fatal("the witnesses have another log")
	}

	t.Log("the replica fetches it all, and an archive follows that")
	n.awaitFilled("a")
	archive := testport.Free()
	start(t, "halden", "archive", "--roster", n.path("roster"), "--data", t.TempDir(), "--http", archive, n.server())
	awaitText(t, "number 1\n", func() string { return fetch("http://" + archive + "/statement/1") })
	if n.readLog(statements, "http://"+archive) != log {
		t.Fatal("the archive has another log")
	}

	t.Log("the new witness replaces one, and the shares follow")
	n.approve(id, witnesses[:5]...)
	n.awaitHandover()
	witnesses[6] = "hal"
	n.awaitSigning(witnesses...)
	for _, name := range witnesses {
		n.awaitFilled(name)
	}
	for number := 1; number <= statements; number += 61 {
		var copies []string
		for _, name := range witnesses {
			if strings.Contains(fetch(fmt.Sprint(n.hosts[name].url(), "/statement/", number)), fmt.Sprintf("number %d\n", number)) {
				copies = append(copies, name)
			}
		}
		if len(copies) < 3 {
			t.Errorf("statement %d is only with %q", number, copies)
		}
	}
}
