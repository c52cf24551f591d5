package writeapi

import (
	"bytes"
	"errors"
	"net/http"
	"runtime"
	"runtime/metrics"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// internal/protocol/wire/README.md: a token for some names can cost 256 MiB of memory at one
// replica. This token may edit one name, and sends a quarter of the largest body.
func TestBugALimitedTokenTakesGigabytes(t *testing.T) {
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
				response, err := http.DefaultClient.Do(request)
				if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) { // a refusal may cut the body off
					status <- 0
					return
				}
				testnet.Must(response, err).Body.Close()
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

// What a body is charged must cover all that it ever allocates. These have the smallest edits and records.
func TestNoBodyGrowsPastItsCharge(t *testing.T) {
	size := cosign.MaxBatch / growth
	edit := snapshot.AppendEdits(nil, []snapshot.Edit{{Op: snapshot.Remove, Name: "\x00"}})
	for kind, part := range map[string][]byte{binaryType: edit, "text/plain": []byte("remove .\n")} {
		body := bytes.Repeat(part, size/len(part))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		edits := testnet.Must(parseEdits(kind, body, 0))
		runtime.ReadMemStats(&after)
		if took := int(after.TotalAlloc - before.TotalAlloc); took > growth*size {
			t.Errorf("%d edits of %s took %d times their size", len(edits), kind, took/size)
		}
	}
}
