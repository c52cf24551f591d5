package primary

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

func TestMovesMakeTheSameZoneAFewAtATime(t *testing.T) {
	for _, atOnce := range []int{1, 3000, movedAtOnce} {
		var m moves
		r, base := rand.New(rand.NewPCG(1, 1)), zoneOf("1 a")
		want := base
		for range 1000 {
			name, op := must(snapshot.ParseName(fmt.Sprint("n", r.IntN(400)))), snapshot.Add
			if want.Lookup(name) != nil {
				op = snapshot.Remove
			}
			record := snapshot.Record{Type: dns.TypeNS, Data: []byte("\x02ns\x00")}
			m.add(op, zone.WireRecord{Name: name, Record: record})
			want = must(zone.Apply(want, []snapshot.Edit{{Op: op, Name: name, Records: []snapshot.Record{record}}}))
		}
		if got, err := m.applyTo(base, root, atOnce, fitSteps); err != nil || got.Root() != want.Root() {
			t.Errorf("%d bytes at a time make another zone, or none: %v", atOnce, err)
		}
	}
}
