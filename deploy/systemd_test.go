package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestUnitsAreValidAndHardened(t *testing.T) {
	need(t, "systemd-analyze")
	for _, unit := range append(must(filepath.Glob("*.service")), must(filepath.Glob(templates(t)+"/*"))...) {
		path := write(t, filepath.Join(t.TempDir(), strings.Replace(filepath.Base(unit), "@", "@gov", 1)), adapt(t, unit, "/usr/local/bin", scratch))
		os.Chmod(path, 0o644)
		// It warns of a setting that it does not know, and still exits with 0.
		if out, err := output("systemd-analyze", "verify", path); err != nil || out != "" {
			t.Errorf("%s: %v\n%s", unit, err, out)
		}
		// Exposure is out of 100, and a unit with no hardening scores 96.
		if out, err := output("systemd-analyze", "security", "--offline=true", "--threshold=20", path); err != nil {
			t.Errorf("%s: %v\n%s", unit, err, out)
		}
	}
}
