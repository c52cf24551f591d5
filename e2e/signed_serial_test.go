package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/testzone"
)

// F1162: no signature covers a delegation's NS records, but no DNS server would fetch them under the old serial.
func TestSubmitKeepsASignedZonesSerialOnlyIfItIsTold(t *testing.T) {
	need(t)
	t.Parallel()
	var signed strings.Builder
	must(testzone.SignWithoutDigest(testzone.New(3), 2*testzone.Expiry, []byte{1}, 1).WriteTo(&signed))
	n := startNetwork(t, "--zone", write(t, filepath.Join(t.TempDir(), "zone"), signed.String()))
	const edit = "replace d0.test. NS elsewhere."
	if out, err := n.trySubmit("--key", "k", edit); err == nil || !strings.Contains(out, "nothing was changed") || !strings.Contains(out, "--serial keep") {
		t.Errorf("%v\n%s", err, out)
	}
	n.submit("--key", "k", "--serial", "keep", edit)
	n.submit("--key", "k", edit) // a repeat is told that it is published
	awaitText(t, "elsewhere", func() string { return n.lookup("d0.test.") })
}
