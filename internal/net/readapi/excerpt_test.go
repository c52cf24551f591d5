package readapi_test

import (
	"testing"
	"testing/synctest"

	"halden.example/halden/internal/testkit/testlog"
)

func TestAWitnessWithoutNewsSendsFollowersOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := someLog().Config()
		config.Full = nil
		status(t, testlog.Handler(config), "/entry/6", 204)
		config.Sure = func() bool { return false }
		status(t, testlog.Handler(config), "/entry/6", 503)
	})
}
