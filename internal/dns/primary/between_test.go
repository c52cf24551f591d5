package primary

import (
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

func TestBugAVersionBetweenTheTwoCommandsStaysWithoutAnAlarm(t *testing.T) {
	if knownbug.Open(t, "F2654", "the old zone stays in silence") {
		return
	}
	live(t, "100 old", func(t *testing.T, p *livePrimary) {
		f := p.start(true)
		must(0, p.publish("1 new", false))
		p.load("101 old")
		p.after(time.Minute, "101 old")
		p.load("1 new")
		p.locked(func() { p.setHighest(1) })
		if pass(time.Hour); p.head().Root() != zoneOf("1 new").Root() && f.Status().Problem == "" {
			t.Error("the old zone stays in silence")
		}
	})
}
