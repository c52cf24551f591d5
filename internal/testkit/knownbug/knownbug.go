// Package knownbug marks the tests of bugs that are still open as expected to fail.
package knownbug

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// show is the variable that makes marked tests run as ordinary ones, and so fail.
const show = "HALDEN_SHOW_BUGS"

// Open goes first in a test that asserts the right behaviour, and fails because of the bug id:
//
//	if knownbug.Open(t, "F78") {
//		return
//	}
//
// It runs the test in a process of its own, and demands that it fails there. So a fix must take
// the mark off, and the bug out of the README's known issues. To see the failure itself, set
// HALDEN_SHOW_BUGS=1. With -short the test does not run.
func Open(t *testing.T, id string) bool {
	t.Helper()
	if os.Getenv(show) != "" {
		return false
	}
	if testing.Short() {
		t.Skipf("%s is shown only without -short", id)
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+regexp.QuoteMeta(t.Name())+"$", "-test.v")
	child.Env = append(os.Environ(), show+"=1")
	out, err := child.CombinedOutput()
	var exit *exec.ExitError
	switch {
	case err == nil:
		t.Errorf("%s no longer shows. If it is fixed, take off the mark:\n%s", id, out)
	case !errors.As(err, &exit) || !bytes.Contains(out, []byte("--- FAIL: "+t.Name())):
		t.Errorf("the test of %s did not run to its verdict: %v\n%s", id, err, out)
	default:
		t.Logf("%s is still open:\n%s", id, out)
	}
	return true
}
