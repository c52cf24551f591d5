package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/internal/node/timeline"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/lab/history"
)

// A fleet is the processes of a run, by node.
type fleet struct {
	processes []*process
	spawner   spawner
	fail      func(error) // ends the run

	mu      sync.Mutex // for what follows, and each process's queue
	crashes []string

	auditPipes []*os.File
	auditors   errgroup.Group
}

func newFleet(network *config.Network, fail func(error)) *fleet {
	f := &fleet{spawner: newSpawner(), fail: fail}
	idle := make(chan struct{})
	close(idle)
	// A few witnesses harm nobody, and should not starve when the machine has other work.
	crowd := len(network.Witnesses) > max(100, 4*runtime.NumCPU())
	for _, m := range slices.Concat(network.Witnesses, network.Replicas) {
		f.processes = append(f.processes, &process{Member: m, queued: idle, crowded: crowd && m.Role == "witness"})
	}
	return f
}

// do does something to a process, after all that was asked for before. It returns
// at once: a thousand restarts must not hold up the next fault.
func (f *fleet) do(p *process, step func() error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	before, done := p.queued, make(chan struct{})
	p.queued = done
	go func() {
		defer close(done)
		<-before
		p.mu.Lock()
		defer p.mu.Unlock()
		if err := step(); err != nil {
			f.fail(err)
		}
	}()
}

// each does something to every process, and waits until it is done.
func (f *fleet) each(step func(node int, p *process) error) {
	var all sync.WaitGroup
	turns := make(chan struct{}, 64) // a step may block a thread
	for node, p := range f.processes {
		all.Add(1)
		f.do(p, func() error {
			defer all.Done()
			turns <- struct{}{}
			defer func() { <-turns }()
			return step(node, p)
		})
	}
	all.Wait()
}

// supervise starts a node again within a second if it ends by itself, as a
// service manager would, and keeps count.
func (f *fleet) supervise(ctx context.Context, revive func(node int) error) {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		for node, p := range f.processes {
			if !p.mu.TryLock() {
				continue
			}
			if status, ended := p.reap(); ended {
				f.noteCrash(p, status)
				if err := revive(node); err != nil {
					f.fail(err)
				}
			}
			p.mu.Unlock()
		}
	}
}

func (f *fleet) noteCrash(p *process, status syscall.WaitStatus) {
	how := fmt.Sprintf("status %d", status.ExitStatus())
	if status.Signaled() {
		how = "signal " + status.Signal().String()
	}
	log, _ := os.ReadFile(p.logFile())
	text := strings.TrimSpace(string(log))
	from := strings.LastIndex(text, "\n")
	if at := max(strings.LastIndex(text, "panic: "), strings.LastIndex(text, "fatal error: ")); at >= 0 {
		from = at
	}
	last, _, _ := strings.Cut(strings.TrimSpace(text[max(from, 0):]), "\n")
	f.mu.Lock()
	defer f.mu.Unlock()
	f.crashes = append(f.crashes, fmt.Sprintf("%v ended by itself with %s: %.300s", p, how, last))
}

func (f *fleet) crashed() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.crashes)
}

// pipeAudits puts pipes in place of the audit logs. A full disk must not stop the
// audit log too, or it would hide a witness that signs without storing.
func (f *fleet) pipeAudits(recorder *history.Recorder) error {
	for node, p := range f.processes {
		if p.piped = true; p.AuditLog == "" {
			continue
		}
		if err := syscall.Mkfifo(p.AuditLog, 0o644); err != nil {
			return err
		}
		r, err := os.OpenFile(p.AuditLog, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		// This writer keeps the pipe from ending between the witness's lives.
		w, err := os.OpenFile(p.AuditLog, os.O_WRONLY, 0)
		if err != nil {
			return errors.Join(err, r.Close())
		}
		f.auditPipes = append(f.auditPipes, w)
		f.auditors.Go(func() error {
			return errors.Join(recorder.Audit(node, r), r.Close(), os.Remove(p.AuditLog))
		})
	}
	return nil
}

// stop kills every process.
func (f *fleet) stop() {
	f.each(func(_ int, p *process) error { p.signal(syscall.SIGKILL); return nil })
	f.each(func(_ int, p *process) error { p.kill(); p.orders.Close(); return nil })
	close(f.spawner)
	for _, w := range f.auditPipes {
		w.Close()
	}
}

// readAudits records every piece that was released. The fleet must have stopped.
func (f *fleet) readAudits(recorder *history.Recorder) error {
	for node, p := range f.processes {
		if p.AuditLog == "" || p.piped {
			continue
		}
		log, err := os.Open(p.AuditLog)
		if err != nil {
			return err
		}
		if err := errors.Join(recorder.Audit(node, log), log.Close()); err != nil {
			return err
		}
	}
	return f.auditors.Wait()
}

// timelines returns each node's. A program of before 0.8.0 has written none.
func (f *fleet) timelines() [][]timeline.Event {
	all := make([][]timeline.Event, len(f.processes))
	f.each(func(node int, p *process) error {
		file, _ := os.ReadFile(p.timelineFile())
		all[node] = timeline.Parse(file)
		return nil
	})
	return all
}

// list writes nodes.json, as "halden dev" does, with each node's site.
func (f *fleet) list(dir string, site func(node int) string) error {
	nodes := make([]map[string]any, len(f.processes))
	f.each(func(node int, p *process) error {
		nodes[node] = map[string]any{
			"role": p.Role, "index": p.Index, "pid": p.pid, "url": p.URL, "data": p.Data, "argv": p.Argv, "site": site(node),
		}
		return nil
	})
	witnesses := slices.IndexFunc(f.processes, func(p *process) bool { return p.Role != "witness" })
	data, err := json.MarshalIndent(slices.Concat(nodes[witnesses:], nodes[:witnesses]), "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "nodes.json"), data, 0o644)
}
