package wire

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"reflect"
	"testing"

	"halden.example/halden/cosign"
)

// FuzzDecode checks that no input crashes the decoder, and that a message's fields
// have only one encoding.
func FuzzDecode(f *testing.F) {
	for _, k := range Kinds() {
		f.Add(Encode(k.New()))
	}
	f.Add(Encode(&Pending{Nonce: 300, Certificate: []byte("c"), Signed: []Proposal{{Statement: []byte("s"), Group: []int{1}}}}))
	f.Add(Encode(&Promise{Drafts: []Draft{{Ballot: Ballot{Generation: 1}}}, Orders: []Label{{Seals: [][]byte{{1}}}}}))
	f.Add(Encode(&Standing{Plan: Plan{Set: []Member{{"a", 1}}, Pending: []Planned{{Inline: []uint64{1, 2, 9}}}}}))
	f.Add(Encode(&Taken{Changes: Changes{{Data: []byte("d"), Base: cosign.Hash{1}}}}))
	f.Add(Encode(&Chunk{Index: 1, Data: []byte("d"), Proof: make([]cosign.Hash, 2)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Decode(data)
		ignored := MaxExtension
		switch m.(type) {
		case *Stored, *Hello, *Symbol, *AskEntries:
			if missing, sooner := bytes.CutPrefix(Encode(m), data); sooner && len(bytes.Trim(missing, "\x00")) == 0 {
				return // one of an earlier release ends sooner, and what it lacks is zero
			}
		case *AskPending, *Pending, *Lodge, *PassOn:
			ignored *= 2 // a later release writes their last fields before its own, even if they are zero
		}
		if err == nil && (!bytes.HasPrefix(data, Encode(m)) || len(data) > len(Encode(m))+ignored) {
			t.Errorf("%x decodes to %+v, which encodes to %x", data, m, Encode(m))
		}
	})
}

func TestWhatVersion6DoesNotKnowFitsAnExtension(t *testing.T) {
	const most = math.MaxUint64
	b := Ballot{Generation: 1 << 20, Count: 1 << 48, Random: most, Sub: 1 << 20}
	for _, m := range [][2]Message{
		{&Pending{}, &Pending{Promised: Warrant{Ballot: b}}}, // a notice goes only to one who asks for it
		{&AskPending{}, &AskPending{Recall: true, Notice: Notice{Incarnation: Incarnation{most, most}}}},
		{&Lodge{Draft: Draft{Ballot: Ballot{Count: b.Count}}}, &Lodge{Draft: Draft{Ballot: b}, Nonce: most}},
	} {
		if added, ok := bytes.CutPrefix(Encode(m[1]), Encode(m[0])); !ok || len(added) > MaxExtension {
			t.Errorf("%T has grown by %d bytes; at its end: %v", m[0], len(added), ok)
		}
	}
}

func TestRoundTrip(t *testing.T) {
	want := &Report{Round: Round{Number: 1 << 40, Time: 5, Tag: [8]byte{1}}, Signers: []int{0, 127, 128, 1999}, Signature: cosign.Signature{47: 9}}
	if got, err := Decode(Encode(want)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestWhatALaterReleaseAddsIsIgnored(t *testing.T) {
	// A later release writes every field of this one, and these leave some out of a message of version 6.
	b, notice := Ballot{Generation: 1}, Notice{Incarnation: Incarnation{Number: 1}}
	whole := map[string]Message{
		"AskPart": &AskPart{Sharded: true}, "AskSeat": &AskSeat{Notice: notice}, "RelayDraft": &RelayDraft{Lodge: Lodge{Draft: Draft{Ballot: b}, Relayed: true, Key: TagKey{1}}},
		"Welcome": &Welcome{IntervalNS: 1}, "Hello": &Hello{ShareTo: 1},
		"AskPending": &AskPending{Notice: notice}, "Pending": &Pending{Notice: notice}, "Lodge": &Lodge{Draft: Draft{Ballot: b}, Relayed: true, Key: TagKey{1}}, "PassOn": &PassOn{Lodge: Lodge{Draft: Draft{Ballot: b}}},
		"Full": &Full{Vote: true}, "Deposited": &Deposited{Rank: b}, "Deposits": &Deposits{Seals: make([]Seal, 1)},
		"Forward": &Forward{RaisesSerial: true, Conflicts: true}, "Keepalive": &Keepalive{Number: 1}, "Verdict": &Verdict{Given: 1},
		"Escrow": &Escrow{Parts: [][]byte{{1}}}, "Order": &Order{ID: [16]byte{1}},
	}
	for _, k := range Kinds() {
		known := Encode(cmp.Or(whole[k.Name], k.New()))
		extended := append(bytes.Clone(known), bytes.Repeat([]byte{0xff}, MaxExtension)...)
		if m, err := Decode(extended); err != nil || !bytes.Equal(Encode(m), known) {
			t.Errorf("%s with new fields: %+v, %v", k.Name, m, err)
		}
		if Unmarshal(extended[1:], k.New()) == nil {
			t.Errorf("%s with new fields was taken from a file", k.Name)
		}
	}
	if m, err := Decode([]byte{255, 1, 2, 3}); m != nil || !errors.Is(err, ErrUnknown) {
		t.Errorf("a new kind: %+v, %v", m, err)
	}
}

func TestMalformed(t *testing.T) {
	held := Encode(&Held{Number: 1})
	for name, data := range map[string][]byte{
		"empty":                 nil,
		"cut short":             held[:1],
		"too long an extension": append(bytes.Clone(held), make([]byte, MaxExtension+1)...),
		"padded number":         {held[0], 0x81, 0x00},
		"overflowing number":    append(held[:1:1], bytes.Repeat([]byte{0xff}, 11)...),
		"field over limit":      Encode(&Published{Certificate: make([]byte, MaxCertificate+1)}),
		"list over limit":       Encode(&Want{Chunks: make([]int, MaxWanted+1)}),
		"negative number":       Encode(&Want{Chunks: []int{-1}}),
		"message over limit":    append(bytes.Clone(held), make([]byte, MaxSize)...),
		"a run in two pieces":   bytes.Replace(Encode(&Plan{Pending: []Planned{{Batch: []uint64{77, 79}}}}), []byte{79}, []byte{78}, 1),
		"flag neither 0 or 1":   {Encode(new(Published))[0], 0, 2},
	} {
		if m, err := Decode(data); err == nil {
			t.Errorf("%s: decoded as %+v", name, m)
		}
	}
}

func TestTheEncoderRefusesJustWhatTheDecoderWould(t *testing.T) {
	for m, fits := range map[Message]bool{
		&Published{Earlier: make([][]byte, cosign.Window)}:                                                   true,
		&Published{Earlier: make([][]byte, cosign.Window+1)}:                                                 false,
		&Published{Certificate: make([]byte, MaxCertificate+1)}:                                              false,
		&Want{Chunks: []int{-1}}:                                                                             false,
		&Order{Body: make([]byte, MaxSize)}:                                                                  false,
		&Guard{Handover: cosign.Handover{Approvals: cosign.Aggregate{Signers: cosign.NewSet(MaxWitnesses)}}}: true,
	} {
		data, unsent := Append(nil, m)
		if _, unread := Decode(data); (unsent == nil) != fits || (unread == nil) != fits {
			t.Errorf("%T of %d bytes: %v, %v", m, len(data), unsent, unread)
		}
	}
}
