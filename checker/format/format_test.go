package format

import (
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// examples returns the blocks of a specification's last section.
func examples(t testing.TB, file string) (blocks [][]byte) {
	text, err := os.ReadFile("../../docs/" + file)
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(text), "## Example\n")
	for i, block := range strings.Split(section, "```\n") {
		if data, err := hex.DecodeString(strings.Join(strings.Fields(block), "")); i%2 == 1 && err == nil {
			blocks = append(blocks, data)
		} else if i%2 == 1 {
			blocks = append(blocks, []byte(block))
		}
	}
	return blocks
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestExampleLog(t *testing.T) {
	e := examples(t, "spec.md")
	roster, first, c := must(ParseRoster(e[0])), must(ParseStatement(e[1])), must(ParseCertificate(e[4]))
	snapshot := must((*Trie)(nil).Apply(must(first.ChangesIn(e[2]))))
	if !first.Owns(e[2]) || snapshot.Root() != first.Snapshot || first.Roster != roster.ID {
		t.Errorf("statement 1 does not match: %+v", first)
	}
	root := Frontier{}.Append(Leaf(e[1])).Append(Leaf(e[3])).Root()
	if err := roster.Verify(c); err != nil || c.Root != root || !slices.Equal(c.Signers, []int{0, 1}) || c.Message(roster.ID, c.Time) != string(e[5]) {
		t.Errorf("%v: %+v", err, c)
	}
}

func TestOnlyALimitAllowsALargeBatch(t *testing.T) {
	hash := strings.Repeat("A", 43) + "="
	for lines, valid := range map[string]bool{
		"batch 268435457": false, "limit 536870912\nbatch 1342177280": true, "limit 536870912\nbatch 1342177281": false,
		"limit 536870911\nbatch 1": false, "limit 68719476737\nbatch 1": false, "limit 536870912\nchanges 268435457": false,
	} {
		text := fmt.Sprintf("halden-statement/v1\norigin a\nnumber 1\nhistory %s\nsnapshot %[1]s\nroster %[1]s\n%s %[1]s\n", hash, lines)
		if _, err := ParseStatement([]byte(text)); (err == nil) != valid {
			t.Errorf("%q: %v", lines, err)
		}
	}
}

func TestExampleSnapshot(t *testing.T) {
	e := examples(t, "spec-snapshot.md")
	changes := must(ParseChanges(e[0]))
	root := must((*Trie)(nil).Apply(changes)).Root()
	if changes[0].ID != ChangeID("example") || fmt.Sprintf("%x", root[:8]) != "89cd40422532e3cf" {
		t.Errorf("got root %x", root[:])
	}
	proof := must(ParseProof(e[1], root))
	if records := must(proof.Lookup("\x01a\x00")); !Equal(records, []Record{{1, 300, []byte{192, 0, 2, 1}}}) {
		t.Errorf("got %v", records)
	}
	if _, err := proof.Lookup("\x01b\x00"); err == nil {
		t.Error("the proof for a. spoke of b.")
	}
}

// FuzzParse gives the same bytes to every parser. None may crash.
func FuzzParse(f *testing.F) {
	seeds := append(examples(f, "spec.md"), examples(f, "spec-snapshot.md")...)
	roster := must(ParseRoster(seeds[0]))
	for _, seed := range append(seeds, []byte("halden-excerpt/v1\n\x00\x00\x00\x08"), []byte(evidenceHeader+"kind fork\nnumber 1\nstamp a 1 b c d 1 e\n")) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		ParseRoster(data)
		ParseStatement(data)
		ParseExcerpt(data)
		ParseProof(data, Hash{})
		for _, file := range SplitEvidence(data) {
			roster.CheckEvidence(file, roster)
		}
		if c, err := ParseCertificate(data); err == nil {
			roster.Verify(c)
		}
		if changes, err := ParseChanges(data); err == nil {
			must((*Trie)(nil).Apply(changes))
		}
	})
}

// The transfer has a name in capitals, and pointers both in a name and in a record's data.
func FuzzZone(f *testing.F) {
	const (
		soa   = "\x00\x00\x06\x00\x01\x00\x00\x00\x3c\x00\x16\x00\x00serial and four more"
		first = "\x02NO\x00\x00\x02\x00\x01\x00\x00\x00\x3c\x00\x04\x01a\xc0\x2d"
		next  = "\xc0\x2d\x00\x02\x00\x01\x00\x00\x00\x3c\x00\x03\x01b\x00"
	)
	message := []byte("\x00\x01\x80\x00\x00\x00\x00\x04\x00\x00\x00\x00" + soa + first + next + soa)
	var want *Trie
	want, _ = want.set(0, "\x00", []Record{{TypeSOA, 60, []byte(soa[11:])}})
	want, _ = want.set(0, "\x02no\x00", []Record{{2, 60, []byte("\x01a\x02NO\x00")}, {2, 60, []byte("\x01b\x00")}})
	var z Zone
	if err := z.Add(message); err != nil || !z.Complete() || z.Snapshot().Root() != want.Root() {
		f.Fatalf("read %v: %v", z.records, err)
	}
	f.Add(message)
	f.Fuzz(func(t *testing.T, message []byte) {
		var z Zone
		z.Add(message)
		z.Snapshot().Root()
	})
}
