// Package prereq ends the tests that this machine cannot run.
package prereq

import (
	"os"
	"testing"
)

// Missing ends a test that lacks its program, its data or its rights. It skips the test,
// unless the variable CI is "true": there a skip would pass unseen, so the test fails.
//
// That is off elsewhere, since few machines have everything. Set it wherever a pass must mean that all ran. The gain
// was not measured. See journal/bugs/F99-ci-could-pass-without-checking.md.
func Missing(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf(format, args...)
	} else {
		t.Skipf(format, args...)
	}
}
