package load

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"halden.example/halden/lab/scenario"
)

func TestUnansweredChangesAreBoundedAndMarkersPassThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		answered := make(chan struct{})
		s := &senders{spare: 10, send: func(r *scenario.Request) {
			if begun.Add(1); !r.Marker {
				<-answered
			}
		}}
		for range 25 {
			s.add(new(scenario.Request))
		}
		s.add(&scenario.Request{Submission: scenario.Submission{Marker: true}})
		if synctest.Wait(); begun.Load() != 11 {
			t.Errorf("%d requests are under way, want 10 and the marker", begun.Load())
		}
		answered <- struct{}{}
		answered <- struct{}{}
		if synctest.Wait(); begun.Load() != 15 {
			t.Errorf("%d requests have begun, though each answer to a change makes room for two", begun.Load())
		}
		close(answered)
		if s.all.Wait(); begun.Load() != 26 || s.queued != 15 || s.spare != 10 {
			t.Errorf("%d of 26 were sent, %d had waited, and %d senders are spare", begun.Load(), s.queued, s.spare)
		}
	})
}
