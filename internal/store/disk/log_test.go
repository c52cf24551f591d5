package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"
)

const testLogSize = 8 * sectorSize

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sameRecords(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }

// Before every write of a random run, the power is cut in a copy of the disk. The
// copy must hold what was last acknowledged, or a write that was tried since.
func TestLogSurvivesACrashAtEveryWrite(t *testing.T) { crashLog(t, Lost) }

func TestLogSurvivesDroppedPages(t *testing.T) { crashLog(t, Dropped) }

func crashLog(t *testing.T, lost Fault) {
	for seed := range uint64(300) {
		r, m := rand.New(rand.NewPCG(seed, 0)), new(Memory)
		allowed := [][][]byte{nil}
		reopen := func(m *Memory) (*Log, [][]byte) {
			l, records, err := OpenLog(m, "log", testLogSize)
			if err != nil || !slices.ContainsFunc(allowed, func(a [][]byte) bool { return sameRecords(a, records) }) {
				t.Fatalf("seed %d: the log came back with %.12q and error %v, not one of %.12q", seed, records, err, allowed)
			}
			return l, records
		}
		hook := func(Op) Fault {
			copied := m.Clone()
			copied.Crash(r)
			reopen(copied)
			if seed%2 == 1 && r.IntN(6) == 0 {
				return []Fault{lost, Hidden}[r.IntN(2)]
			}
			return Works
		}
		m.OnWrite(hook)
		l, held := reopen(m)
		for step := range 40 {
			if r.IntN(10) == 0 {
				m.OnWrite(nil)
				m.Crash(r)
				l, held = reopen(m)
				allowed = [][][]byte{held}
				m.OnWrite(hook)
			}
			record := fmt.Appendf(nil, "%d %s", step, bytes.Repeat([]byte{byte(step)}, r.IntN(1<<r.IntN(15))))
			write, next := l.Append, append(slices.Clone(held), record, nil)
			if l.Full() || r.IntN(8) == 0 {
				write, next = l.Rewrite, [][]byte{record, nil}
			}
			if allowed = append(allowed, next); write(record, nil) == nil {
				held, allowed = next, [][][]byte{next}
			}
		}
	}
}

func filledLog(t testing.TB) (*Memory, [][]byte) {
	m := new(Memory)
	l, _, err := OpenLog(m, "log", testLogSize)
	check(t, err)
	records := [][]byte{[]byte("first"), bytes.Repeat([]byte("long"), 300), []byte("last")}
	check(t, l.Append([]byte("from an older epoch")))
	check(t, l.Rewrite(records[0]))
	check(t, l.Append(records[1]))
	check(t, l.Append(records[2]))
	return m, records
}

// Even in the last record, damage must not pass for a write that was cut short.
func TestLogNeverLosesARecordQuietly(t *testing.T) {
	m, want := filledLog(t)
	harmInEveryWay(t, m, want)

	// The same once the file has grown, and when a Rewrite is all that it holds.
	l, _, err := OpenLog(m, "log", testLogSize)
	check(t, err)
	more := [][]byte{make([]byte, testLogSize), []byte("past the first size")}
	check(t, errors.Join(l.Append(more[0]), l.Append(more[1])))
	harmInEveryWay(t, m, append(want, more...))
	check(t, l.Rewrite(want[0]))
	harmInEveryWay(t, m, want[:1])
}

