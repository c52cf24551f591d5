package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
)

// F2075: batches were bounded only by their bytes, which allowed 30,000 small ones.
func TestARushOfSmallBatchesIsToldToWaitAndKeepsOutNoOtherToken(t *testing.T) {
	n := newNetwork(t, 1)
	r, token, busy := n.leader(), tokenOf("other"), 0
	n.must(n.addToken("other"))
	var names []string
	for i := range 80 {
		names = append(names, fmt.Sprintf("n%d.other", i))
	}
	n.unaudited = true // the order of these is not known
	for range 300 {
		r.Submit(n.change(names...), func(err error) {
			if errors.Is(err, authority.ErrBusy) {
				busy++
			}
		})
	}
	if busy < 150 {
		t.Errorf("%d of 300 are told to wait", busy)
	}
	own := n.change(names...)
	n.must(n.offerWith(r, &token, own))
	n.awaitPublished(own, 10*time.Second)
}
