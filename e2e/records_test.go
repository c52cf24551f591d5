package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/zone"
)

// Each line of testdata/records.txt is read as BIND reads it, or is refused. Those that
// begin with + must not be refused.
func TestRecordsAreReadAsBINDReadsThem(t *testing.T) {
	need(t, "named-rrchecker")
	t.Parallel()
	for line := range strings.Lines(string(must(os.ReadFile("testdata/records.txt")))) {
		line, wanted := strings.CutPrefix(strings.ReplaceAll(strings.TrimSpace(line), "LONG", strings.Repeat("x", 300)), "+ ")
		edits, err := zone.ParseEdits(strings.NewReader("add a. " + line))
		if err != nil {
			if wanted {
				t.Errorf("%s: %v", line, err)
			}
			continue
		}
		bind := exec.Command("named-rrchecker", "-u", "-o", ".")
		bind.Stdin = strings.NewReader("IN " + line + "\n")
		out, _ := bind.CombinedOutput()
		r, theirs := edits[0].Records[0], strings.Join(strings.Fields(string(out)), "")
		if ours := fmt.Sprintf(`CLASS1TYPE%d\#%d%X`, r.Type, len(r.Data), r.Data); ours != theirs {
			t.Errorf("%.80s\nis read as %.80s\nand by BIND %.80s", line, ours, theirs)
		}
	}
}

// The library cannot verify a signature of "*.", so that is done apart from it.
func TestTheRootsWildcardAsBINDSignsIt(t *testing.T) {
	need(t, "dnssec-keygen", "dnssec-signzone")
	t.Parallel()
	for _, algorithm := range []string{"RSASHA256", "RSASHA512", "ECDSAP256SHA256", "ECDSAP384SHA384", "ED25519"} {
		dir := t.TempDir()
		file := write(t, filepath.Join(dir, "zone"), "$TTL 60\n. SOA ns. b. 1 1 1 1 1\n. NS ns.\nns. A 192.0.2.1\n*. MX 2 B.\n*. MX 1 c.\n*. TXT true\n")
		must(output("dnssec-keygen", "-K", dir, "-a", algorithm, "-f", "KSK", "."))
		must(output("dnssec-signzone", "-S", "-z", "-K", dir, "-d", dir, "-o", ".", file))
		signed := string(must(os.ReadFile(file + ".signed")))
		for text, valid := range map[string]bool{signed: true, strings.Replace(signed, `"true"`, `"false"`, 1): false} {
			if err := zone.Verify(must(zone.Load(strings.NewReader(text), "signed")), nil); (err == nil) != valid {
				t.Errorf("%s, valid %v: %v", algorithm, valid, err)
			}
		}
	}
}
