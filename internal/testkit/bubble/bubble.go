// Package bubble runs tests on virtual time without tripping a fault of Go's race detector.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Test is [synctest.Test] on one processor, so t must not be parallel. Go 1.26's race detector can crash when two
// threads fire a bubble's expired timers at once (go.dev/issue/78156), as those of a busy write client do.
func Test(t *testing.T, f func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, f)
}