func harmInEveryWay(t *testing.T, m *Memory, want [][]byte) {
	try := func(what string, harm func(*Memory)) {
		harmed := m.Clone()
		harm(harmed)
		_, got, err := OpenLog(harmed, "log", testLogSize)
		if !errors.Is(err, ErrCorrupt) && (err != nil || !sameRecords(got, want)) {
			t.Fatalf("%s: got %d records and error %v", what, len(got), err)
		}
	}
	for _, name := range must(m.List()) {
		for at, b := range must(ReadFile(m, name)) {
			try(fmt.Sprint("a bit flipped in ", name, " at ", at), func(m *Memory) {
				must(must(m.Open(name)).WriteAt([]byte{b ^ 1<<(at%8)}, int64(at)))
			})
		}
		try(name+" deleted", func(m *Memory) { check(t, m.Remove(name)) })
		size := len(must(ReadFile(m, name)))
		for from := 0; from < size; from += sectorSize / 2 {
			try(fmt.Sprint(name, " cut short at ", from), func(m *Memory) { check(t, must(m.Open(name)).Truncate(int64(from))) })
			for _, length := range []int{sectorSize, size - from} {
				try(fmt.Sprint(name, " with ", length, " zeros at ", from), func(m *Memory) {
					must(must(m.Open(name)).WriteAt(make([]byte, length), int64(from)))
				})
			}
		}
	}
}

func TestDamagedLogTakesOnlyARewrite(t *testing.T) {
	m, want := filledLog(t)
	must(must(m.Open("log.0")).WriteAt([]byte("x"), 4*sectorSize+20))
	l, got, err := OpenLog(m, "log", testLogSize)
	if !errors.Is(err, ErrCorrupt) || !sameRecords(got, want[:2]) {
		t.Fatalf("got %d records and error %v", len(got), err)
	}
	if err := l.Append(nil); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Append: %v", err)
	}
	check(t, l.Rewrite(want[2]))
	m.Crash(nil)
	if _, got, err = OpenLog(m, "log", testLogSize); err != nil || !sameRecords(got, want[2:]) {
		t.Fatalf("got %q and error %v", got, err)
	}
}

func TestLogOnlyOverwrites(t *testing.T) {
	m := new(Memory)
	l, _, err := OpenLog(m, "log", testLogSize)
	check(t, err)
	check(t, l.Append(nil))
	var ops []string
	m.OnWrite(func(op Op) Fault { ops = append(ops, op.Kind); return Works })
	for range 100 {
		write := l.Append
		if ops = nil; l.Full() {
			write = l.Rewrite
		}
		check(t, write(make([]byte, 400)))
		if !reflect.DeepEqual(ops, []string{"write", "sync"}) {
			t.Fatalf("a record took %q", ops)
		}
	}
	for _, name := range must(m.List()) {
		if size := len(must(ReadFile(m, name))); size != testLogSize {
			t.Errorf("%s has %d bytes", name, size)
		}
	}
}

// The Rewrite reaches the disk though it reports failure, and the process is
// restarted with its page cache before the power goes.
func TestAFailedRewriteDoesNotComeBackOverLaterRecords(t *testing.T) {
	m, records := filledLog(t)
	l, _, err := OpenLog(m, "log", testLogSize)
	check(t, err)
	m.OnWrite(func(op Op) Fault {
		if op.Kind == "sync" {
			return Hidden
		}
		return Works
	})
	if l.Rewrite([]byte("failed")) == nil {
		t.Fatal("the Rewrite did not fail")
	}
	m.OnWrite(nil)

	l, _, err = OpenLog(m, "log", testLogSize)
	check(t, err)
	check(t, l.Append([]byte("later")))
	m.Crash(nil)
	if _, got, err := OpenLog(m, "log", testLogSize); err != nil || !sameRecords(got, append(records, []byte("later"))) {
		t.Errorf("the log came back with %.12q and error %v", got, err)
	}
}

func TestLogOfAnotherVersion(t *testing.T) {
	m := new(Memory)
	check(t, WriteFile(m, "log.0", nil))
	check(t, WriteFile(m, "log.1", makeFrame(nil, 1, 0, [][]byte{Seal("halden-log/v3", nil)})))
	if _, _, err := OpenLog(m, "log", testLogSize); !errors.Is(err, ErrVersion) {
		t.Fatal(err)
	}
}

