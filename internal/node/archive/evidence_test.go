package archive

import (
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

func TestProofAgainstEachKeyIsKept(t *testing.T) {
	t.Parallel()
	l, data, served := newLog(), t.TempDir(), "200 "
	for generation := range uint64(2) {
		stamp := func(b byte) *cosign.Stamp {
			return new(l.Network.Authority.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 9, Root: cosign.Hash{b}}, cosign.Hash{b}, l.Network.Roster.ID(), 1))
		}
		l.Evidence.Store(cosign.NewTwoStamps(stamp(1), stamp(2)))
		served += string(l.Evidence.Load().Bytes())
		a := run(t, data, l.Serve(t))
		a.await("/evidence", served)
		a.stop()
		l.HandOver(testnet.Generation(generation+2, 3, 2))
		l.Publish()
	}
}
