package writeapi

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/protocol/authority/orders"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func TestAnUploadHoldsUpOnlyOtherBatchesAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Server{room: new(sync.Map)}
		limited := bearer{label: "a", token: &orders.Token{Scope: []snapshot.Name{"\x01a\x00"}}}
		for _, by := range []bearer{mainToken, limited} {
			reserve := func(pattern string, length int) (func(), error) {
				r := httptest.NewRequest(http.MethodPost, "/", nil)
				r.Pattern = pattern
				r.ContentLength = int64(length)
				return s.reserve(r, by)
			}
			release := testnet.Must(reserve("POST /changes", by.maxBody(0)))
			began := time.Now()
			for pattern, length := range map[string]int{"GET /changes/{key...}": 0, "POST /changes": 16 << 10, bundleRoute: maxBundle} {
				if _, err := reserve(pattern, length); err != nil || time.Since(began) > 0 {
					t.Errorf("%s of %s: %v, after %v", pattern, by.label, err, time.Since(began))
				}
			}
			if _, err := reserve("POST /changes", 1<<20); statusOf(err) != http.StatusTooManyRequests || time.Since(began) != roomWait {
				t.Errorf("a second batch of %s: %v, after %v", by.label, err, time.Since(began))
			}
			release()
			testnet.Must(reserve("POST /changes", 1<<20))
		}
	})
}
