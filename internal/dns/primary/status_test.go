package primary

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowVersionSaysWhatItWaitsFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFollower(Config{})
		want := func(text string) {
			t.Helper()
			if time.Sleep(2 * slowAfter); !strings.Contains(f.Status().Problem, text) {
				t.Errorf("want %q, have %q", text, f.Status().Problem)
			}
		}
		for range 2 {
			f.health.looking()
			want("still being transferred")
			f.health.offered(2)
			want("the gate or the witnesses")
			f.health.caughtUp()
		}
	})
}
