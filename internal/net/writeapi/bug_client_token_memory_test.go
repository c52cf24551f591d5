package writeapi

import (
	"bytes"
	"net/http"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// docs/threat-model.md: a submitter can cost "256 MiB of bodies in memory at one replica, for
// each token". This token may edit one name, and sends a quarter of the largest body.
func TestBugALimitedTokenTakesGigabytes(t *testing.T) {
	if knownbug.Open(t, "F63") {
		return
	}
	c, _ := newAPI(t)
	if err := c.AddToken(t.Context(), "a", "limited", []string{"a.test."}); err != nil {
		t.Fatal(err)
	}
	for name, line := range map[string]string{"control: comments": "#emove b\n", "edits": "remove b\n"} {
		t.Run(name, func(t *testing.T) {
			body := bytes.Repeat([]byte(line), cosign.MaxBatch/4/len(line))
			request := testnet.Must(http.NewRequest("POST", c.Servers[0]+"/changes", bytes.NewReader(body)))
			request.Header = http.Header{"Authorization": {"Bearer limited"}, keyHeader: {name}}
			sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
			heap := func() uint64 { metrics.Read(sample); return sample[0].Value.Uint64() }
			runtime.GC()
			before, status := heap(), make(chan int, 1)
			go func() {
				response := testnet.Must(http.DefaultClient.Do(request))
				response.Body.Close()
				status <- response.StatusCode
			}()
			peak := before
			for ; len(status) == 0; time.Sleep(5 * time.Millisecond) {
				peak = max(peak, heap())
			}
			if peak-before > cosign.MaxBatch {
				t.Errorf("a body of %d MiB took %d MiB of the heap, and was then answered with %d", len(body)>>20, (peak-before)>>20, <-status)
			}
		})
	}
}
