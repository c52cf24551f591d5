package e2e

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/snapshot"
)

// With onTime the tests under load judge lateness too. It is off because a busy machine would fail them. Give it on a
// quiet one. The gain was not measured, and there is no journal entry.
var onTime = flag.Duration("on-time", 0, "fail if a tick waits longer than this under load; it takes a quiet machine")

// load submits ten changes a second, and follows the log from the first roster.
// The function that it returns ends that, and checks that every
// change was published once, and that no number was skipped.
func (n *byHand) load() (finish func()) {
	t := n.t
	writing, stopWriting := context.WithCancel(t.Context())
	reading, stopReading := context.WithCancel(t.Context())
	var writer, reader sync.WaitGroup
	var mu sync.Mutex
	published := map[[16]byte]int{}
	var keys []string
	api := &writeapi.Client{Servers: slices.Clone(n.servers), Token: must(config.ReadToken(n.path("token")))}
	writer.Go(func() {
		for ; writing.Err() == nil; time.Sleep(100 * time.Millisecond) {
			key := fmt.Sprint("load", len(keys))
			keys = append(keys, key)
			writer.Go(func() { // side by side, since each waits for its statement
				if _, err := api.Submit(reading, key, must(zone.ParseEdits(strings.NewReader("add "+key+". TXT x")))); err != nil {
					t.Errorf("change %s: %v", key, err)
				}
			})
		}
	})
	follower, worst, worstAt := n.client().FollowFrom(1), time.Duration(0), uint64(0)
	reader.Go(func() {
		// A tick waits until the client has verified a statement from no earlier.
		tick := time.Now().Truncate(time.Second).Add(time.Second)
		for want, afterHandover := uint64(1), false; ; want++ {
			e, err := follower.Next(reading)
			if err != nil || e.Number != want {
				if reading.Err() == nil {
					t.Errorf("following statement %d: %v", want, err)
				}
				return
			}
			if afterHandover || e.Statement.Handover != nil {
				t.Logf("at a handover, statement %d took %v", e.Number, time.Since(tick).Round(time.Millisecond))
			}
			if afterHandover = e.Statement.Handover != nil; !e.Time().Before(tick) {
				if wait := time.Since(tick); wait > worst {
					worst, worstAt = wait, e.Number
				}
				tick = e.Time().Truncate(time.Second).Add(time.Second)
			}
			mu.Lock()
			for _, id := range must(snapshot.ChangeIDs(e.Changes())) {
				published[id]++
			}
			mu.Unlock()
		}
	})
	t.Cleanup(func() { writer.Wait(); reader.Wait() })
	return func() {
		t.Helper()
		defer stopReading()
		stopWriting()
		writer.Wait()
		eventually(t, func() error {
			mu.Lock()
			defer mu.Unlock()
			for _, key := range keys {
				if times := published[snapshot.ChangeID(key)]; times != 1 {
					return fmt.Errorf("change %s was published %d times", key, times)
				}
			}
			return nil
		})
		stopReading()
		reader.Wait()
		t.Logf("%d changes; the longest wait was %v, for statement %d", len(keys), worst.Round(time.Millisecond), worstAt)
		if *onTime > 0 && worst > *onTime {
			t.Errorf("that is over %v", *onTime)
		}
	}
}
