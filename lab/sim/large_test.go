package sim

import (
	_ "embed"
	"flag"
	"slices"
	"strings"
	"testing"
)

// Each run of 2,000 witnesses takes a core for half a minute or more.
//
// So they are off, though some faults show only at that size; there is no figure for how many. Give it after a change
// to a round or the stream. No journal entry is about it; journal/bugs/F88-liars-who-choose-their-seats.md is such a
// fault.
var largeFlag = flag.Bool("large", false, "also play the scenarios of 2,000 witnesses, as CI does")

// largeTests names the tests that CI runs with -large, one on each line.
//
//go:embed testdata/large-tests
var largeTests string

// large reports whether -large is given. In any run it fails a test that asks and is not in largeTests, so CI can miss none.
func large(t *testing.T) bool {
	t.Helper()
	if name, _, _ := strings.Cut(t.Name(), "/"); !slices.Contains(strings.Fields(largeTests), name) {
		t.Fatalf("CI would not run %s with -large: add it to testdata/large-tests", name)
	}
	return *largeFlag
}
