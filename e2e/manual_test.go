package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

// The script says what is played. Its machines are namespaces, which end with it.
func TestTheGuidesWorkAsWrittenFromARelease(t *testing.T) { playOnMachines(t, "play") }

func TestAPilotWorksAsWrittenFromARelease(t *testing.T) { playOnMachines(t, "pilot") }

var release = sync.OnceValues(func() (string, error) {
	return output("env", "VERSION=1.0", "SOURCE_DATE_EPOCH=1800000000", "../deploy/release", filepath.Join(scratch, "release"), "linux/"+runtime.GOARCH)
})

func playOnMachines(t *testing.T, script string) {
	if prereq.Long(t); testing.Short() || runtime.GOOS != "linux" {
		t.Skip("it builds a release, and plays a dozen machines for minutes")
	}
	need(t, "dpkg-deb", "cc", "ip", "unshare", "nsenter", "setpriv", "runuser", "systemd-sysusers", "openssl", "curl", "dig", "knotd", "knsupdate", "nginx", "unbound", "nft")
	if out, err := output("unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "ip", "link", "add", "type", "veth"); err != nil {
		prereq.Missing(t, "it takes root, and namespaces: %s", out)
	}
	t.Parallel()
	if out, err := release(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	out, err := output("timeout", "--signal=KILL", "15m", "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
		"testdata/guides/"+script, filepath.Join(scratch, "release", "halden_1.0_linux_"+runtime.GOARCH+".tar.gz"))
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestAnotherModuleCanUseTheLibrary(t *testing.T) {
	need(t)
	t.Parallel()
	n, dir := startNetwork(t), t.TempDir()
	_, program, _ := strings.Cut(section("library.md", "A first program"), "```go\n")
	program, _, _ = strings.Cut(program, "```")
	write(t, filepath.Join(dir, "main.go"), program)
	script := strings.Replace(commands("library.md", "A first program")[0], "http://127.0.0.1:7480", n.urls("witness")[0], 1)
	awaitText(t, "IN NS a.nic.example.", func() string {
		cmd := exec.Command("bash", "-ec", "rm -f go.mod go.work\n"+script)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "HALDEN="+must(filepath.Abs("..")), "DEMO="+n.dir, "GOFLAGS=", "GOWORK=")
		out, _ := cmd.CombinedOutput() // the witness may not have the first statement yet
		return string(out)
	})
}
