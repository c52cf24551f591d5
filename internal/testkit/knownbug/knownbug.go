// Package knownbug marks the tests of bugs that are still open, or are proved limits, as expected to fail.
package knownbug

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
)

// show is the variable that makes marked tests run as ordinary ones, and so fail.
//
// That shows how they fail. It is off so that CI passes while bugs are open. Set it while you work on one. The gain
// was not measured, and there is no journal entry.
const show = "HALDEN_SHOW_BUGS"

// Open goes first in a test that asserts the right behaviour, and fails because of the bug id:
//
//	if knownbug.Open(t, "F78", "the log is still at") {
//		return
//	}
//
// It runs the test in a process of its own, and demands that it fails there, and not by a panic.
// The first line of each of its messages must match the regular expression reason, so that no other
// fault hides behind the bug. Logs belong in [testing.T.Output].
// A fix must take the mark off, and the bug out of the README's known issues. To see the
// failure itself, set HALDEN_SHOW_BUGS=1. With -short the test does not run.
func Open(t *testing.T, id, reason string) bool {
	t.Helper()
	if os.Getenv(show) != "" {
		return false
	}
	if testing.Short() {
		t.Skipf("%s is shown only without -short", id)
	}
	out, err := runAlone(t)
	said := func(verdict string) bool { return bytes.Contains(out, []byte("--- "+verdict+": "+t.Name()+" (")) }
	switch {
	case said("SKIP"):
		prereq.Missing(t, "the test of %s was skipped:\n%s", id, out)
	case said("PASS"):
		t.Errorf("%s no longer shows. If it is fixed, take off the mark:\n%s", id, out)
	case !said("FAIL") || bytes.Contains(out, []byte("\npanic: ")):
		t.Errorf("the test of %s did not run to its verdict: %v\n%s", id, err, out)
	case !allSay(out, regexp.MustCompile(reason)):
		t.Errorf("the test of %s fails, but not only with %q:\n%s", id, reason, out)
	default:
		t.Logf("%s is still open:\n%s", id, out)
	}
	return true
}

var message = regexp.MustCompile(`(?m)^ +\w+\.go:\d+: (.*)$`)

// allSay reports whether a test's output has messages, and each matches reason.
func allSay(out []byte, reason *regexp.Regexp) bool {
	messages := message.FindAllSubmatch(out, -1)
	return len(messages) > 0 && !slices.ContainsFunc(messages, func(m [][]byte) bool { return !reason.Match(m[1]) })
}

// runAlone runs t's test, without its mark, in a process that ends by t's deadline.
func runAlone(t *testing.T) ([]byte, error) {
	run := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+run, "-test.v")
	flag.Visit(func(f *flag.Flag) { // the package's own, such as -large
		if !strings.HasPrefix(f.Name, "test.") {
			child.Args = append(child.Args, "-"+f.Name+"="+f.Value.String())
		}
	})
	if deadline, ok := t.Deadline(); ok {
		child.Args = append(child.Args, "-test.timeout="+time.Until(deadline).String())
	}
	// In CI a test that lacks something would fail, and that would pass for the bug.
	child.Env = append(os.Environ(), show+"=1", "CI=")
	var out bytes.Buffer
	child.Stdout, child.Stderr = &out, &out
	// It starts while no other test runs: until its exec, a child keeps open the sockets that those close.
	if err := child.Start(); err != nil {
		return nil, err
	}
	t.Parallel()
	err := child.Wait()
	return out.Bytes(), err
}
