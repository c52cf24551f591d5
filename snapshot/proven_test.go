package snapshot

import (
	"bytes"
	"fmt"
	"io"
	"testing"
)

// provenOf returns a snapshot of so many names, and its proven form.
func provenOf(t testing.TB, names int) (*Snapshot, []byte) {
	var c Change
	for i := range names {
		name, _ := ParseName(fmt.Sprint("n", i))
		c.Edits = append(c.Edits, Edit{Op: Add, Name: name, Records: []Record{{Type: 10, Data: make([]byte, 200)}}})
	}
	var changes []byte
	if names > 0 {
		changes = AppendChange(nil, c)
	}
	s, err := Empty().Apply(changes)
	if err != nil {
		t.Fatal(err)
	}
	var data bytes.Buffer
	Proven{s}.WriteTo(&data)
	return s, data.Bytes()
}

func TestAProvenSnapshotFailsSoonAfterItsFirstFalseByte(t *testing.T) {
	for _, names := range []int{0, 1, 2, 4000} {
		s, data := provenOf(t, names)
		if got, err := ReadProven(bytes.NewReader(data), s.Root()); err != nil || got.Root() != s.Root() || got.Len() != names {
			t.Fatalf("%d names: %v", names, err)
		}
		for at := 0; at < len(data); at += 1 + at/20 {
			data[at] ^= 1
			r := bytes.NewReader(data)
			if _, err := ReadProven(r, s.Root()); err == nil || len(data)-r.Len() > at+100_000 {
				t.Fatalf("%d names: byte %d is false, and %d were read: %v", names, at, len(data)-r.Len(), err)
			}
			data[at] ^= 1
		}
	}
}

func FuzzReadProven(f *testing.F) {
	s, data := provenOf(f, 30)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := ReadProven(bytes.NewReader(data), s.Root()); err == nil && len(Diff(s, got)) > 0 {
			t.Error("it is another snapshot")
		}
	})
}

// A brokenSink counts the writes that it has refused.
type brokenSink struct{ refused int }

func (b *brokenSink) Write([]byte) (int, error) { return 0, b.WriteByte(0) }
func (b *brokenSink) WriteByte(byte) error      { b.refused++; return io.ErrClosedPipe }

// Or else a reader that hangs up would cost a walk through the whole zone.
func TestWritingStopsAtTheFirstError(t *testing.T) {
	s, _ := provenOf(t, 4000)
	var w brokenSink
	if writeWhole(&w, s.root); w.refused > 1 {
		t.Errorf("%d writes were tried", w.refused)
	}
}
