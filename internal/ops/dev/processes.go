package dev

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"halden.example/halden/internal/node/slack"
	"halden.example/halden/internal/ops/config"
)

// An Exit says that a node has ended.
type Exit struct {
	config.Member
	Killed bool   // by a signal, and not of its own accord
	Reason string // the signal, or the last line of its log
}

// A processGroup is the nodes' processes.
type processGroup struct {
	pids  []int // in the order of the members
	exits chan Exit
	gone  chan struct{} // closed when none is left

	mu    sync.Mutex
	alive map[int]config.Member
}

// startGroup starts the members. Even if it fails, the group must be stopped.
func startGroup(members []config.Member) (*processGroup, error) {
	c := &processGroup{exits: make(chan Exit, len(members)), gone: make(chan struct{}), alive: map[int]config.Member{}}
	started := make(chan error)
	go func() {
		// Linux kills the children when the thread that started them ends.
		runtime.LockOSThread()
		defer close(c.gone)
		started <- c.start(members)
		c.reap()
	}()
	return c, <-started
}

// LogOf returns the file that gets a member's output.
func LogOf(m config.Member) string { return filepath.Join(m.Dir, "log") }

func (c *processGroup) start(members []config.Member) error {
	// A few witnesses harm nobody, and should not starve when the machine has other work.
	crowd := len(members) > max(100, 4*runtime.NumCPU())
	for _, m := range members {
		if crowd && m.Role == "witness" {
			lowerPriority() // the witnesses come last, and inherit it from this thread
		}
		log, err := os.OpenFile(LogOf(m), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		cmd := exec.Command(m.Argv[0], m.Argv[1:]...)
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, dieWithParent()
		// Threads count as processes, of which a machine has a limited number.
		processors, late := 1, slack.Witness
		if m.Role == "authority" {
			processors, late = min(8, runtime.NumCPU()), slack.Replica
		}
		slack.Bequeath(late)
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", processors))
		err = cmd.Start()
		log.Close()
		if err != nil {
			return fmt.Errorf("starting %s %d: %w", m.Role, m.Index, err)
		}
		c.pids, c.alive[cmd.Process.Pid] = append(c.pids, cmd.Process.Pid), m
		cmd.Process.Release()
	}
	return nil
}

// reap waits for all the children at once. Waiting for each would take a thread each.
func (c *processGroup) reap() {
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, 0, nil)
		if err == syscall.EINTR {
			continue
		} else if err != nil {
			return
		}
		c.mu.Lock()
		m, ours := c.alive[pid]
		delete(c.alive, pid)
		c.mu.Unlock()
		switch {
		case !ours:
		case status.Signaled():
			c.exits <- Exit{m, true, status.Signal().String()}
		case status.ExitStatus() == 0:
			c.exits <- Exit{m, true, "stopped"}
		default:
			log, _ := os.ReadFile(LogOf(m))
			log = bytes.TrimSpace(log)
			c.exits <- Exit{m, false, string(log[bytes.LastIndexByte(log, '\n')+1:])}
		}
	}
}

func (c *processGroup) stop() {
	c.signal(syscall.SIGTERM)
	c.signal(syscall.SIGCONT) // someone may have paused a node, to see what happens
	select {
	case <-c.gone:
	case <-time.After(5 * time.Second):
		c.signal(syscall.SIGKILL)
		<-c.gone
	}
}

func (c *processGroup) signal(s syscall.Signal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for pid := range c.alive {
		syscall.Kill(pid, s)
	}
}
