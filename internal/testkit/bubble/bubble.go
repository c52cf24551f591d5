// Package bubble runs tests on virtual time without tripping a fault of Go's race detector.
package bubble

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
)

// Test is [synctest.Test], but under the race detector on one processor, so t must not be parallel. In Go 1.26 that can crash when two
// threads fire a bubble's expired timers at once (go.dev/issue/78156), as those of a busy write client do.
func Test(t *testing.T, f func(*testing.T)) {
	info, ok := debug.ReadBuildInfo()
	if ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, f)
}
