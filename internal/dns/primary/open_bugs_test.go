package primary

import (
	"strings"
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

// F5520. The IXFR says that nothing is new, so only the comparison with the whole zone can tell.
func TestASecondVersionUnderOneSerialIsReported(t *testing.T) {
	live(t, "3 a", func(t *testing.T, p *livePrimary) {
		f := p.start(true)
		pass(time.Minute)
		p.load("3 b")
		pass(2 * time.Minute)
		if problem := f.Status().Problem; !strings.Contains(problem, `run "halden serial 2"`) {
			t.Errorf("the problem is %q", problem)
		}
	})
}
