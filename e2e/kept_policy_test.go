package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// F2825
func TestSetupDropsNoPolicyWhenItChangesTheKindOfResolver(t *testing.T) {
	need(t, "ldns-keygen")
	t.Parallel()
	s := newLightSite(t, ".", "unsigned", "")
	exec := func(unit, line string) {
		dir := s.path("etc/systemd/system/" + unit + ".service.d")
		must(0, os.MkdirAll(dir, 0o755))
		write(t, dir+"/override.conf", "[Service]\nExecStart=\n"+line+"\n")
	}
	setup := func(light string, refused bool) {
		t.Helper()
		out, err := output("halden", "setup", "resolver", "--root", s.dir, "--server", s.servers, "--roster", s.path("roster"), "--light="+light)
		if (err != nil) != refused || refused && !strings.Contains(out, "--policy, which would be lost") {
			t.Errorf("with --light=%s: %v, %s", light, err, out)
		}
	}
	setup("false", false)
	exec("halden-resolver", "ExecStart=halden resolver \\\n  --policy /etc/halden/policy")
	setup("false", false)
	setup("true", true)
	exec("halden-light", "# ExecStart=halden resolver --light --policy /etc/halden/policy")
	setup("true", true)
	exec("halden-light", "ExecStart=halden resolver --light --policy=/etc/halden/policy")
	setup("true", false)
	exec("halden-resolver", "ExecStart=halden resolver")
	setup("true", false)
	setup("false", true)
}

// F5033: the package replaces its units, in which earlier guides had operators put the flag.
func TestAnUpgradeDropsNoPolicy(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	shipped, own := root+"/usr/lib/systemd/system/", root+"/etc/systemd/system/"
	must(0, os.MkdirAll(shipped, 0o755))
	must(0, os.MkdirAll(own, 0o755))
	const flag = "--policy /etc/halden/policy.txt"
	write(t, shipped+"halden-resolver.service", adapt(t, "../deploy/halden-resolver.service", "$OPTIONS\n", "$OPTIONS \\\n  "+flag+"\n"))
	write(t, shipped+"halden-light.service", adapt(t, "../deploy/halden-light.service", "\nExecStart=", "\n# ExecStart=halden "+flag+"\nExecStart="))
	write(t, shipped+"halden-monitor.service", "[Service]\nExecStart=halden monitor "+flag+"\n")
	write(t, own+"halden-monitor.service", "[Service]\nExecStart=halden monitor\n")

	if out, err := output("env", "DPKG_ROOT="+root, "sh", "../deploy/debian/preinst", "upgrade"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	kept := must(filepath.Glob(own + "*.d/*"))
	if len(kept) != 1 || !strings.HasPrefix(kept[0], own+"halden-resolver.service.d/") {
		t.Fatalf("the drop-ins are %q", kept)
	}
	text := strings.Join(strings.Fields(string(must(os.ReadFile(kept[0])))), " ")
	if !strings.Contains(text, "[Service] ExecStart= ExecStart=/usr/local/bin/halden resolver --listen") || !strings.HasSuffix(text, "9530 $OPTIONS "+flag) {
		t.Error(text)
	}
}
