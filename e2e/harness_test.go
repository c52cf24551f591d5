package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/ops/dev"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// waitLimit is generous, since these tests are about what happens and not how fast.
const waitLimit = 90 * time.Second

var scratch string

func TestMain(m *testing.M) {
	scratch = must(os.MkdirTemp("", "halden-e2e-"))
	defer os.RemoveAll(scratch)
	// Debian keeps servers off an ordinary user's path.
	os.Setenv("PATH", scratch+":"+os.Getenv("PATH")+":/usr/sbin")
	// Only the tests that name a mirror have one, so that no test finds or clears another's.
	os.Setenv("HALDEN_MIRROR", "")
	m.Run()
}

var build = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", filepath.Join(scratch, "halden"), "../cmd/halden").CombinedOutput()
})

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// need ends a test unless the programs are installed, and builds halden.
func need(t testing.TB, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			prereq.Missing(t, "%s is not installed: see .ci/packages", program)
		}
	}
	if out, err := build(); err != nil {
		t.Fatalf("building halden: %v\n%s", err, out)
	}
}

// rootZones returns the paths of the real root zones, oldest first.
func rootZones(t testing.TB) []string {
	paths, _ := filepath.Glob(must(filepath.Abs("../../shared/data/root-zone/root-*.zone")))
	if len(paths) == 0 {
		prereq.Missing(t, "the root zones are not in ../shared/data/root-zone")
	}
	return paths
}

// eventually waits until check returns no error.
func eventually(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(20 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// awaitText waits until get returns something that contains want.
func awaitText(t testing.TB, want string, get func() string) {
	t.Helper()
	eventually(t, func() error {
		if got := get(); !strings.Contains(got, want) {
			return fmt.Errorf("want %q, have:\n%s", want, got[max(len(got)-2000, 0):])
		}
		return nil
	})
}

// onceCurrent runs a command again for as long as it fails because a replica is not current. A
// leader, or its disk, that stalls for 2 s is enough for that.
func onceCurrent(run func() (said string, err error)) (string, error) {
	return repeatWhile("this node is catching up", run)
}

// repeatWhile runs a command again for as long as it fails and gives that reason.
func repeatWhile(reason string, run func() (said string, err error)) (string, error) {
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(100 * time.Millisecond) {
		if said, err := run(); err == nil || !strings.Contains(said, reason) || time.Now().After(deadline) {
			return said, err
		}
	}
}

func portOf(address string) string { return address[strings.LastIndexByte(address, ':')+1:] }

// at spells an address as Unbound and Knot do.
func at(address string) string { return strings.Replace(address, ":", "@", 1) }

func awaitPort(t testing.TB, address string) {
	t.Helper()
	eventually(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			conn.Close()
		}
		return err
	})
}

