package strategy

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

var roster = testnet.New(4, 3).Roster

func facts() *Facts {
	return &Facts{
		Rand: rand.New(rand.NewPCG(1, 2)), Roster: roster, Self: "me", Gang: []int{1, 3}, Head: 100, Wall: time.UnixMilli(1e12), Count: 2,
		Seen: func(*Field, bool) (reflect.Value, bool) { return reflect.Value{}, false },
	}
}

// leaves lists the plain values in a type. It knows nothing of how fields.go finds them.
func leaves(typ reflect.Type, path string) (paths []string) {
	switch typ.Kind() {
	case reflect.Struct:
		for f := range typ.Fields() {
			paths = append(paths, leaves(f.Type, strings.TrimPrefix(path+"."+f.Name, "."))...)
		}
		return paths
	case reflect.Slice, reflect.Array, reflect.Pointer:
		if typ.Elem().Kind() != reflect.Uint8 {
			return leaves(typ.Elem(), path+"[]")
		}
	}
	return []string{path}
}

// A message with a field that is not exported, or of a type for which values.go
// has no way, fails here.
func TestEveryFieldIsAttacked(t *testing.T) {
	prereq.Long(t)
	attacked := map[string]bool{}
	for number := range int64(400_000) {
		for _, tactic := range Draw(number) {
			if tactic.Kind == nil {
				continue
			}
			attacked[string(tactic.Act)+" "+tactic.Kind.Name] = true
			for _, e := range tactic.Edits {
				if name := tactic.Kind.Name + "." + e.Field.Path; !attacked[name] {
					before, after := tactic.Kind.New(), tactic.Kind.New()
					e.Field.reach(before)
					e.Apply(after, facts())
					attacked[name] = !reflect.DeepEqual(before, after)
				}
			}
		}
	}
	for _, k := range wire.Kinds() {
		for _, act := range []Act{Ignore, Drop, Delay, Repeat, Alter, Send} {
			if !attacked[string(act)+" "+k.Name] {
				t.Errorf("no strategy has the tactic %s %s", act, k.Name)
			}
		}
		for _, path := range leaves(reflect.TypeOf(k.New()).Elem(), "") {
			if !attacked[k.Name+"."+path] {
				t.Errorf("no strategy changes %s.%s", k.Name, path)
			}
		}
	}
}

func TestStrategiesReadBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	all := []Strategy{Misreporting(), Pestering()}
	for number := range int64(1000) {
		drawn := Draw(number - 500)
		all = append(all, drawn, drawn.Vary(random, all[len(all)-1]))
		if drawn.String() != Draw(number-500).String() {
			t.Fatalf("varying changed the original: %v", drawn)
		}
	}
	for _, s := range all {
		if read, err := Parse(s.String()); err != nil || read.String() != s.String() {
			t.Fatalf("%v\nreads back as\n%v\n%v", s, read, err)
		}
	}
}

func TestErrorsNameTheFault(t *testing.T) {
	for text, want := range map[string]string{
		"":                             "want one of [ignore",
		"send Letter":                  "Letter is no kind",
		"send *":                       "* is no kind",
		"alter Piece Colour=zero":      "Piece has only the fields [Round Round.Number",
		"alter Piece Signature=flip":   "want one of [zero seen stale told corrupt]",
		"drop Piece; drop * by=leader": "by: want one of",
		"drop Piece loudly=true":       "loudly",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q in it", text, err, want)
		}
	}
}

func TestListsAreFilledToTheirLimit(t *testing.T) {
	tactic := testnet.Must(Parse("send Pending Certificate=fill:1000000"))[0]
	m := new(wire.Pending)
	if tactic.Edits[0].Apply(m, facts()); len(m.Certificate) != wire.MaxCertificate {
		t.Errorf("got %d bytes, want %d", len(m.Certificate), wire.MaxCertificate)
	}
}

func TestAnEditLeavesTheOriginalAlone(t *testing.T) {
	original := &wire.Entries{List: []wire.Entry{{Statement: []byte("s")}}}
	want := wire.Encode(original)
	clone := Clone(reflect.ValueOf(original)).Interface().(wire.Message)
	testnet.Must(Parse("alter Entries List[].Statement=corrupt"))[0].Edits[0].Apply(clone, facts())
	if !bytes.Equal(wire.Encode(original), want) || bytes.Equal(wire.Encode(clone), want) {
		t.Errorf("the original is now %+v, and the copy %+v", original, clone)
	}
}

func TestALiarCanAnswerWhatItWasAsked(t *testing.T) {
	f, m := facts(), new(wire.Whole)
	named, asked := &wire.Proposal{Parts: []cosign.Digest{{Size: 1}}}, &wire.AskWhole{Segment: cosign.Digest{Size: 2}}
	f.Told = map[*Kind]wire.Message{KindOf(named): named, KindOf(asked): asked}
	if testnet.Must(Parse("send Whole Segment=told"))[0].Edits[0].Apply(m, f); m.Segment != asked.Segment {
		t.Errorf("it confirms %v", m.Segment)
	}
}
