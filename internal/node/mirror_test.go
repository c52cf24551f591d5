package node

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

func witnessIn(t *testing.T) *config.Witness {
	c := new(config.Witness)
	c.Data = filepath.Join(t.TempDir(), "data")
	return c
}

// Such as /srv/mirror, beside data in /srv/halden. Not even root can make a folder in /proc.
func TestAStrangersFolderNamedMirrorStopsNoWitness(t *testing.T) {
	c, roster, log := witnessIn(t), testnet.New(4, 3).Roster, slog.New(slog.DiscardHandler)
	testnet.Must(0, os.Symlink("/proc", config.MirrorBeside(c.Data)))
	t.Setenv(config.MirrorVariable, "")
	if folder, err := openMirror(c, roster, "w0", log); folder != nil || err != nil {
		t.Errorf("it got %v and %v", folder, err)
	}
	t.Setenv(config.MirrorVariable, "/proc")
	if _, err := openMirror(c, roster, "w0", log); err == nil {
		t.Error("it goes without the mirror that its operator asked for")
	}
}

func TestEachWitnessOfEachLogHasItsOwnMirror(t *testing.T) {
	c, one, another := witnessIn(t), testnet.New(4, 3).Roster, testnet.New(5, 4).Roster
	testnet.Must(0, os.Mkdir(config.MirrorBeside(c.Data), 0o700))
	t.Setenv(config.MirrorVariable, "")
	open := func(roster *cosign.Roster, name string) error {
		folder, err := openMirror(c, roster, name, slog.New(slog.DiscardHandler))
		if folder != nil {
			t.Cleanup(func() { folder.Close() })
		}
		return err
	}
	if err := errors.Join(open(one, "w0"), open(one, "w1"), open(another, "w0")); err != nil {
		t.Fatal(err)
	}
	if err := open(one, "w0"); !errors.Is(err, disk.ErrInUse) {
		t.Errorf("a second copy of one witness got %v", err)
	}
}

func TestAMirrorThatIsLeftBehindVouchesForNothing(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	another := testnet.Must(disk.OpenVolatile(t.TempDir()))
	defer another.Close()
	for name, leave := range map[string]func(disk.FS) error{
		"a restart":              nil,
		"an export":              LeaveMirror,
		"a run without a mirror": func(data disk.FS) error { return switchMirror(data, nil, log) },
		"a run with another":     func(data disk.FS) error { return switchMirror(data, another, log) },
	} {
		data, dir, want := new(disk.Memory), t.TempDir(), disk.Original
		run := func() disk.Origin {
			mirror := testnet.Must(disk.OpenVolatile(dir))
			defer mirror.Close()
			testnet.Must(0, switchMirror(data, mirror, log))
			record, _, origin, err := disk.OpenMarked(mirror, "record", 1<<10)
			testnet.Must(0, errors.Join(err, record.Rewrite([]byte("a vote")), record.Close()))
			return origin
		}
		if run(); leave != nil {
			testnet.Must(0, leave(data))
			want = disk.Restored
		}
		if origin := run(); origin != want {
			t.Errorf("after %s the mirror's origin is %v, want %v", name, origin, want)
		}
	}
}

// Only a sync that is really made fails on a folder that is closed.
func TestAMirrorThatTheOperatorNamesIsSynced(t *testing.T) {
	t.Setenv(config.MirrorVariable, t.TempDir())
	folder := testnet.Must(openMirror(witnessIn(t), testnet.New(4, 3).Roster, "w0", slog.New(slog.DiscardHandler)))
	if folder.Close(); folder.Sync() == nil {
		t.Error("it would not outlast a power cut")
	}
}

func TestAMirrorThatNoExportCouldHaveFoundVouchesForNothing(t *testing.T) {
	mirror := testnet.Must(disk.OpenVolatile(t.TempDir()))
	defer mirror.Close()
	record, _, _, err := disk.OpenMarked(mirror, "record", 1<<10)
	testnet.Must(0, errors.Join(err, record.Rewrite([]byte("a vote")), record.Close()))
	testnet.Must(0, switchMirror(new(disk.Memory), mirror, slog.New(slog.DiscardHandler)))
	record, _, origin, err := disk.OpenMarked(mirror, "record", 1<<10)
	if testnet.Must(0, errors.Join(err, record.Close())); origin != disk.Restored {
		t.Errorf("its origin is %v", origin)
	}
}

