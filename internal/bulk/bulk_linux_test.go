//go:build amd64 || arm64

package bulk

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unsafe"
)

// use gives a test a folder, and afterwards waits for every file to go.
func use(t *testing.T) string {
	dir := t.TempDir()
	if inFile(dir, 4*Large) == nil {
		t.Skip("this file system has no nameless files, or no room")
	}
	collect()
	Use(dir)
	t.Cleanup(func() { folder.Store(nil); collect() })
	return dir
}

func collect() {
	for Mapped() > 0 {
		runtime.GC()
	}
}

// isFile asks the system whether the first byte of data is in a file of dir.
func isFile(t *testing.T, dir string, data []byte) bool {
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		fmt.Sscanf(line, "%x-%x", &from, &to)
		if at := uintptr(unsafe.Pointer(&data[0])); from <= at && at < to {
			return strings.Contains(line, filepath.Base(filepath.Dir(dir)))
		}
	}
	return false
}

func TestAnySliceKeepsItsFileAndNoneOutlivesIt(t *testing.T) {
	dir := use(t)
	data := Make(Large + 5)
	if len(data) != Large+5 || cap(data) != len(data) || data[0] != 0 {
		t.Fatal("it is not what make gives")
	}
	end := data[Large:]
	copy(end, "hello")
	for range 3 { // each of these is gone only after a collection and its finalizers
		held := Mapped()
		for Make(Large + 1); Mapped() > held; {
			runtime.GC()
		}
	}
	if !isFile(t, dir, end) || string(end) != "hello" {
		t.Fatalf("its end is %q, or in no file", end)
	}
	if names, _ := os.ReadDir(dir); len(names) > 0 {
		t.Errorf("a crash would leave %v", names)
	}
	collect()
	if next := make([]byte, Large); isFile(t, dir, next[Large/2:]) {
		t.Error("the heap has a file in it")
	}
}

// On a machine of 512 MiB, a witness ended when it took the addresses for a batch of 570 MB.
func TestAWidenedHeapAsksTheSystemForNothingLarge(t *testing.T) {
	const size = 1 << 30
	var before, after runtime.MemStats
	widen(size)
	runtime.ReadMemStats(&before)
	runtime.KeepAlive(uncleared(size))
	if runtime.ReadMemStats(&after); after.HeapSys > before.HeapSys+size/2 {
		t.Errorf("the heap has grown by %d MiB at once", (after.HeapSys-before.HeapSys)>>20)
	}
}

func TestWithoutAFileItIsPlainMemory(t *testing.T) {
	dir := use(t)
	if (&mapping{size: math.MaxInt / 4}).create(dir) {
		t.Error("it has taken more than the disk has")
	}
	Use(dir + "/missing")
	if data := Make(Large + 1); len(data) != Large+1 || Mapped() != 0 {
		t.Error("there is no plain memory")
	}
}

func TestPilesGiveBackWhatWasAdded(t *testing.T) {
	use(t)
	var piles Piles
	var want [256][]byte
	noise := rand.NewChaCha8([32]byte{})
	for r, size := rand.New(noise), 0; size < 2*plainBytes; {
		pile, data := byte(r.IntN(1+r.IntN(60))), make([]byte, r.IntN(3000))
		noise.Read(data)
		piles.Add(pile, data)
		want[pile], size = append(want[pile], data...), size+len(data)
	}
	if Mapped() == 0 {
		t.Error("all is in plain memory")
	}
	for i := range want {
		if !bytes.Equal(piles.Take(byte(i)), want[i]) || piles.Take(byte(i)) != nil {
			t.Fatalf("pile %d differs", i)
		}
	}
}

func TestAChangedPieceIsNeverGiven(t *testing.T) {
	var arena Arena
	piece := arena.Keep([]byte("cd"))
	if string(piece.Bytes()) != "cd" {
		t.Fatalf("it is %q", piece.Bytes())
	}
	piece.data[1]++
	b := Buffer{Likely: Large + 1}
	b.Add(make([]byte, plainBytes+1))
	b.placed[5]++
	for _, give := range []func(){func() { piece.Bytes() }, func() { b.After(nil) }} {
		func() {
			defer func() {
				if recover() != ErrChanged {
					t.Error("it was given")
				}
			}()
			give()
		}()
	}
}

func TestABufferGivesWhatWasAddedWhateverItGuessed(t *testing.T) {
	dir := use(t)
	want := make([]byte, Large+5000)
	rand.NewChaCha8([32]byte{}).Read(want)
	for i, c := range []struct{ size, likely, likelyHead, files int }{
		{len(want), 2 * Large, 3, 1}, {len(want), 2 * Large, 4, 2}, {len(want), Large + 1, 3, 2},
		{len(want), 0, 3, 1}, {2 * plainBytes, 2 * Large, 3, 1}, {100, 2 * Large, 3, 0},
	} {
		collect()
		collecting := debug.SetGCPercent(-1)
		b := Buffer{Likely: c.likely, LikelyHead: c.likelyHead}
		for part := range slices.Chunk(want[3:c.size], 70_001) {
			b.Add(part)
		}
		got := b.After(want[:3]).Bytes()
		listing.RLock()
		files := len(mappings)
		listing.RUnlock()
		debug.SetGCPercent(collecting)
		if !bytes.Equal(got, want[:c.size]) || files != c.files {
			t.Errorf("%+v: other bytes, or %d files", c, files)
		}
		if kept := Keep(got, fmt.Sprint(dir, "/", i)); kept != (c.size > Large) {
			t.Errorf("%+v: it is kept: %t", c, kept)
		}
		os.Remove(fmt.Sprint(dir, "/", i))
	}
}

func TestOnlyAWholeFileIsKeptAndItOutlastsItsMemory(t *testing.T) {
	dir := use(t)
	path, data := filepath.Join(dir, "kept"), Make(Large+5)
	Copy(data[Large:], []byte("hello"))
	data[7] = 1
	want := bytes.Clone(data)
	if Keep(data[:Large+4], path) || Keep(data[1:], path) || Keep(want, path) {
		t.Fatal("a part of a file is kept, or plain memory")
	}
	if !Keep(data, path) || Keep(data, path+"2") || !bytes.Equal(data, want) {
		t.Fatal("it is not kept, or twice, or the memory has changed")
	}
	collect()
	if got, err := os.ReadFile(path); !bytes.Equal(got, want) {
		t.Errorf("the file has %d other bytes: %v", len(got), err)
	}
}

func TestWhatIsCopiedShowsInTheMemoryAtOnce(t *testing.T) {
	use(t)
	random := rand.NewChaCha8([32]byte{})
	want, got, part := make([]byte, Large+1000), Make(Large+1000), make([]byte, 3*copiedAtOnce+5)
	for _, at := range []int{0, 4097, 5, Large - 7, len(want)} {
		random.Read(part)
		got[at%len(got)], want[at%len(want)] = 1, 1 // so the page is mapped, and dirty
		if n := Copy(got[at:], part); n != copy(want[at:], part) || !bytes.Equal(got, want) {
			t.Fatalf("at %d: %d bytes are copied, or other ones", at, n)
		}
	}
	if n, err := Fill(got[9:], iotest.HalfReader(bytes.NewReader(part))); n != len(part) || err != io.EOF || !bytes.Equal(got[9:][:n], part) {
		t.Errorf("%d of %d bytes are read, with %v, or other ones", n, len(part), err)
	}
	if !writeFile(got[:1], part[:1]) || writeFile(want[:1], part[:1]) {
		t.Error("plain memory and a file are mistaken for each other")
	}
}
