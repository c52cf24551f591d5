package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestWriteFileIsAtomic(t *testing.T) {
	old, next := bytes.Repeat([]byte("old"), 900), bytes.Repeat([]byte("new"), 500)
	for seed := range uint64(200) {
		r, m := rand.New(rand.NewPCG(seed, 0)), new(Memory)
		check(t, WriteFile(m, "file", old))
		afterCrash := func() []byte {
			copied := m.Clone()
			copied.Crash(r)
			return must(ReadFile(copied, "file"))
		}
		m.OnWrite(func(op Op) Fault {
			if got := afterCrash(); !bytes.Equal(got, old) && !bytes.Equal(got, next) {
				t.Fatalf("seed %d: a crash before %v left a mixture", seed, op)
			}
			return Fault(max(0, r.IntN(12)-9))
		})
		for WriteFile(m, "file", next) != nil {
		}
		if !bytes.Equal(afterCrash(), next) {
			t.Fatalf("seed %d: the new file was not durable", seed)
		}
	}
}

// The other tests prove nothing unless the fake disk does lose and tear writes.
func TestMemoryMisbehaves(t *testing.T) {
	m := new(Memory)
	check(t, WriteFile(m, "file", bytes.Repeat([]byte("a"), 2*sectorSize)))
	f := must(m.Open("file"))
	must(f.WriteAt(bytes.Repeat([]byte("b"), 2*sectorSize), 0))
	seen := map[string]bool{}
	for seed := range uint64(100) {
		copied := m.Clone()
		copied.Crash(rand.New(rand.NewPCG(seed, 0)))
		data := must(ReadFile(copied, "file"))
		seen[string(data[sectorSize-1:sectorSize+1])] = true
	}
	if len(seen) != 4 {
		t.Errorf("crashes left only %v", seen)
	}

	m.OnWrite(func(Op) Fault { return Lost })
	if f.Sync() == nil {
		t.Error("the sync did not fail")
	}
	m.OnWrite(nil)
	check(t, f.Sync())
	check(t, must(m.Create("unnamed")).Sync())
	m.Crash(nil)
	if must(ReadFile(m, "file"))[0] != 'a' {
		t.Error("a second sync made up for a failed one")
	}
	if names := must(m.List()); len(names) != 1 {
		t.Errorf("the folder was never synced, but holds %q", names)
	}
	if f.Sync() == nil {
		t.Error("a file is still open after a crash")
	}
}

func TestFolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "data")
	d := must(OpenFolder(path))
	if _, err := OpenFolder(path); !errors.Is(err, ErrInUse) {
		t.Fatalf("opening it twice: %v", err)
	}
	l, _, err := OpenLog(d, "log", testLogSize)
	check(t, errors.Join(err, l.Append([]byte("record")), l.Close(), WriteFile(d, "file", nil), d.Remove("none"), d.Close()))

	d = must(OpenFolder(path))
	defer d.Close()
	l, records, err := OpenLog(d, "log", testLogSize)
	if err != nil || !sameRecords(records, [][]byte{[]byte("record")}) {
		t.Fatalf("got %q and error %v", records, err)
	}
	check(t, l.Close())
	if names := must(d.List()); !slices.Equal(names, []string{"file", "log.0", "log.1"}) {
		t.Errorf("it holds %q", names)
	}
	if _, err := d.Open("none"); !errors.Is(err, fs.ErrNotExist) {
		t.Error(err)
	}
}

func TestClaim(t *testing.T) {
	m := new(Memory)
	check(t, Claim(m, "a.example", "witness w"))
	check(t, Claim(m, "a.example", "witness w"))
	refused := func(origin, owner, want string) {
		t.Helper()
		if err := Claim(m, origin, owner); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	refused("b.example", "witness w", `belongs to "witness w" of log "a.example"`)
	refused("a.example", "authority", "choose another folder")
	check(t, WriteFile(m, identityFile, []byte("halden-data/v2\n")))
	refused("a.example", "witness w", "release of halden")
	check(t, WriteFile(m, identityFile, []byte("?")))
	refused("a.example", "witness w", "delete that file")
}

func FuzzFiles(f *testing.F) {
	f.Add(Seal("format/v1", []byte("data")))
	f.Add([]byte(identityFormat + "\norigin a\nowner b\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if inner, err := Unseal("format/v1", data); err == nil && len(inner) > 0 && !bytes.Equal(Seal("format/v1", inner), data) {
			t.Error("two files hold the same data")
		}
		m := new(Memory)
		check(t, WriteFile(m, identityFile, data))
		if Claim(m, "a", "b") == nil && Claim(m, "a", "c") == nil {
			t.Error("a folder has two owners")
		}
	})
}

// The file has no checksum, so damage can make it name another log, owner or format.
func TestEveryFlippedBitOfTheIdentityNamesTheFileAndTheCure(t *testing.T) {
	m := new(Memory)
	check(t, Claim(m, "a.example", "witness w"))
	sound := must(ReadFile(m, identityFile))
	for bit := range 8 * len(sound) {
		data := slices.Clone(sound)
		data[bit/8] ^= 1 << (bit % 8)
		check(t, WriteFile(m, identityFile, data))
		if err := Claim(m, "a.example", "witness w"); err == nil || !strings.Contains(err.Error(), `"identity"`) || !strings.Contains(err.Error(), "delete that file") {
			t.Fatalf("%q gives %v", data, err)
		}
	}
}
