package e2e

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testport"
)

// F2683: a witness that is cut off has an old head. So have all in an outage, and readers then need one.
func TestTheCacheGivesAnOldHeadOnlyIfNoOriginHasANewOne(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	witnessAt := func(head uint64, age time.Duration) string {
		log := testlog.New(testnet.New(4, 3))
		log.Age = age
		log.Grow(head)
		config, began := log.Config(), time.Now()
		config.Sure, config.Wall = func() bool { return age == 0 }, func() time.Time { return began }
		return testlog.Serve(t, testlog.Handler(config))
	}
	cutOff, well := witnessAt(1, time.Minute), witnessAt(2, 0)
	refusing := testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	for _, c := range []struct {
		origins []string
		head    uint64
	}{
		{[]string{cutOff, well, cutOff}, 2},
		{[]string{cutOff, cutOff, cutOff}, 1},
		{[]string{cutOff, cutOff, refusing}, 1},
		{[]string{cutOff, cutOff, "http://" + testport.Free()}, 1},
	} {
		cache := startNginx(t, c.origins)
		for i := range 12 {
			response := must(http.Get(fmt.Sprint(cache, "/lookup/name", i)))
			x, err := cosign.ParseExcerpt(must(io.ReadAll(response.Body)))
			if response.Body.Close(); err != nil || x.Before.Size()+1 != c.head {
				t.Fatalf("before %v, request %d gets %s, and not statement %d", c.origins, i, response.Status, c.head)
			}
		}
		if response := must(http.Post(cache+"/head", "", nil)); response.Body.Close() != nil || response.StatusCode != http.StatusForbidden {
			t.Errorf("a POST gets %s", response.Status)
		}
	}
}
