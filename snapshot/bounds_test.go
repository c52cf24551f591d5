package snapshot

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestTheFormOfRecords(t *testing.T) {
	sha256 := strings.Repeat("ab", 32)
	for _, c := range []struct {
		rrtype    uint16
		good, bad string // data in hex, separated by spaces
	}{
		{1, "c0000201", "c00002 c000020100"},
		{2, "00 01410162" + "00", "ffff c00c 0161 01610000 40" + strings.Repeat("61", 64) + "00 " + strings.Repeat("0161", 128) + "00"},
		{6, "0000" + strings.Repeat("00", 20), "0000" + strings.Repeat("00", 19)},
		{16, "00 0161 016100", "0261 016101"},
		{41, "", "00"},
		{43, "00010d02" + sha256 + " 00010d09ab", "00010d02ab 00010d01" + sha256 + " 00010d09 00010d"},
		{46, strings.Repeat("00", 19) + "01", strings.Repeat("00", 19)},
		{47, "00 00000140 00000140010180", "000000 00000100 00000240 00010140000140"},
		{63, "000000010101" + strings.Repeat("00", 48), "000000010101" + sha256 + " 0000000101f0" + strings.Repeat("00", 11)},
		{65, "000100 0001000003000201bb", "00010000030002 0001000003000000010000"},
		{252, "", "00"},
		{65280, "ff", strings.Repeat("00", MaxData+1)},
	} {
		for i, list := range []string{c.good, c.bad} {
			for _, data := range strings.Fields(list) {
				if err := (Record{c.rrtype, 60, must(hex.DecodeString(data))}).Check(); (err == nil) != (i == 0) {
					t.Errorf("type %d with data %.80s: %v", c.rrtype, data, err)
				}
			}
		}
	}
	for _, r := range []Record{{1, 60, nil}, {16, 60, nil}, {1, 1 << 31, []byte{192, 0, 2, 1}}} {
		if r.Check() == nil {
			t.Errorf("%v passes", r)
		}
	}
	if err := (Record{65280, 60, nil}).Check(); err != nil {
		t.Errorf("an opaque record without data: %v", err)
	}
}

func TestACNAMEStandsAlone(t *testing.T) {
	alias, another := Record{typeCNAME, 60, []byte{0}}, Record{typeCNAME, 60, []byte("\x01a\x00")}
	for other, want := range map[*Record]error{
		{typeNSEC, 60, []byte{0}}: nil, {typeNS, 60, []byte{0}}: errAlias, {16, 60, []byte{0}}: errAlias, &another: errTwice,
	} {
		first := must(Empty().Apply(encode(Edit{Op: Add, Name: nameOf(1), Records: []Record{alias}})))
		both := must(first.Apply(encode(Edit{Op: Add, Name: nameOf(1), Records: []Record{*other}})))
		got, _ := CheckRecords(nameOf(1), both.Lookup(nameOf(1))).(*FormError)
		if first.Check() != nil || (both.Check() == nil) != (want == nil) || want != nil && got.Err != want {
			t.Errorf("beside %v: %v, %v", other, both.Check(), got)
		}
	}
}

func TestTheTallyIsTheSameByEveryRoute(t *testing.T) {
	records := []Record{{typeNS, 1, []byte{0}}, {typeNS, 1, []byte{9}}, {typeCNAME, 1, []byte{0}}, {16, 1, make([]byte, 900)}}
	lists := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Edit {
		return Edit{
			Op: rapid.SampledFrom([]Op{Add, Replace, Remove}).Draw(t, "op"), Name: rapid.SampledFrom(modelNames).Draw(t, "name"),
			Records: []Record{rapid.SampledFrom(records).Draw(t, "record")},
		}
	}))
	rapid.Check(t, func(t *rapid.T) {
		base := must(Empty().Apply(encode(lists.Draw(t, "first")...)))
		s := must(base.Prepare(encode(lists.Draw(t, "batch")...))).On(must(base.Apply(encode(lists.Draw(t, "between")...)))).Result()
		var delegations, malformed int
		for name, records := range s.All() {
			if records[0].Type == typeNS {
				delegations++
			}
			if CheckRecords(name, records) != nil {
				malformed++
			}
		}
		var file bytes.Buffer
		must(s.WriteTo(&file))
		if s.Delegations() != delegations || s.malformed != malformed || must(Read(&file)).tally != s.tally {
			t.Fatalf("%+v, with %d delegations and %d malformed names", s.tally, delegations, malformed)
		}
	})
}

