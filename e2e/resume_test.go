package e2e

import (
	"flag"
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

var resumeNames = flag.Int("resume-names", 1000, "the delegations of TestBINDGetsADifferenceAfterARestart")

// useMirror restarts halden resolver with a mirror, as its unit gives it.
func (h *hop) useMirror() {
	h.mirror = h.t.TempDir()
	h.resolver.stop(syscall.SIGTERM)
	h.startResolver()
}

// The story of [TestTheLastHop], in which a restart no longer makes the next transfer whole.
func TestTheLastHopWithMirrors(t *testing.T) {
	prereq.Long(t)
	need(t, "unbound", "named", "dig")
	t.Parallel()
	s := newStory(t, *hopSeed)
	for _, h := range s.hops {
		h.useMirror()
	}
	s.play()
}

func TestBINDGetsADifferenceAfterARestart(t *testing.T) {
	need(t, "named", "dig")
	t.Parallel()
	log, edits := testlog.New(testnet.New(4, 3)), []string{soaEdit(1), "add . NS ns.", "add ns. A 127.0.0.9"}
	for i := range *resumeNames {
		edits = append(edits, fmt.Sprintf("add n%d. NS ns%[1]d.example.", i))
	}
	log.Publish(edits...)
	h, serial := newHop(t, log, log.Serve(t), "bind", "."), 1
	awaitText(t, "serving", h.ready) // or the restart may cut BIND's first transfer short
	h.useMirror()
	awaitText(t, "serving", h.ready)
	// next returns how many records BIND is sent for one more serial.
	next := func() string {
		serial++
		log.Publish("advance .")
		began, done := time.Now(), regexp.MustCompile(fmt.Sprintf(`Transfer completed: .* (\d+) records, .*\(serial %d\)`, serial))
		awaitText(t, "Transfer", func() string { return done.FindString(h.server.log()) })
		t.Logf("after %v: %s", time.Since(began), done.FindString(h.server.log()))
		return done.FindStringSubmatch(h.server.log())[1]
	}
	for _, signal := range []syscall.Signal{0, syscall.SIGKILL, syscall.SIGTERM} {
		if signal != 0 {
			h.resolver.stop(signal)
			h.startResolver()
			awaitText(t, "serving", h.ready)
		} else {
			next() // which is whole
		}
		if records := next(); records != "4" {
			t.Errorf("after %v, BIND was sent %s records", signal, records)
		}
	}
	if strings.Contains(h.server.log(), "failed while receiving") {
		t.Error("BIND refused a difference")
	}
}
