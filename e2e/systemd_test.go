package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/internal/dns/guard"
)

func TestUnitsAreValidAndHardened(t *testing.T) {
	need(t, "systemd-analyze")
	for _, unit := range append(must(filepath.Glob("../deploy/*.service")), must(filepath.Glob(templates(t)+"/*"))...) {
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

// The other tests start the units' programs without their sandboxes.
func TestAUnitMayOpenTheSocketsThatItIsGiven(t *testing.T) {
	families, found := regexp.MustCompile(`(?m)^RestrictAddressFamilies=(.*)$`), 0
	for _, unit := range append(must(filepath.Glob("../deploy/*.service")), must(filepath.Glob(templates(t)+"/*"))...) {
		text := string(must(os.ReadFile(unit)))
		if !strings.Contains(text, "\nEnvironment=HALDEN_SOCKETS=") {
			continue
		}
		found++
		if m := families.FindStringSubmatch(text); m != nil && !slices.Contains(strings.Fields(m[1]), "AF_UNIX") {
			t.Errorf("%s sets HALDEN_SOCKETS, and allows only %s", unit, m[1])
		}
	}
	if found != 4 {
		t.Errorf("%d units set HALDEN_SOCKETS, and not the two resolvers with their templates", found)
	}
}

// The guard watches its routing with "ip", which drops its capabilities when it starts, and exits if that call is refused.
func TestTheGuardsUnitLetsItRunIP(t *testing.T) {
	need(t, "systemd-analyze")
	members := map[string][]string{} // of each set of system calls
	for set := range strings.SplitSeq(must(output("systemd-analyze", "syscall-filter")), "\n@") {
		name, lines, _ := strings.Cut(strings.TrimPrefix(set, "@"), "\n")
		members["@"+name] = strings.Fields(regexp.MustCompile(`#.*`).ReplaceAllString(lines, ""))
	}
	var has func(name string) bool
	has = func(name string) bool { return name == "capset" || slices.ContainsFunc(members[name], has) }
	allowed := false // the last line that names the call decides
	for _, line := range regexp.MustCompile(`(?m)^SystemCallFilter=(~?)(.*)$`).FindAllStringSubmatch(string(must(os.ReadFile("../deploy/halden-guard.service"))), -1) {
		if slices.ContainsFunc(strings.Fields(line[2]), has) {
			allowed = line[1] == ""
		}
	}
	if !allowed {
		t.Error("halden-guard.service refuses capset")
	}
}

// While a unit of 0.7.1 runs, systemd lends it a user with the unit's name, and systemd-sysusers then makes no user of that name.
func TestAnUpgradeMakesTheUserThatTheGuardTrusts(t *testing.T) {
	user := guard.DefaultServerUser
	if _, err := os.Stat("../deploy/" + user + ".service"); err == nil {
		t.Errorf("the user %s has the name of a unit", user)
	}
	for file, line := range map[string]string{"sysusers.conf": "u " + user + " ", "halden-resolver.service": "User=" + user + "\n", "halden-light.service": "User=" + user + "\n"} {
		if !strings.Contains(string(must(os.ReadFile("../deploy/"+file))), "\n"+line) {
			t.Errorf("%s lacks %q", file, line)
		}
	}
}
