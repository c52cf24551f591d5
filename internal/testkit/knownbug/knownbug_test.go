package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

// TestMarked is played by the test below, and ends as KNOWNBUG_ENDS says.
func TestMarked(t *testing.T) {
	ends := os.Getenv("KNOWNBUG_ENDS")
	if ends == "" || Open(t, "F0", "^the bug$") {
		return
	}
	switch ends {
	case "failing":
		t.Error("the bug")
	case "failing twice":
		t.Error("another fault")
		t.Error("the bug")
	case "failing silently":
		t.Fail()
	case "panicking":
		panic("its set-up is broken")
	case "exiting":
		os.Exit(3)
	case "lacking":
		prereq.Missing(t, "no data")
	}
}

func TestOnlyAFailureSatisfiesTheMark(t *testing.T) {
	for _, c := range []struct {
		ends, env string
		passes    bool
		says      string
	}{
		{"failing", "CI=true", true, "F0 is still open"},
		{"failing", show + "=1", false, "the bug"},
		{"failing twice", "CI=true", false, "but not only with"},
		{"failing silently", "CI=true", false, "but not only with"},
		{"passing", "CI=true", false, "F0 no longer shows"},
		{"panicking", "CI=true", false, "did not run to its verdict"},
		{"exiting", "CI=true", false, "did not run to its verdict"},
		{"lacking", "CI=true", false, "no data"},
		{"lacking", "CI=", true, "no data"},
	} {
		child := exec.Command(os.Args[0], "-test.run=^TestMarked$", "-test.v")
		child.Env = append(os.Environ(), show+"=", "KNOWNBUG_ENDS="+c.ends, c.env)
		if out, err := child.CombinedOutput(); (err == nil) != c.passes || !strings.Contains(string(out), c.says) {
			t.Errorf("%s with %s: %v, and want %q in:\n%s", c.ends, c.env, err, c.says, out)
		}
	}
}
