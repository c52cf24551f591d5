package archive

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"halden.example/halden/internal/testkit/testlog"
)

// F5101. The witness is so far away that it is a statement further by the time of a second request.
func TestAFarArchiveGetsCosignaturesBesideANearOne(t *testing.T) {
	t.Parallel()
	var size atomic.Uint64
	var hasNearOne atomic.Bool
	w := newOutsideWitness(testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var old uint64
		fmt.Fscanf(r.Body, "old %d\n", &old)
		present := size.Load()
		if hasNearOne.Load() {
			size.Add(1)
		}
		if old != present {
			http.Error(w, fmt.Sprint(present), http.StatusConflict)
			return
		}
		fmt.Fprintln(w, "— witness.example", base64.StdEncoding.EncodeToString(make([]byte, 4+8+64)))
	})))
	l := newLog()
	a := &Archive{ledger: l.Ledger}
	isCosigned := func() bool {
		number := l.Publish().Number
		size.Store(number - 1)
		if hasNearOne.Load() {
			size.Store(number)
		}
		return must(a.offer(t.Context(), w, number, l.Ledger.Certificate())) != nil
	}
	hasNearOne.Store(true)
	isCosigned() // from which it learns of the other
	for _, near := range []bool{true, true, false, false} {
		hasNearOne.Store(near)
		if !isCosigned() {
			t.Errorf("statement %d is not cosigned; there is a near archive: %t", l.Ledger.Head().Number, near)
		}
	}
}