func FuzzLog(f *testing.F) {
	m, _ := filledLog(f)
	f.Add(must(ReadFile(m, "log.0")), must(ReadFile(m, "log.1")), true)
	f.Add([]byte{}, makeFrame(nil, 1, 0, [][]byte{Seal(logFormat, nil), []byte("record")}), false)
	f.Fuzz(func(t *testing.T, first, second []byte, mend bool) {
		m := new(Memory)
		for i, data := range [][]byte{slices.Clone(first), slices.Clone(second)} {
			// Without good checksums the fuzzer would get no further than them.
			for s := range slices.Chunk(data, sectorSize) {
				if mend && len(s) == sectorSize && be.Uint32(s) != 0 {
					be.PutUint32(s, Checksum(s[4:]))
				}
			}
			check(t, WriteFile(m, fmt.Sprint("log.", i), data))
		}
		l, before, err := OpenLog(m, "log", testLogSize)
		if err != nil {
			return
		}
		check(t, l.Append([]byte("more")))
		if _, after, err := OpenLog(m, "log", testLogSize); err == nil && (len(after) <= len(before) || string(after[len(before)]) != "more") {
			t.Fatalf("%q became %q", before, after)
		}
	})
}

func TestAFailedReadIsNotADamagedLog(t *testing.T) {
	m, want := filledLog(t)
	for failing, reads := 1, 1; failing <= reads; failing++ {
		reads = 0
		m.OnRead(func(Op) Fault {
			if reads++; reads == failing {
				return Lost
			}
			return Works
		})
		if _, got, err := OpenLog(m, "log", testLogSize); errors.Is(err, ErrCorrupt) || err == nil && !sameRecords(got, want) {
			t.Fatalf("when read %d fails, it has %d records and error %v", failing, len(got), err)
		}
		reads = max(reads, 6) // an open, a size and a read for each file
	}
}

func TestMemoryDropsOnlyWhatAFailedSyncDidNotWrite(t *testing.T) {
	m := new(Memory)
	f, sector := must(m.Create("f")), bytes.Repeat([]byte{1}, sectorSize)
	check(t, f.WriteSectors(sector, 0))
	m.OnWrite(func(op Op) Fault { return map[string]Fault{"sync": Lost}[op.Kind] })
	f.WriteSectors(sector, sectorSize)
	must(f.WriteAt(sector, 2*sectorSize))
	m.DropPages()
	if got := must(ReadFile(m, "f")); !bytes.Equal(got, slices.Concat(sector, make([]byte, sectorSize), sector)) {
		t.Errorf("it holds %x", got)
	}
}

// copyingWhenFull is like a full btrfs, which refuses to overwrite.
type copyingWhenFull struct{ *Memory }

type unwritableFile struct{ File }

func (d copyingWhenFull) Open(name string) (File, error) {
	f, err := d.Memory.Open(name)
	return unwritableFile{f}, err
}

func (unwritableFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }
func (unwritableFile) WriteSectors([]byte, int64) error   { return syscall.ENOSPC }

// F3013
func TestALogOpensOnADiskThatRefusesToOverwrite(t *testing.T) {
	m, want := filledLog(t)
	_, got, err := OpenLog(copyingWhenFull{m}, "log", testLogSize)
	if err != nil || !sameRecords(got, want) {
		t.Fatalf("it has %d records and error %v", len(got), err)
	}
}

// The process is killed after a failed sync, before it can strike the record out.
func TestAFullDiskShowsNoRecordThatIsOnlyInMemory(t *testing.T) {
	m, want := filledLog(t)
	log, _, err := OpenLog(m, "log", testLogSize)
	check(t, err)
	failed := false
	m.OnWrite(func(op Op) Fault {
		failed = failed || op.Kind == "sync"
		return map[bool]Fault{true: Lost}[failed]
	})
	if log.Append([]byte("unsynced")) == nil {
		t.Fatal("the sync has worked")
	}
	m.OnWrite(nil)
	if _, got, err := OpenLog(copyingWhenFull{m}, "log", testLogSize); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("it has %d records and error %v", len(got), err)
	}
	_, got, err := OpenLog(copyingWhenFull{m}, "log", testLogSize)
	if err != nil || !sameRecords(got, want) {
		t.Fatalf("the next start has %d records and error %v", len(got), err)
	}
}
