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
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testprivate"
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

// F3784. Anyone can make a true pass under a key of their own.
func TestAPassThatIsAddedToAProofChangesNothing(t *testing.T) {
	log, key := testlog.New(first), testprivate.Secret(9)
	pass := key.Pass(bank)
	planted := pass.Seal(&private.Node{Name: bank, Records: []snapshot.Record{{Type: 16, TTL: 60, Data: []byte("\x06forged")}}})
	log.Publish("add bank. NS ns.example.")
	number := log.Publish("replace bank. NS ns.thief.", fmt.Sprintf(`add %v TYPE%d \# %d %x`, pass.Label("\x00"), planted.Type, len(planted.Data), planted.Data)).Number
	m := Maker{Client: testnet.Must(client.New(client.Config{Roster: first.Roster, Servers: []string{log.Serve(t)}, MaxAge: time.Hour}))}
	f := &File{Names: []snapshot.Name{bank}, Passes: []Pass{{bank, key.Key(), pass}}}
	testnet.Must(0, m.AddEdits(t.Context(), f, testnet.Must(m.Client.Statement(t.Context(), number))))

	fact := testnet.Must(testnet.Must(Parse(f.Bytes())).Open([]*cosign.Roster{first.Roster}))[0]
	if got := fmt.Sprint(zone.FormatEdits(fact.Edits), fact.Opened); got != "[replace bank. 3600 NS ns.thief.] []" {
		t.Errorf("it shows %s", got)
	}
}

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
	fork.Publish("add bank. NS ns.example.")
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

// F3875. A private log holds no name as it is, so anyone can prove that it lacks one.
func TestNoProofCallsAPrivateNameAbsentWithoutItsPass(t *testing.T) {
	const name = snapshot.Name("\x04bank\x04test\x00")
	r := testprivate.NewRegistry(t, testprivate.Zone("bank NS ns.example."), 0)
	forge := func(f *File, shown ...snapshot.Name) {
		t.Helper()
		m := Maker{Client: r.Client()}
		testnet.Must(0, m.AddRecords(t.Context(), f, testnet.Must(m.Client.Head(t.Context())), r.Log.Ledger.Head().Snapshot.ProveAll(shown)))
		if got, err := told(f.Bytes(), r.Log.Network.Roster); !strings.Contains(fmt.Sprint(err), "does not show bank.test.") {
			t.Errorf("it shows %s, %v", got, err)
		}
	}
	for i := range 100 { // so that no proof shows the apex by chance
		r.Clear = testzone.Edit(r.Clear, fmt.Sprintf("add n%d.test. NS ns.example.", i))
	}
	r.Publish()
	forge(&File{Names: []snapshot.Name{name}}, name)

	t.Log("nor does the registry's second apex speak for a name outside it")
	decoy := testprivate.Head(r.Clear, r.Keys[0])
	decoy.Zone = "\x05decoy\x00"
	logApex := private.LogApex(decoy.Zone)
	r.Show(testnet.Must(r.Log.Ledger.Head().Snapshot.Apply(snapshot.AppendChange(nil, snapshot.Change{Edits: []snapshot.Edit{{Op: snapshot.Add, Name: logApex, Records: decoy.Records()}}}))))
	forge(&File{Names: []snapshot.Name{name}, Passes: []Pass{{name, r.Keys[0].Key(), r.Keys[0].Pass(name)}}}, logApex, logApex.Parent(), "\x00")
}

func TestAPublicLogProvesANameAbsent(t *testing.T) {
	log := testlog.New(first)
	log.PublishBatch(testprivate.Zone("$GENERATE 1-100 n$ NS ns.example.").AsChange(snapshot.ChangeID("first")), nil)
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

// F4032. An answer to /lookup/NAME has no proof of the apex, and shows another name only by chance.
func TestASavedAnswerThatCouldBeAPrivateLogsIsRefusedWithAdvice(t *testing.T) {
	log := testlog.New(first)
	log.PublishBatch(testprivate.Zone("$GENERATE 1-100 n$ NS ns.example.").AsChange(snapshot.ChangeID("first")), nil)
	m := Maker{Client: testnet.Must(client.New(client.Config{Roster: first.Roster, Servers: []string{log.Serve(t)}, MaxAge: time.Hour}))}
	refused := 0
	for label := range strings.FieldsSeq("a b c d e f g h i j k l m o p") {
		answer := testnet.Must(m.Client.Lookup(t.Context(), testnet.Must(snapshot.ParseName(label+".test."))))
		f := &File{Names: []snapshot.Name{answer.Name}}
		testnet.Must(0, m.AddRecords(t.Context(), f, answer.Head, answer.Proof))
		if _, err := told(f.Bytes(), first.Roster); err != nil {
			refused++
			if !strings.Contains(err.Error(), "halden lookup --save") {
				t.Error(err)
			}
		}
	}
	if refused == 0 {
		t.Error("every answer shows another name")
	}
}
