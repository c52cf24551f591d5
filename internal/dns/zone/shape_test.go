package zone

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

func TestAShapeDoesNotDependOnTheZonesBeforeIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() snapshot.Name {
		name := snapshot.Name("\x00")
		for range 1 + random.IntN(3) {
			name = snapshot.Name([]byte{1, "ab*"[random.IntN(3)]}) + name
		}
		return name
	}
	s := must(Apply(snapshot.Empty(), []snapshot.Edit{{Op: snapshot.Add, Name: "\x00", Records: []snapshot.Record{{Type: dns.TypeSOA, Data: make([]byte, 22)}}}}))
	var shape *Shape
	for range 1000 {
		alias := snapshot.Edit{Op: snapshot.Replace, Name: draw(), Records: []snapshot.Record{{Type: dns.TypeCNAME, Data: []byte(draw())}}}
		s = must(Apply(s, []snapshot.Edit{{Op: snapshot.Remove, Name: draw()}, {Op: snapshot.Remove, Name: draw()}, alias}))
		shape = shape.Next(s)
		fresh := (*Shape)(nil).Next(s)
		if got, want := maps.Collect(shape.parents.from("")), maps.Collect(fresh.parents.from("")); !maps.Equal(got, want) {
			t.Fatalf("the index has %v, and not %v", got, want)
		}
		above, want := draw(), false
		for name := range s.Names() {
			want = want || name != above && name.Within(above)
		}
		if shape.HasBelow(above) != want {
			t.Fatalf("whether a name is below %v: not %v", above, want)
		}
	}
}
