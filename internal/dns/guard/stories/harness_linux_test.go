package stories

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/testkit/prereq"
)

// waitLimit is generous, since these tests are about what happens and not how fast.
const waitLimit = 90 * time.Second

var (
	scratch string
	// lasting is for what all tests share.
	lasting = new(lifetime)
)

func TestMain(m *testing.M) {
	scratch = must(os.MkdirTemp("", "halden-stories-"))
	defer os.RemoveAll(scratch)
	defer lasting.end()
	check(os.Chmod(scratch, 0o755)) // the resolvers run as their own users
	os.Setenv("PATH", scratch+":"+os.Getenv("PATH")+":/usr/sbin")
	m.Run()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

var build = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "build", "-o", filepath.Join(scratch, "halden"), "halden.example/halden/cmd/halden").CombinedOutput()
})

// need ends a test unless it can run here, and builds halden.
func need(t testing.TB) {
	prereq.Long(t)
	if os.Geteuid() != 0 {
		prereq.Missing(t, "it needs root, for network namespaces")
	}
	for _, program := range strings.Fields("ip nft dig nsd dnssec-signzone setpriv unbound named kresd pdns_recursor") {
		if _, err := exec.LookPath(program); err != nil {
			prereq.Missing(t, "%s is not installed: see .ci/packages", program)
		}
	}
	if out, err := build(); err != nil {
		t.Fatalf("building halden: %v\n%s", err, out)
	}
}

// An owner ends what was started for it. A test is one.
type owner interface{ Cleanup(func()) }

type lifetime struct {
	mu       sync.Mutex
	cleanups []func()
}

func (l *lifetime) Cleanup(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cleanups = append(l.cleanups, f)
}

func (l *lifetime) end() {
	for i := len(l.cleanups) - 1; i >= 0; i-- {
		l.cleanups[i]()
	}
}

// retry waits until try returns no error, and otherwise returns its last.
func retry(try func() error) error {
	deadline := time.Now().Add(waitLimit)
	for {
		err := try()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func eventually(t testing.TB, try func() error) {
	t.Helper()
	if err := retry(try); err != nil {
		t.Fatal(err)
	}
}

// newFolder returns one in which every user may write.
func newFolder() string {
	dir := must(os.MkdirTemp(scratch, ""))
	check(os.Chmod(dir, 0o777))
	return dir
}

func write(path string, lines ...string) string {
	check(os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o644))
	return path
}

// A namespace is a network of its own, with a thread in it that lives as long as it does. Its programs die with that thread.
type namespace struct {
	thread int
	work   chan func()
}

func newNamespace(o owner) *namespace {
	n := &namespace{work: make(chan func())}
	go func() {
		runtime.LockOSThread()
		check(unix.Unshare(unix.CLONE_NEWNET))
		n.thread = unix.Gettid()
		for f := range n.work {
			if f == nil {
				return
			}
			f()
		}
	}()
	o.Cleanup(func() { n.work <- nil })
	n.sh("ip link set lo up")
	return n
}

// do runs a short function in the namespace. The sockets that it opens stay there.
func (n *namespace) do(f func()) {
	done := make(chan struct{})
	n.work <- func() {
		defer close(done)
		f()
	}
	<-done
}

// connect is quick or fails at once, since nothing is far away.
func (n *namespace) connect(network, address string) (conn net.Conn, err error) {
	n.do(func() { conn, err = net.DialTimeout(network, address, waitLimit) })
	return conn, err
}

func (n *namespace) dialContext(_ context.Context, network, address string) (net.Conn, error) {
	return n.connect(network, address)
}

func (n *namespace) listen(address string) (l net.Listener) {
	n.do(func() { l = must(net.Listen("tcp", address)) })
	return l
}

func (n *namespace) listenUDP(address string) (conn net.PacketConn) {
	n.do(func() { conn = must(net.ListenPacket("udp", address)) })
	return conn
}

// run runs a program to its end.
func (n *namespace) run(argv ...string) (string, error) {
	var out strings.Builder
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr = &out, &out
	var err error
	n.do(func() { err = cmd.Start() })
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s", strings.Join(argv, " "), err, &out)
	}
	return out.String(), err
}

// sh runs a script that must succeed.
func (n *namespace) sh(format string, args ...any) string {
	return must(n.run("sh", "-ec", fmt.Sprintf(format, args...)))
}

// A process runs until it is stopped or its owner ends.
type process struct {
	cmd     *exec.Cmd
	logFile string
	ended   chan struct{}
}

func (n *namespace) start(o owner, dir string, argv ...string) *process {
	log := must(os.CreateTemp(scratch, "log"))
	defer log.Close()
	p := &process{exec.Command(argv[0], argv[1:]...), log.Name(), make(chan struct{})}
	p.cmd.Dir, p.cmd.Stdout, p.cmd.Stderr = dir, log, log
	p.cmd.Env = append(os.Environ(), "HALDEN_MIRROR="+dir)
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	n.do(func() { check(p.cmd.Start()) })
	go func() {
		p.cmd.Wait()
		close(p.ended)
	}()
	o.Cleanup(p.stop)
	return p
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// stop kills the process and its children.
func (p *process) stop() {
	if p != nil && !p.hasEnded() {
		syscall.Kill(-p.cmd.Process.Pid, syscall.SIGKILL)
		<-p.ended
		// A child that was forked a moment ago has its parent's sockets until it has ended too.
		check(retry(p.groupHasEnded))
	}
}

// groupHasEnded counts a zombie as ended, since it holds nothing, and the machine's first process may never collect it.
func (p *process) groupHasEnded() error {
	group := p.cmd.Process.Pid
	if syscall.Kill(-group, 0) != nil {
		return nil
	}
	for _, file := range must(filepath.Glob("/proc/[0-9]*/stat")) {
		stat, _ := os.ReadFile(file) // its process may be gone
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) > 2 && fields[0] != "Z" && fields[2] == strconv.Itoa(group) {
			return fmt.Errorf("a child of %v outlives SIGKILL: %s", p.cmd.Args, stat)
		}
	}
	return nil
}

func (p *process) log() string {
	if p == nil {
		return ""
	}
	return string(must(os.ReadFile(p.logFile)))
}

func (p *process) awaitLog(want string) error {
	var log string
	retry(func() error {
		ended := p.hasEnded()
		log = p.log()
		if ended || strings.Contains(log, want) {
			return nil
		}
		return os.ErrNotExist
	})
	if !strings.Contains(log, want) {
		return fmt.Errorf("%v has not said %q:\n%s", p.cmd.Args, want, log)
	}
	return nil
}
