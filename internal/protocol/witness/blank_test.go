package witness

import (
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// F5013. A start in an empty mount point gets a seat within a few statements, and signs only some statements later.
func TestAFolderIsBlankUntilItsSitOutHasEnded(t *testing.T) {
	folder := new(disk.Memory)
	for _, step := range []struct {
		name   string
		change func(*record) error
		blank  bool
	}{
		{"started empty", func(*record) error { return nil }, true},
		{"seated", func(r *record) error { r.takeSeat(26); return nil }, true},
		{"past its bar", func(r *record) error { return r.settle(27) }, false},
	} {
		testnet.Must(0, amend(folder, step.change))
		if blank := testnet.Must(IsBlank(folder)); blank != step.blank {
			t.Errorf("%s: blank is %v", step.name, blank)
		}
	}
}
