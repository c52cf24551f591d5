package light

import (
	"sync"
	"sync/atomic"
	"testing"

	"halden.example/halden/internal/testkit/testzone"
)

// F2670: after a start there are no signposts, and many questions come at once.
func TestSearchesThatRunTogetherWalkTheChainOnce(t *testing.T) {
	const searches, names = 50, 400 * stride
	s := testzone.Sign(testzone.New(names), 1)
	var prover Prover
	var strides atomic.Int64
	var all, started sync.WaitGroup
	started.Add(searches)
	for range searches {
		all.Go(func() {
			meet := sync.OnceFunc(func() { started.Done(); started.Wait() })
			must(prover.Prove(s, nameOf("z.test."), func(int) error { meet(); strides.Add(1); return nil }))
		})
	}
	if all.Wait(); strides.Load() > names/stride+4*searches {
		t.Errorf("%d searches took %d strides, where the chain has %d", searches, strides.Load(), names/stride)
	}
}
