package runner

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/node/slack"
	"halden.example/halden/internal/node/timeline"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/lab/liar"
)

// A process is one node, through all its lives.
//
// It is started and reaped with bare system calls. Package os would hold a thread,
// or a file that every later fork must copy, for each of thousands of children.
type process struct {
	config.Member
	labBuild bool // takes orders on its standard input
	crowded  bool // it is one of many witnesses to a core
	piped    bool // writes no regular file outside its data folder and its mirror
	timed    bool // it keeps a timeline
	mirrored bool // it is a witness with a mirror of its signing record

	queued chan struct{} // closed when all that was asked of it is done

	mu     sync.Mutex
	pid    int           // 0 unless running, or ended and not yet reaped
	spent  time.Duration // of CPU, in earlier lives
	orders *os.File
}

func (p *process) String() string { return fmt.Sprintf("%s %d", p.Role, p.Index) }

func (p *process) logFile() string { return filepath.Join(p.Dir, "log") }

func (p *process) timelineFile() string { return filepath.Join(p.Dir, "timeline") }

func (p *process) mirror() string { return config.MirrorBeside(p.Data) }

// environment returns the process's variables. Of two with one name, the first counts.
func (p *process) environment(processors int) []string {
	mirror := ""
	if p.mirrored {
		mirror = p.mirror()
	}
	times := ""
	if p.timed {
		times = p.timelineFile()
	}
	own := []string{"GOMAXPROCS=" + strconv.Itoa(processors), config.MirrorVariable + "=" + mirror, timeline.Variable + "=" + times}
	return append(own, os.Environ()...)
}

// A spawner forks from threads that last as long as it does, because a child
// is killed when the thread that forked it ends. That is how no node outlives a
// lab that is itself killed.
type spawner chan func()

func newSpawner() spawner {
	s := make(spawner)
	for range max(2, runtime.GOMAXPROCS(0)/4) {
		go func() {
			runtime.LockOSThread()
			for fork := range s {
				fork()
			}
		}()
	}
	return s
}

// start, like the other methods that use the pid, needs the lock.
func (p *process) start(s spawner) error {
	done := make(chan error)
	s <- func() { done <- p.fork() }
	if err := <-done; err != nil {
		return fmt.Errorf("starting %v: %w", p, err)
	}
	return nil
}

func (p *process) fork() error {
	stdin, err := p.openInput()
	if err != nil {
		return err
	}
	defer stdin.Close()
	log, err := p.openLog()
	if err != nil {
		return err
	}
	defer log.Close()

	// At the default, each process would take a thread for every core, and a
	// crowd would use up the machine's process ids.
	processors, late := 1, slack.Witness
	if p.Role != "witness" {
		processors, late = min(8, runtime.NumCPU()), slack.Replica
	}
	slack.Bequeath(late)
	p.pid, err = syscall.ForkExec(p.Argv[0], p.Argv, &syscall.ProcAttr{
		Env:   p.environment(processors),
		Files: []uintptr{stdin.Fd(), log.Fd(), log.Fd()},
		Sys:   &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
	})
	if err == nil && p.crowded {
		giveWay(p.pid)
	}
	return err
}

// crowdCores are the cores that witnesses may use: all but one in sixteen. Priority
// alone does not keep the replicas on time among thousands of threads that wake often.
var crowdCores = sync.OnceValue(func() *unix.CPUSet {
	var cores unix.CPUSet
	unix.SchedGetaffinity(os.Getpid(), &cores)
	for core, spare := 0, cores.Count()/16; spare > 0; core++ {
		if cores.IsSet(core) {
			cores.Clear(core)
			spare--
		}
	}
	return &cores
})

// giveWay lets a process run only on cores that nothing else wants. The switch,
// the clients and the replicas would have machines of their own, and must not queue
// behind a crowd of witnesses. Niceness is too weak for that: see
// journal/a-switch-among-two-thousand-processes.md.
func giveWay(pid int) {
	// New threads inherit it, but some may have been started already.
	for done, more := map[string]bool{}, true; more; {
		more = false
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			if id, _ := strconv.Atoi(thread.Name()); !done[thread.Name()] {
				unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0)
				unix.SchedSetaffinity(id, crowdCores())
				done[thread.Name()], more = true, true
			}
		}
	}
}

func (p *process) openInput() (stdin *os.File, err error) {
	if !p.labBuild {
		return os.Open(os.DevNull)
	}
	p.orders.Close()
	stdin, p.orders, err = os.Pipe()
	return stdin, err
}

func (p *process) openLog() (*os.File, error) {
	log, err := os.OpenFile(p.logFile(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil || !p.piped {
		return log, err
	}
	log.Close()
	r, w, err := os.Pipe()
	if err == nil {
		go func() {
			defer r.Close()
			io.CopyBuffer(appender(p.logFile()), struct{ io.Reader }{r}, make([]byte, 4096))
		}()
	}
	return w, err
}

// An appender adds to a file without keeping it open.
type appender string

func (a appender) Write(data []byte) (int, error) {
	f, err := os.OpenFile(string(a), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.Write(data)
}

func (p *process) signal(sig syscall.Signal) {
	if p.pid != 0 {
		syscall.Kill(p.pid, sig)
	}
}

// kill returns once the process is gone.
func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	for pause := time.Millisecond; p.pid != 0; pause = min(2*pause, 50*time.Millisecond) {
		time.Sleep(pause)
		p.reap()
	}
}

// reap reports whether the process has just been found ended, and how.
func (p *process) reap() (status syscall.WaitStatus, ended bool) {
	if p.pid == 0 {
		return 0, false
	}
	var usage syscall.Rusage
	if pid, err := syscall.Wait4(p.pid, &status, syscall.WNOHANG, &usage); pid != p.pid && err != syscall.ECHILD {
		return 0, false
	}
	p.pid, p.spent = 0, p.spent+time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
	return status, true
}

// order tells the lab's build of a node how to behave. If it has just crashed,
// that is reported elsewhere.
func (p *process) order(o liar.Orders) {
	p.orders.SetWriteDeadline(time.Now().Add(10 * time.Second))
	json.NewEncoder(p.orders).Encode(o)
}

// fillDisk makes every write to a regular file fail, or lets them work again.
func (p *process) fillDisk(full bool) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil || p.pid == 0 {
		return err
	}
	if full {
		limit.Cur = 0
	}
	return unix.Prlimit(p.pid, unix.RLIMIT_FSIZE, &limit, nil)
}
