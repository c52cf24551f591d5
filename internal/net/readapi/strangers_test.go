package readapi_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

// 200 strangers keep asking a witness for what is dear to prepare, and hang up when it comes.
func TestStrangersWhoHangUpHoldUpNoAnswer(t *testing.T) {
	log := largeLog(new(disk.Memory))
	log.Grow(256)
	for _, path := range []string{"/entries/21/90", "/entries/100/227", "/tile/entries/000"} {
		synctest.Test(t, func(t *testing.T) {
			config := log.Config()
			config.Limits = readapi.WitnessLimits
			h := testlog.Handler(config)
			var strangers sync.WaitGroup
			defer strangers.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for range 200 {
				strangers.Go(func() {
					for ctx.Err() == nil {
						h.ServeHTTP(hangUp{httptest.NewRecorder()}, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
					}
				})
			}
			for range 3 {
				time.Sleep(time.Second)
				began := time.Now()
				if status(t, h, "/head", http.StatusOK); time.Since(began) > 200*time.Millisecond {
					t.Errorf("%s: the head took %v", path, time.Since(began))
				}
			}
		})
	}
}

// A slowReader takes 80 kbit/s.
type slowReader struct{ *httptest.ResponseRecorder }

func (slowReader) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * 100 * time.Microsecond)
	return len(data), nil
}

// A zone of 6 MB is replaced every 2 s. A stranger asks for each version, and reads as slowly as it may.
func TestSlowReadersKeepFewOldVersionsInMemory(t *testing.T) {
	prereq.Long(t)
	if testing.Short() {
		t.Skip("it publishes 500 MB")
	}
	const versions, megabytes = 40, 6
	for kind, limit := range map[string]int{"snapshot": 4*megabytes + 64 + 5*megabytes, "payload": 16} {
		t.Run(kind, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := testlog.New(network)
				log.Ledger = must(ledger.Open(must(disk.OpenVolatile(t.TempDir())), network.Roster, ledger.Config{Recent: 1}))
				h, before := testlog.Handler(log.Config()), liveHeap()
				var strangers sync.WaitGroup
				defer strangers.Wait()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				for n := 1; n <= versions; n++ {
					var c snapshot.Change
					for i := range megabytes * 17 {
						data := make([]byte, 60_000)
						data[0] = byte(n)
						c.Edits = append(c.Edits, snapshot.Edit{Op: snapshot.Replace, Name: must(snapshot.ParseName(fmt.Sprint("n", i))), Records: []snapshot.Record{{Type: 10, Data: data}}})
					}
					log.PublishBatch(snapshot.AppendChange(nil, c), nil)
					strangers.Go(func() {
						defer func() { recover() }() // it is broken off
						h.ServeHTTP(slowReader{httptest.NewRecorder()}, httptest.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("/%s/%d", kind, n), nil))
					})
					time.Sleep(2 * time.Second)
					must(0, log.Ledger.Sync())
				}
				if held := (liveHeap()-before)>>20 - 2*megabytes; held > limit {
					t.Errorf("the readers of each %s hold %d MiB", kind, held)
				}
			})
		})
	}
}
