package snapshot

import (
	"bytes"
	"reflect"
	"testing"
)

func FuzzParseName(f *testing.F) {
	f.Add(`Ab\.c\032.example.`)
	f.Fuzz(func(t *testing.T, text string) {
		if name, err := ParseName(text); err == nil && (!name.Valid() || must(ParseName(name.String())) != name) {
			t.Fatalf("%q does not come back from %v", name, name)
		}
	})
}

func seedEdits() []Edit {
	return []Edit{
		{Op: Remove, Name: nameOf(1)},
		{Op: Add, Name: nameOf(2), Records: []Record{{typeSOA, 1, make([]byte, 22)}, {1, 300, []byte{1, 2, 3, 4}}}},
		{Op: Replace, Name: nameOf(99), Type: typeRRSIG, Covers: 2, Records: []Record{{typeRRSIG, 0, []byte{0, 2}}}},
		{Op: Advance, Name: nameOf(2)},
	}
}

func FuzzChanges(f *testing.F) {
	s := sample(50)
	f.Add(append(encode(), encode(seedEdits()...)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		changes, err := ParseChanges(data)
		next, applyErr := s.Apply(data)
		if (err == nil) != (applyErr == nil) {
			t.Fatalf("parsing says %v, applying %v", err, applyErr)
		}
		if err != nil {
			return
		}
		var again []byte
		for _, c := range changes {
			again = AppendChange(again, c)
		}
		if !bytes.Equal(again, data) {
			t.Fatal("the same changes have two encodings")
		}
		if must(CheckApply(s.Root(), data, s.ProveApply(data))) != next.Root() {
			t.Fatal("the changes have another effect on their proof")
		}
	})
}

func FuzzParseEdits(f *testing.F) {
	f.Add(AppendEdits(nil, seedEdits()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if edits, err := ParseEdits(data); err == nil && !bytes.Equal(AppendEdits(nil, edits), data) {
			t.Fatal("the same edits have two encodings")
		}
	})
}

// Whatever a proof is accepted as, it says what the snapshot says.
func FuzzProofs(f *testing.F) {
	s, name, changes := sample(30), nameOf(1), encode(seedEdits()...)
	f.Add(s.Prove(name))
	f.Add(s.ProveApply(changes))
	f.Add(s.Part(0, 2))
	f.Fuzz(func(t *testing.T, proof []byte) {
		if records, err := CheckLookup(s.Root(), name, proof); err == nil && !reflect.DeepEqual(records, s.Lookup(name)) {
			t.Fatal("a wrong lookup")
		}
		if root, err := CheckApply(s.Root(), changes, proof); err == nil && root != must(s.Apply(changes)).Root() {
			t.Fatal("a wrong root")
		}
		a := must(NewAssembler(s.Root(), 2))
		if a.Add(0, proof) == nil && (a.Add(1, s.Part(1, 2)) != nil || a.Snapshot().Size() != s.Size()) {
			t.Fatal("a wrong part")
		}
		// A dishonest authority can sign the hash of any trie that decodes.
		d := decoder{r: bytes.NewReader(proof)}
		if n := d.subtree(key{}, 0, Hash{}); d.err == nil {
			CheckLookup(n.sum(), name, proof)
			CheckApply(n.sum(), changes, proof)
		}
	})
}

func FuzzRead(f *testing.F) {
	for _, n := range []int{0, 1, 30} {
		var file bytes.Buffer
		must(sample(n).WriteTo(&file))
		f.Add(file.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Read(bytes.NewReader(data)); err == nil && must(Empty().Apply(encode(Diff(Empty(), s)...))).Root() != s.Root() {
			t.Fatal("the root is not that of the records")
		}
	})
}
