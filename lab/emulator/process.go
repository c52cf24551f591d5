package emulator

import (
	"encoding/gob"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// The switch is a process of its own: the same program, started under this name.
// Among the lab's goroutines it would stop whenever they do, and its threads could
// not have a priority of their own, because Go makes any thread wait for any other
// (journal/a-switch-among-two-thousand-processes.md).
const processName = "halden-switch"

func init() {
	if os.Args[0] == processName {
		serve()
		os.Exit(0)
	}
}

// On its standard input and output, the process answers a [Config] with a greeting,
// and then each order with its [Stats]. It ends with its input.
type (
	greeting struct {
		Port  uint16
		Error string
	}
	order struct {
		Condition Condition
		Nodes     []int
	}
)

type process struct {
	in   *gob.Encoder
	out  *gob.Decoder
	stop func()
}

func startProcess() (*process, error) {
	// In a group of its own, it outlives an interrupt for as long as the lab does.
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{processName}, Stderr: os.Stderr, SysProcAttr: &syscall.SysProcAttr{Setpgid: true}}
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	stop := sync.OnceFunc(func() { in.Close(); cmd.Wait() })
	return &process{gob.NewEncoder(in), gob.NewDecoder(out), stop}, cmd.Start()
}

func (p *process) ask(question, answer any) error {
	if err := p.in.Encode(question); err != nil {
		return err
	}
	return p.out.Decode(answer)
}

func serve() {
	os.WriteFile("/proc/self/comm", []byte(processName), 0) // or top would say "exe"
	askForPromptWakeUps()
	in, out := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	var c Config
	if in.Decode(&c) != nil {
		return
	}
	f, err := startFabric(c)
	if err != nil {
		out.Encode(greeting{Error: err.Error()})
		return
	}
	out.Encode(greeting{Port: f.port})
	for o := new(order); in.Decode(o) == nil; o = new(order) {
		for _, node := range o.Nodes {
			f.ports[node].condition.Store(&o.Condition)
		}
		out.Encode(f.stats())
	}
}

// askForPromptWakeUps asks for real-time priority for every thread. Without the right
// to that, it asks for short turns on the processor, which since Linux 6.12 also
// come sooner. If both fail, the lateness will show it.
func askForPromptWakeUps() {
	// New threads inherit it, but one may be starting meanwhile.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0) == nil {
				continue
			}
			if attr, err := unix.SchedGetAttr(id, 0); err == nil {
				attr.Runtime = uint64(2 * step)
				unix.SchedSetAttr(id, attr, 0)
			}
		}
	}
}
