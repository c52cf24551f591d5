package resolver

import (
	"log/slog"
	"sync"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

// The cut outlasts the wait for the next statement, and one record changes meanwhile.
func TestACutCostsNoSnapshot(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	l, g := newLog(), new(gate)
	config, failed := configFor(t, l, g.serve(t, l)), make(chan struct{})
	config.Log = slog.New(slog.NewTextHandler(onText{"cannot follow", sync.OnceFunc(func() { close(failed) })}, nil))
	r := run(t, config)
	r.reaches(1)
	g.closed.Store(true)
	<-failed
	l.Publish("advance .", "add b. TXT x")
	g.closed.Store(false)
	if r.reaches(2); g.wasAsked("/snapshot/2") {
		t.Error("it has fetched the whole zone")
	}
}
