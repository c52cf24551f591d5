package prereq

import (
	"flag"
	"os"
	"testing"
)

// everything reports whether the long tests are wanted: HALDEN_LONG is set, or -run has chosen the tests.
//
// That is off so that "go test ./..." takes minutes on four cores, and not an hour. Set it before you submit a change,
// as .ci/run does. See journal/a-first-run-of-the-tests.md.
func everything() bool {
	return os.Getenv("HALDEN_LONG") != "" || flag.Lookup("test.run").Value.String() != ""
}

// Long goes first in a test that takes over two seconds of CPU, or waits for long.
// It ends the test as [Missing] does, unless the long tests are wanted.
func Long(t testing.TB) {
	t.Helper()
	if !everything() {
		Missing(t, "it is long: set HALDEN_LONG=1, or name it with -run")
	}
}

// Seeds returns all if the long tests are wanted, and otherwise at most few.
func Seeds[N int | uint64](few, all N) N {
	if everything() {
		return all
	}
	return min(few, all)
}
