package zone

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// scattered returns a builder of records in no order, of which many are repeated with another TTL, and the zone that they make one by one.
func scattered(t *testing.T, seed uint64) (*Builder, *snapshot.Snapshot) {
	b, r := new(Builder), rand.New(rand.NewPCG(seed, 0))
	rr, _ := dns.NewRR(". 1 SOA a. b. 1 1 1 1 1")
	name, record, err := Record(rr)
	var edits []snapshot.Edit
	for seen, left := map[string]bool{}, 1+r.IntN(8000); left > 0 && err == nil; left-- {
		if key := string(name) + string(record.Data); !seen[key] {
			seen[key], edits = true, append(edits, snapshot.Edit{Op: snapshot.Add, Name: name, Records: []snapshot.Record{record}})
		}
		err = b.add(name, record)
		name, record = snapshot.Name(fmt.Sprintf("\x04%04d\x00", r.IntN(3000))), snapshot.Record{Type: dns.TypeA, TTL: r.Uint32N(9), Data: []byte{1, 1, 1, byte(r.IntN(3))}}
	}
	s, applied := Apply(snapshot.Empty(), edits)
	if err != nil || applied != nil {
		t.Fatal(err, applied)
	}
	return b, s
}

func TestAZoneInScratchPagesAndItsDeltaAreThePlainOnes(t *testing.T) {
	old := snapshot.Empty()
	for seed := range uint64(4) {
		b, plain := scattered(t, seed)
		store := new(scratch)
		paged, err := b.build(snapshot.NewPager(store, 100).Empty(), 2000)
		if err != nil || paged.Root() != plain.Root() || store.files == nil {
			t.Fatalf("seed %d: it is another zone, or in memory: %v", seed, err)
		}
		then := []snapshot.Edit{{Op: snapshot.Advance, Name: "\x00"}}[:seed%2]
		want := snapshot.Change{ID: [16]byte{1}, Edits: append(snapshot.Diff(old, plain), then...)}
		d := Delta{old, paged, then}
		if got, count := d.Change(want.ID); !bytes.Equal(got.Bytes(), snapshot.AppendChange(nil, want)) || count != len(want.Edits) {
			t.Errorf("seed %d: it is another change", seed)
		}
		if first := d.First(9); len(first) < 9 || !reflect.DeepEqual(first, want.Edits[:len(first)]) {
			t.Errorf("seed %d: its first edits are %v", seed, first)
		}
		old = paged
	}
}
