package deploy

import (
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// TestMain passes "go test ./deploy -bench NAME", which the guides of 0.7 give, on to package e2e.
func TestMain(m *testing.M) {
	flags := os.Args[1:]
	if !slices.ContainsFunc(flags, func(flag string) bool { return strings.HasPrefix(flag, "-test.bench=") }) {
		os.Exit(m.Run())
	}
	cmd := exec.Command("go", append([]string{"test", "-C", "../e2e", "-timeout=0", "-args"}, flags...)...)
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	if err := cmd.Run(); err != nil {
		log.Fatal(err)
	}
}
