package witness

import (
	"testing"

	"halden.example/halden/internal/protocol/wire"
)

// BenchmarkStatement times the two things that a witness does for each statement,
// on a disk that takes no time. Only the first is on the way to the certificate.
func BenchmarkStatement(b *testing.B) {
	for _, timed := range []string{"proposal", "certificate"} {
		b.Run(timed, func(b *testing.B) {
			n := newNetwork(b, 1, 1)
			w, tip := n.nodes[0], n.genesis
			w.Witness.config.Audit = nil
			b.ReportAllocs()
			b.ResetTimer()
			b.StopTimer()
			step := func(name string, m wire.Message) {
				if name == timed {
					b.StartTimer()
					defer b.StopTimer()
				}
				w.Receive(replica, m)
				w.Wake()
			}
			for range b.N {
				tip = after(tip, "a")
				step("proposal", n.proposal(tip, 0))
				step("certificate", n.certificate(tip))
				w.settle()
			}
			if signed := w.Status().Signed; signed != uint64(b.N) {
				b.Fatalf("signed %d of %d", signed, b.N)
			}
		})
	}
}
