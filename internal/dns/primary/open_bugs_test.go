package primary

import (
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

func TestBugASecondVersionUnderOneSerialIsNeverPublished(t *testing.T) {
	if knownbug.Open(t, "F5520", "an hour later the log still has the first version") {
		return
	}
	live(t, "3 a", func(t *testing.T, p *livePrimary) {
		f := p.start(true)
		pass(time.Minute)
		p.load("3 b")
		f.wake()
		pass(time.Hour)
		head, _, _ := p.api().Published(t.Context())
		if head.Root() == zoneOf("3 a").Root() {
			t.Error("an hour later the log still has the first version")
		}
	})
}
