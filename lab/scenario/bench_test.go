package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// BenchmarkBursts times what the changes of that scenario cost each copy of the zone.
func BenchmarkBursts(b *testing.B) {
	s := testnet.Must(Load("../scenarios/bursts.json"))
	zone, _, err := s.FirstZone(sharedData)
	if err != nil {
		prereq.Missing(b, "this needs the root zone in ../shared/data: %v", err)
	}
	seconds := make([][]byte, s.Due()+1)
	var bursts [][]byte
	for _, change := range NewTraffic(s, zone).Submissions() {
		if i := change.At / time.Second; change.Burst {
			bursts = append(bursts, change.Bytes())
		} else {
			seconds[i] = append(seconds[i], change.Bytes()...)
		}
	}
	run := func(name string, f func(i int)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				f(i % s.Due())
			}
		})
	}
	next := zone
	run("second", func(i int) { next = testnet.Must(next.Apply(seconds[i])) })
	for _, burst := range bursts {
		run(fmt.Sprintf("%dkB", len(burst)/1000), func(int) { testnet.Must(next.Apply(burst)) })
		prepared := testnet.Must(next.Prepare(burst))
		later := testnet.Must(next.Apply(slices.Concat(seconds[0], seconds[1])))
		run(fmt.Sprintf("%dkB-prepared", len(burst)/1000), func(int) { prepared.On(later) })
	}
}

// BenchmarkBusySecond times what a second of a busy registry's changes costs each copy of the zone.
func BenchmarkBusySecond(b *testing.B) {
	const text = `{"witnesses": 4, "duration_s": 12, "changes": {"per_s": %d, "zipf": %v, "delegations": 50000}}`
	for _, zipf := range []float64{1.2, 0} {
		for _, rate := range []int{1000, 3000, 6000} {
			b.Run(fmt.Sprintf("zipf=%v/%d", zipf, rate), func(b *testing.B) {
				s := testnet.Must(Parse(fmt.Appendf(nil, text, rate, zipf)))
				zone, _, err := s.FirstZone(sharedData)
				if err != nil {
					prereq.Missing(b, "this needs the names in ../shared/data: %v", err)
				}
				seconds := make([][]byte, s.Due()+1)
				for _, change := range NewTraffic(s, zone).Submissions() {
					i := change.At / time.Second
					seconds[i] = append(seconds[i], change.Bytes()...)
				}
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					zone = testnet.Must(zone.Apply(seconds[i%s.Due()]))
				}
			})
		}
	}
}
