package readapi_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testlog"
)

// A stallingFS, once stalled, counts those who open a file, and holds them until resumed is closed.
type stallingFS struct {
	disk.FS
	stalled atomic.Bool
	held    atomic.Int64
	resumed chan struct{}
}

func (s *stallingFS) Open(name string) (disk.File, error) {
	if s.stalled.Load() {
		s.held.Add(1)
		<-s.resumed
	}
	return s.FS.Open(name)
}

// However much longer runs take than their estimate, they occupy no more cores than readers may have.
func TestRunsAreReadInTurns(t *testing.T) {
	for limits, cores := range map[readapi.Limits]int64{readapi.ReplicaLimits: 2, readapi.WitnessLimits: 1} {
		synctest.Test(t, func(t *testing.T) {
			fsys := &stallingFS{FS: new(disk.Memory), resumed: make(chan struct{})}
			log := testlog.New(network)
			log.Ledger = must(ledger.Open(fsys, network.Roster, ledger.Config{}))
			log.Grow(20)
			config := log.Config()
			config.Limits = limits
			h := testlog.Handler(config)

			fsys.stalled.Store(true)
			var crowd sync.WaitGroup
			for i := range 200 {
				crowd.Go(func() { status(t, h, fmt.Sprintf("/entries/%d/20", 1+i%10), 200) })
			}
			time.Sleep(time.Minute)
			if held := fsys.held.Load(); held != cores {
				t.Errorf("with %v cores, %d runs are read at once", limits.Cores, held)
			}
			fsys.stalled.Store(false)

			// A follower needs no turn, and one who gives up does not wait for one.
			status(t, h, "/entry/20", 200)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			h.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "GET", "/entries/1/20", nil))

			close(fsys.resumed)
			crowd.Wait()
		})
	}
}

func TestTilesAreReadInTurns(t *testing.T) {
	for _, path := range []string{"/tile/entries/000.p/20", "/tile/0/000.p/20"} {
		synctest.Test(t, func(t *testing.T) {
			fsys := &stallingFS{FS: new(disk.Memory), resumed: make(chan struct{})}
			log := testlog.New(network)
			log.Ledger = must(ledger.Open(fsys, network.Roster, ledger.Config{}))
			log.Grow(20)
			h := testlog.Handler(log.Config())
			fsys.stalled.Store(true)
			var crowd sync.WaitGroup
			for range 200 {
				crowd.Go(func() { status(t, h, path, 200) })
			}
			time.Sleep(time.Minute)
			if held := fsys.held.Load(); held != 2 {
				t.Errorf("%s is read %d times at once", path, held)
			}
			close(fsys.resumed)
			crowd.Wait()
		})
	}
}
