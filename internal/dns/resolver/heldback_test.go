package resolver

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
)

// F2477. The zone has lost its SOA, and goes on changing: a few names often, and the others now and then.
func TestAZoneThatIsHeldBackPilesUpNoPages(t *testing.T) {
	prereq.Long(t)
	l, config := largeLog(t)
	opened := must(Open(config))
	defer opened.folder.Close()
	defer opened.port.Close()
	defer opened.pages.Close()
	f, random := newFollower(opened), rand.New(rand.NewPCG(1, 1))
	must(0, f.jump(t.Context(), false))
	whole, statements := opened.pages.Bytes(), f.client.Follow(f.at.Checkpoint)
	l.Publish("remove . SOA")
	must(0, f.advance(t.Context(), statements))
	for round, rare := range random.Perm(260) {
		edits := []string{fmt.Sprintf("replace n%d. TXT %0201d", 40+rare, round)}
		for i := range 40 {
			edits = append(edits, fmt.Sprintf("replace n%d. TXT %0201d", i, round))
		}
		l.Publish(edits...)
		must(0, f.advance(t.Context(), statements))
	}
	for deadline := time.Now().Add(20 * time.Second); opened.pages.Bytes() > 4*whole && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		opened.pages.Collect()
	}
	if size := opened.pages.Bytes(); size > 4*whole || f.refused == nil {
		t.Errorf("a zone of %d bytes takes %d, and is refused for %v", whole, size, f.refused)
	}
	runtime.KeepAlive(f)
}
