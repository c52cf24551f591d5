package load

import (
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/history"
)

func TestDrain(t *testing.T) {
	const patience = 10 * time.Second
	roster := testnet.New(5, 4).Roster
	for _, c := range []struct {
		name                string
		changes, statements int // a statement comes each second, and has one change
		want                time.Duration
	}{
		{"no backlog", 0, 5, 0},
		{"a backlog", 30, 40, 30 * time.Second},
		{"a log that stops", 30, 5, 5*time.Second + patience},
		{"a change that never comes", 1000, 200, drainLimit},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := &Load{Recorder: history.NewRecorder(roster, 3, 1000)}
				l.Draining = func() time.Duration { return patience }
				l.unanswered.Store(int64(c.changes))
				for i := range c.statements {
					defer time.AfterFunc(time.Duration(i+1)*time.Second, func() {
						l.mu.Lock()
						defer l.mu.Unlock()
						l.probed = append(l.probed, nil)
						l.unanswered.Add(-1)
					}).Stop()
				}
				began := time.Now()
				l.drain(t.Context(), func(string, ...any) {})
				took, noted := time.Since(began), l.Recorder.History().Run.Drained != 0
				if took < c.want || took > c.want+time.Second/2 || noted != (c.changes > 0) {
					t.Errorf("it took %v, want %v; noted in the history: %v", took, c.want, noted)
				}
			})
		})
	}
}
