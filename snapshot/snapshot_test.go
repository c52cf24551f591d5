package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func nameOf(i int) Name { return must(ParseName(fmt.Sprint("n", i))) }

func encode(edits ...Edit) []byte { return AppendChange(nil, Change{Edits: edits}) }

// sample returns a snapshot of n names with about 100 bytes each.
func sample(n int) *Snapshot {
	var edits []Edit
	for i := range n {
		edits = append(edits, Edit{Op: Add, Name: nameOf(i), Records: []Record{{16, 60, fmt.Appendf(nil, "%90d", i)}}})
	}
	return must(Empty().Apply(encode(edits...)))
}

// A model follows docs/spec-snapshot.md as plainly as it can, and shares no
// logic with the trie.
type model map[Name][]Record

func (m model) apply(e Edit) {
	same := func(a Record) func(Record) bool {
		return func(b Record) bool { return a.Type == b.Type && bytes.Equal(a.Data, b.Data) }
	}
	records := slices.DeleteFunc(slices.Clone(m[e.Name]), func(r Record) bool {
		selected := e.Type == 0 || e.Type == r.Type && (e.Covers == 0 || e.Covers == r.Covers())
		return selected && (e.Op == Replace || len(e.Records) == 0) || slices.ContainsFunc(e.Records, same(r))
	})
	for _, r := range e.Records {
		if e.Op != Remove && !slices.ContainsFunc(records, same(r)) {
			records = append(records, r)
		}
	}
	slices.SortFunc(records, func(a, b Record) int {
		return bytes.Compare(append([]byte{byte(a.Type)}, a.Data...), append([]byte{byte(b.Type)}, b.Data...))
	})
	if m[e.Name] = records; len(records) == 0 {
		delete(m, e.Name)
	}
}

func (m model) hash(names []Name, depth int) Hash {
	if len(names) == 0 {
		return Hash{}
	}
	if len(names) == 1 {
		var list []byte
		for _, r := range m[names[0]] {
			for _, n := range []int{int(r.Type), int(r.TTL), len(r.Data)} {
				list = binary.AppendUvarint(list, uint64(n))
			}
			list = append(list, r.Data...)
		}
		return sha256.Sum256(append(binary.AppendUvarint([]byte("\x02"+names[0]), uint64(len(list))), list...))
	}
	var sides [2][]Name
	for _, name := range names {
		bit := sha256.Sum256([]byte(name))[depth/8] >> (7 - depth%8) & 1
		sides[bit] = append(sides[bit], name)
	}
	left, right := m.hash(sides[0], depth+1), m.hash(sides[1], depth+1)
	return sha256.Sum256(slices.Concat([]byte{3}, left[:], right[:]))
}

// modelNames are few, so that edits meet. The keys of the first two pairs start alike.
var modelNames = func() []Name {
	names := []Name{nameOf(8251), nameOf(115747), nameOf(48236), nameOf(126090)}
	for i := range 41 {
		names = append(names, nameOf(i))
	}
	return names
}()

func TestModelHasNamesThatCollide(t *testing.T) {
	for pair := range slices.Chunk(modelNames[:4], 2) {
		if startOf([]byte(pair[0])) != startOf([]byte(pair[1])) {
			t.Errorf("the starts of their keys tell %v apart", pair)
		}
	}
}

// edits draws from few names and records, so that they collide, and in sizes
// that make runs split and merge.
var edits = rapid.Custom(func(t *rapid.T) Edit {
	e := Edit{
		Op:   rapid.SampledFrom([]Op{Add, Replace, Remove}).Draw(t, "op"),
		Name: rapid.SampledFrom(modelNames).Draw(t, "name"),
		Type: rapid.SampledFrom([]uint16{0, 0, 1, typeRRSIG}).Draw(t, "type"),
	}
	if e.Type == typeRRSIG {
		e.Covers = rapid.Uint16Range(0, 2).Draw(t, "covers")
	}
	if e.Op == Remove && rapid.Bool().Draw(t, "all") {
		return e
	}
	for range rapid.IntRange(1, 3).Draw(t, "records") {
		r := Record{e.Type, rapid.Uint32Range(0, 1).Draw(t, "ttl"), make([]byte, rapid.SampledFrom([]int{2, 200, 1100}).Draw(t, "size"))}
		if r.Type == 0 {
			r.Type = rapid.SampledFrom([]uint16{1, typeRRSIG}).Draw(t, "type")
		}
		if r.Data[1] = byte(e.Covers); e.Covers == 0 {
			r.Data[1] = rapid.ByteRange(0, 2).Draw(t, "data")
		}
		e.Records = append(e.Records, r)
	}
	return e
})

func TestAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, m := Empty(), model{}
		for range 8 {
			batch := rapid.SliceOfN(edits, 0, 60).Draw(t, "batch")
			for _, e := range batch {
				m.apply(e)
			}
			old, changes := s, encode(batch...)
			s = must(old.Apply(changes))
			if got := must(CheckApply(old.Root(), changes, old.ProveApply(changes))); got != s.Root() {
				t.Fatal("the changes have another effect on their proof")
			}
			clear(changes) // the snapshot must not refer to them
			if s.Root() != m.hash(slices.Collect(maps.Keys(m)), 0) || s.Len() != len(m) {
				t.Fatal("the snapshot and the model disagree")
			}
			for _, name := range append(modelNames, nameOf(99)) {
				proved := must(CheckLookup(s.Root(), name, s.Prove(name)))
				if !reflect.DeepEqual(proved, m[name]) || !reflect.DeepEqual(s.Lookup(name), m[name]) {
					t.Fatalf("%v has %v, want %v", name, proved, m[name])
				}
			}
			if must(old.Apply(encode(Diff(old, s)...))).Root() != s.Root() {
				t.Fatal("the difference leads elsewhere")
			}

			var file bytes.Buffer
			must(s.WriteTo(&file))
			n := 1 << rapid.IntRange(0, 6).Draw(t, "depth")
			a := must(NewAssembler(s.Root(), n))
			for i := range n {
				if err := a.Add(i*5%n, s.Part(i*5%n, n)); err != nil {
					t.Fatal(err)
				}
			}
			copies := []*Snapshot{s, must(Read(&file)), a.Snapshot()}
			for _, c := range copies {
				if c.Root() != s.Root() || c.Size() != s.Size() || !reflect.DeepEqual(model(maps.Collect(c.All())), m) {
					t.Fatal("a copy differs")
				}
			}
			s = rapid.SampledFrom(copies).Draw(t, "copy")
		}
	})
}

func TestListsApplyOneAfterAnother(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func() []byte { return encode(rapid.SliceOfN(edits, 1, 20).Draw(t, "edits")...) }
		a, b := draw(), draw()
		if must(Empty().Apply(a, nil, b)).Root() != must(must(Empty().Apply(a)).Apply(b)).Root() {
			t.Fatal("together they have another effect")
		}
		if _, err := Empty().Apply(a[:len(a)-1], a[len(a)-1:]); err == nil {
			t.Fatal("a change may run from one list into the next")
		}
	})
}

func TestPreparedChangesMoveToAnySnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(most int) []byte { return encode(rapid.SliceOfN(edits, 0, most).Draw(t, "edits")...) }
		s, batch := must(Empty().Apply(slices.Concat(draw(60), draw(60), draw(60)))), slices.Concat(draw(60), draw(60))
		p := must(s.Prepare(batch))
		for range 8 {
			got, want := p.Result(), must(s.Apply(batch))
			if whole := measure(got.root); got.Root() != want.Root() || got.Len() != want.Len() || *got != *whole {
				t.Fatal("preparing changes has another effect than applying them")
			}
			s = must(s.Apply(draw(20)))
			p = p.On(s)
		}
	})
}

// The example in docs/spec-snapshot.md.
func TestSpecExample(t *testing.T) {
	a := func(name string, last byte) Edit {
		return Edit{Op: Add, Name: must(ParseName(name)), Type: 1, Records: []Record{{1, 300, []byte{192, 0, 2, last}}}}
	}
	changes := AppendChange(nil, Change{ChangeID("example"), []Edit{a("a.", 1), a("b.", 2)}})
	s := must(Empty().Apply(changes))
	root := s.Root()
	got := fmt.Sprintf("%x\n%x\n%x", changes, root[:], s.Prove("\x01a\x00"))
	const want = `e4c7346d66d759da35023a1322c6f7ba0201016100010801ac0204c000020101016200010801ac0204c0000202
89cd40422532e3cf8533f65bceb448cac58c00c36799a68c64d7d5aad5fb3c2b
0202020300000c0161000801ac0204c000020101fd7c9e5b0d972bd39c6f16d24510816fb892b6eca589d6a51af4460a42cbea520000`
	if got != want {
		t.Errorf("got\n%s", got)
	}
}

func TestAnEditOverTheLimitHasNoEffect(t *testing.T) {
	big := func(rrtype uint16) Edit {
		return Edit{Op: Add, Name: nameOf(0), Records: []Record{{rrtype, 0, make([]byte, MaxRecords-5)}}}
	}
	s := must(Empty().Apply(encode(big(1))))
	if must(s.Apply(encode(big(2)))).Root() != s.Root() {
		t.Error("the name grew past its limit")
	}
	if len(must(CheckLookup(s.Root(), nameOf(0), s.Prove(nameOf(0))))) != 1 {
		t.Error("a name at its limit cannot be proved")
	}
}

