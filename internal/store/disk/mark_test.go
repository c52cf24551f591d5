package disk

import (
	"math/rand/v2"
	"testing"
)

func openMarked(t testing.TB, fsys FS) (*Log, Origin) {
	t.Helper()
	l, _, origin, err := OpenMarked(fsys, "log", 16<<10)
	if err != nil {
		t.Fatal(err)
	}
	return l, origin
}

// The power is cut before every call to the disk, and a tenth of the calls fail, some after they have taken effect.
func TestNoCrashOrFailedWritePassesForARestore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		m, r := new(Memory), rand.New(rand.NewPCG(seed, 0))
		for range 4 {
			m.OnWrite(nil)
			l, _ := openMarked(t, m)
			m.OnWrite(func(op Op) Fault {
				killed, cut := m.Clone(), m.Clone()
				cut.Crash(r)
				for _, after := range []*Memory{killed, cut} {
					if _, origin := openMarked(t, after); origin == Restored {
						t.Fatalf("seed %d: a crash before %+v passes for a restore", seed, op)
					}
				}
				if r.IntN(10) > 0 {
					return Works
				}
				return []Fault{Lost, Hidden}[r.IntN(2)]
			})
			for range 6 {
				[]func(...[]byte) error{l.Append, l.Append, l.Rewrite}[r.IntN(3)]([]byte("a record"))
			}
		}
	}
}

func BenchmarkMark(b *testing.B) {
	for _, name := range []string{"unmarked", "marked"} {
		b.Run(name, func(b *testing.B) {
			folder, err := OpenFolder(b.TempDir())
			if err != nil {
				b.Fatal(err)
			}
			defer folder.Close()
			l, _ := openMarked(b, folder)
			defer l.Close()
			if name == "unmarked" {
				l.mark = nil
			}
			for b.Loop() {
				write := l.Append
				if l.Full() {
					write = l.Rewrite
				}
				if err := write(make([]byte, 900)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// An overlay gives a file of its lower layer a new identity when that is first renamed.
type overlay struct {
	FS
	identity string
}

func (o *overlay) Identity(string) (Identity, error) { return Identity{Word: o.identity}, nil }

func (o *overlay) Rename(from, to string) error {
	o.identity = "upper"
	return o.FS.Rename(from, to)
}

func TestAMarkThatIsCopiedUpIsNoRestore(t *testing.T) {
	t.Parallel()
	lower := new(Memory)
	merged := &overlay{lower, "0"}
	for _, fsys := range []FS{lower, merged} {
		l, _ := openMarked(t, fsys)
		if err := l.Rewrite([]byte("a record")); err != nil {
			t.Fatal(err)
		}
	}
	if _, origin := openMarked(t, merged); origin != Original {
		t.Error("it passes for one")
	}
}
