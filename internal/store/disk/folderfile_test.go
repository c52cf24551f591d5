package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func openScratchFolder(t *testing.T) (*Folder, string) {
	path := t.TempDir()
	d := must(OpenFolder(path))
	t.Cleanup(func() { d.Close() })
	return d, path
}

func filled(sectors int, with byte) []byte {
	data := newSectors(sectors * sectorSize)
	copy(data, bytes.Repeat([]byte{with}, len(data)))
	return data
}

// Sectors go around the page cache, and readers must not be left with its old pages.
func TestSectorsAndPlainWritesSeeEachOther(t *testing.T) {
	d, _ := openScratchFolder(t)
	var all sync.WaitGroup
	for _, name := range []string{"a", "b", "c"} {
		f := must(d.Create(name))
		defer f.Close()
		all.Go(func() {
			want := make([]byte, 24*sectorSize)
			must(f.WriteAt(want, 0))
			for i := range 60 {
				data, at := filled(1+i%4, byte(i+1)), i*7%20*sectorSize
				if copy(want[at:], data); i%3 == 0 {
					must(f.WriteAt(data, int64(at)))
				} else {
					must(0, f.WriteSectors(data, int64(at)))
				}
				if !bytes.Equal(must(ReadFile(d, name)), want) {
					t.Errorf("%s is wrong after write %d", name, i)
					return
				}
			}
		})
	}
	all.Wait()
}

// A disk with larger sectors refuses ours, as any disk refuses this odd place.
func TestSectorsThatTheDiskRefusesAreWrittenPlainly(t *testing.T) {
	d, _ := openScratchFolder(t)
	f := must(d.Create("file"))
	defer f.Close()
	check(t, f.WriteSectors(filled(2, 'a'), 0))
	check(t, f.WriteSectors(filled(1, 'b'), 1))
	if got := must(ReadFile(d, "file")); string(got[:2]) != "ab" || string(got[sectorSize:][:2]) != "ba" {
		t.Errorf("got %q", got)
	}
}

func TestSectorsGoToTheFileThatWasOpened(t *testing.T) {
	d, path := openScratchFolder(t)
	f := must(d.Create("file"))
	defer f.Close()
	check(t, d.Rename("file", "moved"))
	check(t, os.WriteFile(filepath.Join(path, "file"), nil, 0o600))
	check(t, f.WriteSectors(filled(1, 'a'), 0))
	if len(must(ReadFile(d, "file"))) != 0 || len(must(ReadFile(d, "moved"))) != sectorSize {
		t.Error("they went to the file that took its name")
	}
}

func TestSectorsAreRefusedByAClosedFile(t *testing.T) {
	d, _ := openScratchFolder(t)
	for _, used := range []bool{false, true} {
		f := must(d.Create("file"))
		if used {
			check(t, f.WriteSectors(filled(1, 'a'), 0))
		}
		check(t, f.Close())
		if f.WriteSectors(filled(1, 'b'), 0) == nil {
			t.Error("no error")
		}
	}
}