func TestMalformedChanges(t *testing.T) {
	for why, edit := range map[string]string{
		"no edit":              "",
		"unknown operation":    "\x05\x00\x00\x00",
		"upper case":           "\x03\x01A\x00\x00\x00",
		"compressed name":      "\x03\xc0\x00\x00\x00",
		"padded number":        "\x03\x00\x81\x00\x00",
		"type over 16 bits":    "\x03\x00\x80\x80\x04\x00",
		"add of nothing":       "\x01\x00\x01\x00",
		"record of type 0":     "\x01\x00\x00\x04\x00\x00\x01x",
		"record not selected":  "\x01\x00\x01\x03\x02\x00\x00",
		"records out of order": "\x01\x00\x00\x06\x02\x00\x00\x01\x00\x00",
		"record repeated":      "\x01\x00\x00\x06\x01\x00\x00\x01\x01\x00",
		"record cut short":     "\x01\x00\x00\x03\x01\x00\x01",
		"advance with a type":  "\x04\x00\x06\x00",
		"a byte too many":      "\x03\x00\x00\x00\x00",
	} {
		changes := append(make([]byte, 16), "\x01"+edit...)
		if _, err := Empty().Apply(changes); err == nil {
			t.Errorf("%s: accepted", why)
		}
	}
}

func TestDamagedProofs(t *testing.T) {
	s, name := sample(100), nameOf(7)
	var file bytes.Buffer
	must(sample(10).WriteTo(&file))
	for what, c := range map[string]struct {
		good  []byte
		check func([]byte) error
	}{
		"lookup": {s.Prove(name), func(b []byte) error { _, err := CheckLookup(s.Root(), name, b); return err }},
		"part":   {s.Part(3, 8), func(b []byte) error { return must(NewAssembler(s.Root(), 8)).Add(3, b) }},
		"file":   {file.Bytes(), func(b []byte) error { _, err := Read(bytes.NewReader(b)); return err }},
	} {
		if c.check(c.good) != nil || c.check(append(slices.Clone(c.good), 0)) == nil {
			t.Errorf("%s: refused as it is, or accepted with a byte more", what)
		}
		for i := range c.good {
			bad := slices.Clone(c.good)
			if bad[i] ^= 1; c.check(bad) == nil || c.check(c.good[:i]) == nil {
				t.Fatalf("%s: accepted although changed or cut at byte %d", what, i)
			}
		}
	}
}

// These proofs all hash to the root, but leave out what they are meant to show.
func TestProofsThatHideTooMuch(t *testing.T) {
	s := sample(100)
	if _, err := CheckLookup(s.Root(), nameOf(1), s.Prove(nameOf(2))); err == nil {
		t.Error("one name's proof shows that another is absent")
	}
	if must(NewAssembler(s.Root(), 4)).Add(0, s.Part(1, 4)) == nil || must(NewAssembler(s.Root(), 2)).Add(0, s.Part(0, 4)) == nil {
		t.Error("a part was accepted for another, or half of one")
	}
	refused := 0
	for i := range 100 {
		changes := encode(Edit{Op: Remove, Name: nameOf(i)})
		if root, err := CheckApply(s.Root(), changes, s.Prove(nameOf(i))); err != nil {
			refused++
		} else if root != must(s.Apply(changes)).Root() {
			t.Fatal("a hidden sibling led to a wrong root, which could frame an honest authority")
		}
	}
	if refused == 0 {
		t.Error("no removal needed its sibling")
	}
}

func TestNames(t *testing.T) {
	for text, want := range map[string]string{".": ".", "Org": "org.", `a\.b\032\067.x.`: `a\.b\032c.x.`} {
		if got := must(ParseName(text)).String(); got != want {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
	for _, text := range []string{"", "..", ".a", `a\`, `\25`, `\256`, fmt.Sprintf("%064d", 0), strings.Repeat("a.", 128)} {
		if _, err := ParseName(text); err == nil {
			t.Errorf("%q: accepted", text)
		}
	}
}

func BenchmarkApply(b *testing.B) {
	s := sample(500_000) // as many names as 100,000 delegations have
	for _, n := range []int{1, 50, 3000} {
		var edits []Edit
		for i := range n {
			edits = append(edits, Edit{Op: Add, Name: nameOf(i), Records: []Record{{1, 60, []byte{192, 0, 2, 1}}}})
		}
		changes := encode(edits...)
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must(s.Apply(changes))
			}
		})
	}
}

func TestAsChange(t *testing.T) {
	s, id := sample(1000), ChangeID("all")
	if !bytes.Equal(s.AsChange(id), AppendChange(nil, Change{id, Diff(Empty(), s)})) {
		t.Error("it is not the difference from nothing")
	}
}

func TestALargeBatchLeavesNothingBehind(t *testing.T) {
	edits := func(count int, data byte) (all []Edit) {
		for i := range count {
			all = append(all, Edit{Op: Replace, Name: nameOf(i), Records: []Record{{16, 60, bytes.Repeat([]byte{data}, 200)}}})
		}
		return all
	}
	before := must(Empty().Apply(encode(edits(90_000, 1)...)))
	old := map[*run]bool{}
	for r := range before.runs {
		old[r] = true
	}
	for count, shares := range map[int]bool{1000: true, 10_000: false} {
		after, shared := must(before.Apply(encode(edits(count, 2)...))), false
		for r := range after.runs {
			shared = shared || old[r]
		}
		if shared != shares || after.Root() != must(Empty().Apply(after.AsChange([16]byte{}))).Root() {
			t.Errorf("after %d edits, runs are shared: %v; or the root is wrong", count, shared)
		}
	}
}