func write(t testing.TB, path, text string) string {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// adapt returns a shipped file with pairs of strings replaced.
func adapt(t testing.TB, path string, pairs ...string) string {
	text := string(must(os.ReadFile(path)))
	for i := 0; i < len(pairs); i += 2 {
		if !strings.Contains(text, pairs[i]) {
			t.Fatalf("%s does not say %q", path, pairs[i])
		}
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

// output runs a program to its end.
func output(argv ...string) (string, error) {
	out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
	return string(out), err
}

func dig(server string, args ...string) string {
	out, _ := output(append([]string{"dig", "-r", "@127.0.0.1", "-p", portOf(server), "+tries=1", "+time=5"}, args...)...)
	return out
}

// A process runs until it is stopped or its test ends.
type process struct {
	t       testing.TB
	cmd     *exec.Cmd
	logFile string
}

func start(t testing.TB, argv ...string) *process {
	p := &process{t, exec.Command(argv[0], argv[1:]...), filepath.Join(t.TempDir(), "log")}
	log := must(os.Create(p.logFile))
	defer log.Close()
	p.cmd.Stdout, p.cmd.Stderr = log, log
	if err := p.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if p.stop(syscall.SIGTERM); t.Failed() {
			log := p.log()
			fmt.Fprintf(t.Output(), "%s:\n%s\n", strings.Join(argv, " "), log[max(len(log)-3000, 0):])
		}
	})
	return p
}

// stockPrograms are others' work. One that misses a signal, or hangs on its way out, says nothing of Halden.
var stockPrograms = strings.Fields("knotd kresd named nginx nsd pdns_recursor pdns_server ssh-agent strace unbound")

// stop waits for the process to end. If Halden does not, the test fails with its goroutines in the log.
func (p *process) stop(signal syscall.Signal) {
	p.cmd.Process.Signal(signal)
	p.cmd.Process.Signal(syscall.SIGCONT) // it may be paused
	stock, last := slices.Contains(stockPrograms, p.cmd.Args[0]), syscall.SIGQUIT
	if stock {
		last = syscall.SIGKILL
	}
	overdue := time.AfterFunc(waitLimit, func() { p.cmd.Process.Signal(last) })
	if p.cmd.Wait(); !overdue.Stop() && !stock {
		p.t.Errorf("%s still ran %v after the signal %d:\n%s", p.cmd, waitLimit, signal, p.log())
	}
}

func (p *process) log() string { return string(bytes.TrimSpace(must(os.ReadFile(p.logFile)))) }

// A network is a running "halden dev".
type network struct {
	*process
	t     testing.TB
	dir   string
	nodes []struct {
		Role, URL string
		Pid       int
		Argv      []string
	}
	blocks []net.Listener // of its ports, while it is stopped
}

// stop keeps the network's ports from those that other tests start, since its replicas cannot resume on others.
func (n *network) stop(signal syscall.Signal) {
	n.process.stop(signal)
	for _, node := range n.nodes {
		if block, ok := dev.BlockOf(strings.TrimPrefix(node.URL, "http://")); ok {
			if l, err := net.Listen("tcp", block); err == nil { // or it has it already
				n.blocks = append(n.blocks, l)
				n.t.Cleanup(func() { l.Close() })
			}
		}
	}
}

func startNetwork(t testing.TB, flags ...string) *network {
	n := &network{t: t, dir: t.TempDir()}
	n.start(flags...)
	return n
}

// start starts the network, or resumes it after it was stopped.
func (n *network) start(flags ...string) {
	for _, l := range n.blocks {
		l.Close()
	}
	nodes := filepath.Join(n.dir, "nodes.json")
	if os.Remove(nodes) != nil {
		flags = append(flags, "--listen", testport.Free())
	} else {
		flags = append(flags, "--listen", strings.TrimPrefix(n.urls("authority")[0], "http://"))
	}
	n.process = start(n.t, append([]string{"halden", "dev", "--witnesses", "4", "--dir", n.dir}, flags...)...)
	eventually(n.t, func() error {
		data, err := os.ReadFile(nodes)
		if err != nil {
			return err
		}
		return json.Unmarshal(data, &n.nodes)
	})
}

func (n *network) urls(role string) (urls []string) {
	for _, node := range n.nodes {
		if node.Role == role {
			urls = append(urls, node.URL)
		}
	}
	return urls
}

func (n *network) roster() string { return filepath.Join(n.dir, "roster") }

func (n *network) trySubmit(args ...string) (string, error) {
	return output(append([]string{"halden", "submit", "--token-file", filepath.Join(n.dir, "token"),
		"--server", strings.Join(n.urls("authority"), ",")}, args...)...)
}

func (n *network) submit(args ...string) string {
	n.t.Helper()
	out, err := n.trySubmit(args...)
	if err != nil {
		n.t.Fatalf("halden submit %q: %v\n%s", args, err, out)
	}
	return out
}

func (n *network) lookup(name string) string {
	out, _ := onceCurrent(func() (string, error) {
		return output("halden", "lookup", name, "--roster", n.roster(), "--server", n.urls("authority")[0])
	})
	return out
}

// awaitAtEachReplica is for before a single question to any of them. One can be a statement behind the others, and behind the witnesses.
func (n *network) awaitAtEachReplica(name, want string) {
	n.t.Helper()
	for _, url := range n.urls("authority") {
		awaitText(n.t, want, func() string {
			out, _ := output("halden", "lookup", name, "--roster", n.roster(), "--server", url)
			return out
		})
	}
}

// A sidecar is a running "halden resolver".
type sidecar struct {
	*process
	address string
}

func (n *network) startResolver(address string, servers []string, flags ...string) *sidecar {
	s := &sidecar{address: address}
	s.process = start(n.t, append([]string{"halden", "resolver", "--roster", n.roster(), "--data", n.t.TempDir(),
		"--listen", address, "--server", strings.Join(servers, ",")}, flags...)...)
	return s
}

func (s *sidecar) soa() string  { return dig(s.address, ".", "SOA") }
func (s *sidecar) axfr() string { return dig(s.address, ".", "AXFR") }