// F2472.
func TestAnExportThatCannotSeeTheMirrorIsRefused(t *testing.T) {
	if bootID() == "" {
		prereq.Missing(t, "the system does not name its boots")
	}
	log := slog.New(slog.DiscardHandler)
	for story, want := range map[string]bool{"in sight": false, "out of sight": true, "moved along": false, "lost in a boot": false} {
		data, dir := new(disk.Memory), filepath.Join(t.TempDir(), "mirror")
		run := func(dir string) {
			mirror := testnet.Must(disk.OpenVolatile(dir))
			testnet.Must(0, errors.Join(switchMirror(data, mirror, log), mirror.Close()))
		}
		testnet.Must(0, witness.Create(data, "w0"))
		if run(dir); story != "in sight" {
			testnet.Must(0, os.Rename(dir, dir+"-elsewhere"))
		}
		switch story {
		case "moved along":
			run(dir + "-elsewhere")
		case "lost in a boot":
			testnet.Must(0, disk.WriteFile(data, mirrorNote, []byte(dir+"\x00another boot")))
		}
		if err := LeaveMirror(data); (err != nil) != want || witness.EndSitOut(data) == nil {
			t.Errorf("with its mirror %s it sits out, or gets %v", story, err)
		}
	}
}

// vouchesAfter reports whether a mirror passes for the original after that has happened between two runs with it.
func vouchesAfter(t *testing.T, between func(dir string, run func() disk.Origin)) bool {
	data, dir := new(disk.Memory), filepath.Join(t.TempDir(), "mirror")
	testnet.Must(0, witness.Create(data, "w0"))
	run := func() disk.Origin {
		mirror := testnet.Must(disk.OpenVolatile(dir))
		defer mirror.Close()
		testnet.Must(0, switchMirror(data, mirror, slog.New(slog.DiscardHandler)))
		record, _, origin, err := disk.OpenMarked(mirror, "record", 1<<10)
		testnet.Must(0, errors.Join(err, record.Rewrite([]byte("a vote")), record.Close()))
		return origin
	}
	run()
	between(dir, run)
	satOut := witness.EndSitOut(data) == nil
	return run() == disk.Original && !satOut
}

// Its disk may not have been mounted for a while after the boot.
func TestAMirrorOfAnEarlierBootVouchesForNothing(t *testing.T) {
	if vouchesAfter(t, func(dir string, _ func() disk.Origin) {
		note := testnet.Must(os.ReadFile(filepath.Join(dir, mirrorNote)))
		testnet.Must(0, os.WriteFile(filepath.Join(dir, mirrorNote), bytes.Replace(note, []byte(bootID()), []byte("another boot"), 1), 0o600))
	}) {
		t.Error("it passes for the original")
	}
}

// F2472. The peers then keep the mirror from vouching, which package witness tests.
func TestARunWithoutTheMirrorOfThisBootIsANewIncarnation(t *testing.T) {
	if bootID() == "" {
		prereq.Missing(t, "the system does not name its boots")
	}
	for story, want := range map[string]bool{"in sight": false, "unmounted": true, "another in its place": true, "none in its place": true, "lost in a boot": false} {
		data, dir := new(disk.Memory), filepath.Join(t.TempDir(), "mirror")
		run := func(dir string) (owner []byte) {
			var mirror *disk.Folder
			if dir != "" {
				mirror = testnet.Must(disk.OpenVolatile(dir))
				defer mirror.Close()
			}
			testnet.Must(0, switchMirror(data, mirror, slog.New(slog.DiscardHandler)))
			return testnet.Must(disk.ReadFile(data, "record-owner"))
		}
		testnet.Must(0, witness.Create(data, "w0"))
		before := run(dir)
		if story != "in sight" {
			testnet.Must(0, os.Rename(dir, dir+"-unmounted"))
		}
		switch story {
		case "another in its place":
			dir += "-another"
		case "none in its place":
			dir = ""
		case "lost in a boot":
			testnet.Must(0, disk.WriteFile(data, mirrorNote, []byte(dir+"\x00another boot")))
		}
		if renewed := !bytes.Equal(run(dir), before); renewed != want {
			t.Errorf("with its mirror %s, it is a new incarnation: %v", story, renewed)
		}
	}
}

// F3014.
func TestEveryStartFindsTheMirrorMissingUntilTheDiskHasNotedThat(t *testing.T) {
	if bootID() == "" {
		prereq.Missing(t, "the system does not name its boots")
	}
	data, dir := new(disk.Memory), filepath.Join(t.TempDir(), "mirror")
	run := func() error {
		mirror := testnet.Must(disk.OpenVolatile(dir))
		defer mirror.Close()
		return switchMirror(data, mirror, slog.New(slog.DiscardHandler))
	}
	testnet.Must(0, errors.Join(witness.Create(data, "w0"), run(), os.RemoveAll(dir)))
	data.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	for start := range 2 {
		if err := run(); !errors.Is(err, witness.ErrNotRenewed) {
			t.Errorf("start %d got %v", start, err)
		}
	}
}
