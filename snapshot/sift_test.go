package snapshot

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestSiftingFindsWhatParsingDoes(t *testing.T) {
	r, name := rand.New(rand.NewPCG(16, 17)), nameOf(-1)
	var sound []byte
	for some := range slices.Chunk(manyEdits(r)[:8000], 500) {
		own := Edit{Op: Add, Name: name, Records: []Record{{999, 60, bytes.Repeat([]byte{byte(r.IntN(9))}, []int{1, MaxRecords - 6}[r.IntN(2)])}}}
		sound = slices.Concat(sound, encode(append(slices.Clip(some), own)...), encode())
	}
	for i := range 30 {
		list := slices.Clone(sound)
		switch i % 3 {
		case 1:
			list = list[:r.IntN(len(list))]
		case 2:
			list[r.IntN(len(list))] = 0xff
		}
		want, wantErr := ChangesAt(list, name)
		got, err := SiftChanges(bufio.NewReaderSize(struct{ io.Reader }{bytes.NewReader(list)}, 1+r.IntN(300_000)), name)
		if !reflect.DeepEqual(got, want) || fmt.Sprint(err) != fmt.Sprint(wantErr) || i == 0 && len(got) != 32 {
			t.Fatalf("list %d: got %d changes and %v, want %d and %v", i, len(got), err, len(want), wantErr)
		}
	}
}
