package alert

import (
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/testkit/testnet"
)

// F5650: each look is a new run, as from cron.
func TestMidnightBringsNoSecondAlertOfAState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		time.Sleep(24*time.Hour - time.Second) // the bubble begins at midnight
		for i, look := range []struct {
			after time.Duration
			due   bool
		}{{0, true}, {0, false}, {2 * time.Second, false}, {12 * time.Hour, false}, {11 * time.Hour, true}, {2 * time.Hour, false}, {22 * time.Hour, true}} {
			time.Sleep(look.after)
			o := testnet.Must(Open(folder))
			a, due := o.OfState(Failing, "broken", "the zone is broken")
			if due != look.due {
				t.Fatalf("look %d, at %v: due is %v", i, time.Now().UTC(), due)
			}
			if due {
				testnet.Must(0, o.Add(a, nil))
			}
		}
	})
}
