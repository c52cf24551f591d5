package e2e

import (
	"os"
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
