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
	pieces := []Piece{arena.Keep([]byte("b")), arena.Keep(nil), arena.Keep([]byte("cd"))}
	if whole := Join([]byte("a"), pieces).Bytes(); string(whole) != "abcd" {
		t.Fatalf("they make %q", whole)
	}
	pieces[2].data[1]++
	defer func() {
		if recover() != ErrChanged {
			t.Error("it was given")
		}
	}()
	Join(nil, pieces)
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
