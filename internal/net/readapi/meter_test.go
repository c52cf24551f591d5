package readapi

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// Work that is estimated at 50 µs takes 5 ms, as for a name of 115 labels in a zone with NSEC3.
func TestWorkBeyondItsEstimateIsPaidFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began, worked := newBudget(WitnessLimits), time.Now(), time.Duration(0)
		for time.Since(began) < time.Minute {
			r, _ := b.admit(httptest.NewRequest("GET", "/", nil))
			work := meter{request: r}
			for range 2 {
				work.spend(25)
				time.Sleep(2500 * time.Microsecond)
				worked += 2500 * time.Microsecond
			}
			work.settle()
			r.release()
		}
		if cores := worked.Seconds() / 60; cores > 0.21 || cores < 0.18 {
			t.Errorf("readers had %.2f cores of a witness", cores)
		}
	})
}
