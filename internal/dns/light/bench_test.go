package light

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/testzone"
	"halden.example/halden/snapshot"
)

// BenchmarkDenials proves names absent among a million delegations. A prover checks no signature, so only the apex has any.
func BenchmarkDenials(b *testing.B) {
	const size = 1_000_000
	s, apex := testzone.Sign(testzone.New(0), 1), nameOf("test.")
	var edits []snapshot.Edit
	for i, next := size, apex; i >= 0; i-- {
		name := nameOf(fmt.Sprintf("d%07d.test.", i))
		if i == 0 {
			name = apex
		}
		edits, next = append(edits,
			snapshot.Edit{Op: snapshot.Replace, Name: name, Type: dns.TypeNSEC, Records: []snapshot.Record{{Type: dns.TypeNSEC, Data: []byte(next + "\x00\x01\x20")}}},
			snapshot.Edit{Op: snapshot.Add, Name: name, Records: []snapshot.Record{{Type: dns.TypeNS, Data: []byte("\x02ns\x07example\x00")}}}), name
	}
	s = must(zone.Apply(s, edits))
	var prover Prover
	began := time.Now()
	proof := must(prover.Prove(s, nameOf("z.test."), free))
	first := time.Since(began)
	for b.Loop() {
		proof = must(prover.Prove(s, nameOf(fmt.Sprintf("d%07dx.test.", rand.IntN(size))), free))
	}
	b.ReportMetric(first.Seconds(), "s/first")
	b.ReportMetric(float64(len(proof)), "bytes/proof")
}
