package node

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/protocol/core"
)

// A parallelBLS verifies on all the processors that it is allowed, because a search for
// liars can mean a pairing for every witness.
type parallelBLS struct{ core.BLS }

func (*parallelBLS) Verify(r *cosign.Roster, message []byte, aggregates ...cosign.Aggregate) []bool {
	procs.Expect(time.Duration(len(aggregates)) * time.Millisecond)
	valid := make([]bool, len(aggregates))
	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(len(valid)); i = next.Add(1) - 1 {
			valid[i] = r.Verify(message, aggregates[i]) == nil
		}
	}
	var others sync.WaitGroup
	for range min(len(valid), runtime.GOMAXPROCS(0)) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
	return valid
}
