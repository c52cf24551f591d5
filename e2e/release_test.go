package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/links"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// TestInstalling makes a release twice, unpacks its package, and begins a log with the
// commands of the guides. Each machine is a folder, and the test stands in for systemd.
func TestInstalling(t *testing.T) {
	if prereq.Long(t); testing.Short() || runtime.GOOS != "linux" {
		t.Skip("it builds a Debian package")
	}
	need(t, "dpkg-deb", "cc")
	t.Parallel()
	dir := t.TempDir()
	sh := func(format string, args ...any) string {
		t.Helper()
		cmd := exec.Command("bash", "-eo", "pipefail", "-c", fmt.Sprintf(format, args...))
		cmd.Dir = dir
		cmd.Env = append(os.Environ(), "PATH="+dir+"/system/usr/bin:"+os.Getenv("PATH"), "VERSION=1.0", "SOURCE_DATE_EPOCH=1800000000")
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", cmd.Args[4], err, out)
		}
		return string(out)
	}
	release := must(filepath.Abs("../deploy/release"))
	if a, b := sh("%s dist linux/%s", release, runtime.GOARCH), sh("umask 077; %s again linux/%s", release, runtime.GOARCH); a != b {
		t.Errorf("two releases differ:\n%s\n%s", a, b)
	}
	sh("dpkg-deb -x dist/*.deb system; cd system/usr; test -s share/bash-completion/completions/halden; grep -q =/usr/bin/halden lib/systemd/system/halden-witness.service")
	sh("cd system/usr/lib; grep -q '=+/usr/bin/halden guard install' systemd/system/halden-guard.service; test -s systemd/system/halden-anchors.service; grep -q halden-guard sysusers.d/halden.conf")
	sh("dpkg-deb -I dist/*.deb preinst | grep -q -e --policy")
	links.Check(t, os.DirFS(dir), "system/usr/share/doc/halden/*.md", "system/usr/share/doc/halden/docs/*.md")
	sh("halden version | grep -q '^halden 1.0,'")

	a, b, http := testport.Free(), testport.Free(), testport.Free()
	sh("halden setup witness alice --root w --country NL --address %s --http %s --authorities %s,%s >alice.line", testport.Free(), testport.Free(), a, b)
	sh("halden setup authority halden.example/root alice.line --root a --zone system/usr/share/halden/example.zone --http %s --authorities %s,%s >roster", http, a, b)
	sh("halden setup export --root a | halden setup replica %s --root b --http %s", b, testport.Free())
	if out := sh("halden setup witness --root w --roster roster | cmp - alice.line"); strings.Contains(out, "Send the roster line") {
		t.Errorf("a witness that is listed is told:\n%s", out)
	}
	for machine, role := range map[string]string{"a": "authority", "b": "authority", "w": "witness"} {
		start(t, "halden", role, "--config", filepath.Join(dir, machine, "var/lib/halden", role, role+".toml"))
	}
	sh(`halden submit --server http://%s --token-file b/var/lib/halden/authority/token --wait 'add hello. TXT "cosigned"'`, http)

	// Those who come later need only the roster's id.
	id := must(cosign.PeekRoster(must(os.ReadFile(filepath.Join(dir, "roster"))))).ID()
	sh("mkdir -p r/etc/unbound/unbound.conf.d; halden setup resolver --root r --server http://%s --roster-id %v --unbound; cmp roster r/etc/halden/roster.txt; test -s r/etc/unbound/*/halden.conf; grep -q unbound r/etc/halden/guard.toml", http, id)
	sh("halden setup witness bob --root v --country NO --address %s --authorities %s --server http://%s --roster-id %v; cmp roster v/var/lib/halden/witness/roster.now", testport.Free(), a, http, id)

	for command, want := range map[string]string{
		"resolver --root s --server http://" + http:                                               "give --roster-id",
		fmt.Sprintf("resolver --root s --server http://%s --roster-id %v", http, cosign.Hash{}):   "no server has a roster with that id",
		"witness --root w --roster other":                                                         "is another roster",
		"authority o alice.line --root a --zone a/var/lib/halden/*/first.zone --authorities " + a: "has a replica already",
		"export --root a >file":                 "only to a pipe",
		"replica " + b + " --root c </dev/null": "not the whole output",
	} {
		if out := sh("sed 's/^origin .*/origin other/' roster >other; ! halden setup %s", command); !strings.Contains(out, want) {
			t.Errorf("halden setup %s: want %q, got %s", command, want, out)
		}
	}
}
