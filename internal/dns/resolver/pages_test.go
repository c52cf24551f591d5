package resolver

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

// noPages is for snapshots that are small.
func noPages() *pages.Store { return pages.Open(new(disk.Memory), nil, pages.Config{}) }

// largeLog has a zone of 60 kB. Its resolver takes over 4 KiB for large.
func largeLog(t *testing.T) (*testlog.Log, Config) {
	l := newLog()
	edits := []string{"advance ."}
	for i := range 300 {
		edits = append(edits, fmt.Sprintf("add n%d. TXT %0200d", i, i))
	}
	l.Publish(edits...)
	config := configFor(t, l, l.Serve(t))
	config.pages = pages.Config{Large: 4 << 10, Damaged: func(error) {}}
	return l, config
}

func (r *running) wantPaged(l *testlog.Log) {
	r.t.Helper()
	head := l.Ledger.Head()
	r.reaches(head.Number)
	s := r.current.Load().snapshot
	if s.Root() != head.Snapshot.Root() || !s.Large() || s.Loose() > 8<<10 {
		r.t.Fatalf("the zone is wrong, or takes %d bytes of memory", s.Loose())
	}
	if names := strings.Count(r.transfer(0), " n"); names != 300 {
		r.t.Fatalf("a transfer has %d of the names", names)
	}
}

func TestALargeZoneIsOnTheDisk(t *testing.T) {
	l, config := largeLog(t)
	whole := config
	whole.pages.Large = 1 << 30 // as earlier releases stored it
	r := run(t, whole)
	r.reaches(2)
	r.stop()

	r = run(t, config)
	r.wantPaged(l)
	for i := range 150 {
		r.reaches(l.Publish(fmt.Sprintf("replace n%d. TXT %0201d", i, i), "advance .").Number)
	}
	r.wantPaged(l)
	r.stop()
	var size int64
	for _, file := range must(filepath.Glob(filepath.Join(config.Data, "pages.*"))) {
		size += must(os.Stat(file)).Size()
	}
	if state := must(os.Stat(filepath.Join(config.Data, snapshotFile))).Size(); state > 1000 || size > 5*int64(l.Ledger.Head().Snapshot.Size()) {
		t.Errorf("the snapshot's file takes %d bytes, and its pages %d", state, size)
	}
	again := must(Open(config))
	defer again.folder.Close()
	defer again.port.Close()
	if f := newFollower(again); f.good == nil || f.good.snapshot.Root() != l.Ledger.Head().Snapshot.Root() {
		t.Error("a restart does not find the zone")
	}
}

func TestADamagedPageIsFetchedAgain(t *testing.T) {
	l, config := largeLog(t)
	heard := 0
	config.pages.Damaged = func(error) { heard++ }
	r := run(t, config)
	r.wantPaged(l)
	r.stop()
	f := must(os.OpenFile(filepath.Join(config.Data, "pages.3"), os.O_WRONLY, 0))
	must(f.WriteAt([]byte("rot"), 100))
	f.Close()

	opened := must(Open(config))
	if err := snapshot.CatchDamage(func() error { newFollower(opened).good.snapshot.Scrub(0, 0); return nil }); err == nil || heard != 1 {
		t.Fatalf("the damage gives error %v, and is heard of %d times", err, heard)
	}
	opened.port.Close()
	opened.folder.Close()
	run(t, config).wantPaged(l)
}
