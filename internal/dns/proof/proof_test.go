package proof

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

var (
	first  = testnet.New(8, 6)
	second = first.Edited(2, func(i int, w *cosign.Witness) { w.Country = []string{w.Country, "JP"}[i/7] })
)

const bank = snapshot.Name("\x04bank\x00")

// sample returns a proof of a hijack and of its outcome, both after a handover.
func sample(t testing.TB) *File {
	log := testlog.New(first)
	log.Publish("add bank. NS ns.example.", "add other. NS ns.example.")
	log.HandOver(second)
	log.Publish("replace bank. NS ns.thief.", "remove other.")
	log.Publish()
	m := Maker{Client: testnet.Must(client.New(client.Config{Roster: first.Roster, Servers: []string{log.Serve(t)}, MaxAge: time.Hour}))}
	f := &File{Names: []snapshot.Name{bank}}
	testnet.Must(0, m.AddLookup(t.Context(), f, bank))
	testnet.Must(0, m.AddEdits(t.Context(), f, testnet.Must(m.Client.Statement(t.Context(), 3))))
	return f
}

// told returns all that a reader of a file learns.
func told(data []byte, roster *cosign.Roster) (text string, err error) {
	f, err := Parse(data)
	if err != nil {
		return "", err
	}
	facts, err := f.Open([]*cosign.Roster{roster})
	for _, fact := range facts {
		text += fmt.Sprint(fact.Certificate.Number, zone.FormatEdits(fact.Edits))
		for _, name := range fact.Names {
			records, _ := fact.Zone.Lookup(name)
			text += fmt.Sprint(zone.Lines(name, records))
		}
	}
	return text, err
}

const truth = "3 [replace bank. 3600 NS ns.thief.]4 [][bank. 3600 IN NS ns.thief.]"

func TestAProofNeedsOnlyARoster(t *testing.T) {
	f := sample(t)
	mailed := "\n" + strings.ReplaceAll(string(f.Bytes()), "\n", " \r\n") + "\r\n"
	for _, roster := range []*cosign.Roster{first.Roster, second.Roster} {
		for _, data := range [][]byte{f.Bytes(), []byte(mailed)} {
			if got, err := told(data, roster); got != truth {
				t.Errorf("roster %d: %s, %v", roster.Generation, got, err)
			}
		}
	}
	if got, err := told(f.Bytes(), testnet.New(4, 3).Roster); err == nil {
		t.Errorf("another roster takes it: %s", got)
	}
	if size, whole := len(f.Handovers[0].Data), len(second.Roster.Bytes()); size > whole/4 {
		t.Errorf("the roster takes %d bytes of its %d", size, whole)
	}
}

func TestNoChangeOfABitMakesAnotherProof(t *testing.T) {
	good, random := sample(t).Bytes(), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		f := testnet.Must(Parse(good))
		part := [][]Part{f.Handovers, f.Records, f.Edits}[random.IntN(3)][0]
		field := [][]byte{part.Data, part.Excerpt.Certificate, part.Excerpt.Entries[0].Statement}[random.IntN(3)]
		field[random.IntN(len(field))] ^= 1 << random.IntN(8)
		if got, err := told(f.Bytes(), first.Roster); err == nil && got != truth {
			t.Fatalf("%s\n%s", got, f.Bytes())
		}
	}
}

func TestAProofThatLacksAPartIsRefused(t *testing.T) {
	good := sample(t).Bytes()
	for want, spoil := range map[string]func(*File){
		"another roster":      func(f *File) { f.Handovers = nil },
		"no statement":        func(f *File) { f.Records, f.Edits = nil, nil },
		"does not show bank.": func(f *File) { f.Edits, f.Records[0].Data = nil, hidden(f.Records[0]) },
	} {
		f := testnet.Must(Parse(good))
		spoil(f)
		if _, err := told(f.Bytes(), first.Roster); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	if _, err := Parse(bytes.TrimSuffix(good, []byte("end\n"))); !strings.Contains(fmt.Sprint(err), "cut short") {
		t.Error(err)
	}
}

func hidden(p Part) []byte {
	return append([]byte{1}, testnet.Must(cosign.ParseStatement(p.Excerpt.Entries[0].Statement)).Snapshot[:]...)
}

func TestARetiredRosterProvesNothingLater(t *testing.T) {
	fork := testlog.New(first)
	fork.Grow(9)
	m := Maker{Client: testnet.Must(client.New(client.Config{Roster: first.Roster, Servers: []string{fork.Serve(t)}, MaxAge: time.Hour}))}
	f := sample(t)
	testnet.Must(0, m.AddLookup(t.Context(), f, bank))
	if _, err := told(f.Bytes(), first.Roster); !strings.Contains(fmt.Sprint(err), "had retired") {
		t.Error(err)
	}
}

func FuzzProof(f *testing.F) {
	file := sample(f)
	f.Add(file.Bytes())
	f.Add(file.Records[0].Excerpt.Bytes())
	f.Add(file.Handovers[0].Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		FromExcerpt(data)
		if got, _ := told(data, first.Roster); strings.Contains(got, "bank. 3600 IN NS ns.example.") {
			t.Fatal("it proves records that no statement in it has")
		}
		applyDifference(first.Roster.Bytes(), data)
	})
}

func TestAProofShowsANameAbsent(t *testing.T) {
	log := testlog.New(first)
	log.PublishBatch(testzone.New(100).AsChange(snapshot.ChangeID("first")), nil)
	m := Maker{Client: testnet.Must(client.New(client.Config{Roster: first.Roster, Servers: []string{log.Serve(t)}, MaxAge: time.Hour}))}
	for label := range strings.FieldsSeq("absent a b c d e f g h i j k l m o p") { // some of whose proofs show no other name
		name := testnet.Must(snapshot.ParseName(label + ".test."))
		f := &File{Names: []snapshot.Name{name}}
		testnet.Must(0, m.AddLookup(t.Context(), f, name))
		if got, err := told(f.Bytes(), first.Roster); got != "1 [][]" {
			t.Errorf("it shows %s, %v", got, err)
		}
	}
}
