package resolver

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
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

// F2514: the cut begins when a statement has come and its batch has not, and ends once the follower has given that up.
func TestACutWithinAStatementCostsNoSnapshot(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	l, g := newLog(), new(gate)
	var mended atomic.Bool
	link := httputil.NewSingleHostReverseProxy(must(url.Parse(g.serve(t, l))))
	config := configFor(t, l, testlog.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/payload/") && !mended.Load() {
			<-r.Context().Done()
			return
		}
		link.ServeHTTP(w, r)
	})))
	config.Log = slog.New(slog.NewTextHandler(onText{"cannot follow", func() { mended.Store(true) }}, nil))
	r := run(t, config)
	r.reaches(1)
	edits := []string{"advance ."}
	for i := range 2000 {
		edits = append(edits, fmt.Sprintf("add n%d. TXT %0100d", i, i))
	}
	l.PublishBatch(testlog.Changes(edits...), nil)
	time.Sleep(statementTimeout)
	if r.reaches(2); g.wasAsked("/snapshot/2") || !mended.Load() {
		t.Error("it has fetched the whole zone, or was never cut off")
	}
}