func TestTheBounds(t *testing.T) {
	s := &Snapshot{tally: tally{size: MaxSize}}
	if larger := must(s.Apply(encode(Edit{Op: Add, Name: nameOf(1), Records: []Record{{16, 1, []byte{0}}}}))); s.Check() != nil || larger.Check() != ErrTooLarge {
		t.Errorf("at the limit: %v; over it: %v", s.Check(), larger.Check())
	}
	for count, want := range map[int]error{MaxEdits: nil, MaxEdits + 1: ErrTooManyEdits} {
		change := binary.AppendUvarint(make([]byte, 16), uint64(count))
		if err := CheckWork(append(change, bytes.Repeat([]byte{byte(Advance), 0, 0, 0}, count)...)); err != want {
			t.Errorf("%d edits: %v", count, err)
		}
	}
}

// One edit at a time never uses the index.
func TestManyEditsOfALargeNameAreAsIfOneAtATime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		list, one := rapid.SliceOfN(edits, 10, 60).Draw(t, "edits"), Empty()
		for i := range list {
			e := &list[i]
			e.Name = nameOf(0)
			switch rapid.IntRange(0, 7).Draw(t, "kind") {
			case 0:
				*e = Edit{Op: Advance, Name: e.Name}
			case 1:
				*e = Edit{Op: e.Op, Name: e.Name, Type: typeSOA, Records: []Record{{typeSOA, 1, make([]byte, 22)}}}
			case 2, 3:
				*e = Edit{Op: Add, Name: e.Name, Records: []Record{{1, 1, make([]byte, rapid.IntRange(21000, 21002).Draw(t, "size"))}}}
			}
			one = must(one.Apply(encode(*e)))
		}
		if must(Empty().Apply(encode(list...))).Root() != one.Root() {
			t.Fatal("the roots differ")
		}
	})
}

// crowded returns a name with 9,000 records, and a change with many edits of it.
func crowded(count int) (*Snapshot, []byte) {
	records := []Record{{typeSOA, 1, make([]byte, 22)}}
	for i := range 9000 {
		records = append(records, Record{1, 0, binary.BigEndian.AppendUint32(nil, uint32(i))})
	}
	var list []Edit
	for i := range count / 2 {
		list = append(list, Edit{Op: Advance, Name: "\x00"}, Edit{Op: Op(1 + i%2*2), Name: "\x00", Records: records[9000:]})
	}
	return must(Empty().Apply(encode(Edit{Op: Add, Name: "\x00", Records: records}))), encode(list...)
}

func TestManyEditsOfALargeNameCostTheirSum(t *testing.T) {
	s, change := crowded(400_000)
	var v reviser
	script, steps, _ := plan(change)
	var records []byte
	for _, r := range s.Lookup("\x00") {
		records = appendRecord(records, r)
	}
	v.begin(records)
	if v.edit(script.edits(steps[0])[:100*4+100/2*7], 1); v.index == nil {
		t.Fatal("after 100 edits, it still copies the name for each")
	}
	soa := must(s.Apply(change)).Lookup("\x00")
	if serial := binary.BigEndian.Uint32(soa[len(soa)-1].Data[2:]); serial != 200_000 {
		t.Errorf("the serial is %d", serial)
	}
}

func TestWeigh(t *testing.T) {
	s, change := crowded(2)
	if weight, err := s.Weigh(change, MaxSize); err != nil || weight != 9000*7+25 {
		t.Errorf("weight %d, error %v", weight, err)
	}
	if _, err := s.Weigh(encode(Edit{Op: Add, Name: "\x00", Records: []Record{{16, 1, make([]byte, 3000)}}}), MaxSize); !errors.Is(err, ErrOverflow) {
		t.Errorf("an edit without effect: %v", err)
	}
}

func BenchmarkManyEditsOfALargeName(b *testing.B) {
	s, change := crowded(4000)
	for b.Loop() {
		must(s.Apply(change))
	}
}
