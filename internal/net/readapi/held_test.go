package readapi_test

import (
	"testing"

	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAStrandedReplicaServesNothingBeyondWhatIsHeld(t *testing.T) {
	l := testlog.New(testnet.New(3, 2))
	l.Grow(2)
	l.HandOver(testnet.Generation(2, 3, 2))
	config := l.Config()
	config.Serving, config.Stranded, config.Held = func() bool { return false }, func() bool { return true }, func() uint64 { return 2 }
	for path, want := range map[string]int{"/certificate/2": 200, "/roster/1": 200, "/certificate/3": 503, "/entries/1/3": 503, "/handover/2": 503} {
		status(t, testlog.Handler(config), path, want)
	}
}
