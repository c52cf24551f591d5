package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"halden.example/halden/internal/node/timeline"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/lab/load"
)

// A Share is one host's part of a layout.
type Share struct {
	Host    string
	Data    string // gets a data folder for each node
	Records string // gets a folder for each node, with its log, audit log and costs
	// Start, if not zero, is time 0 of a run in which the hosts cause the scenario's faults.
	Start time.Time
}

// Prepare writes the configuration of a host's nodes. The first time, and never
// again, it must also give its witnesses their first signing records.
func (l *Layout) Prepare(share Share, first bool) error {
	nodes, err := l.share(share.Host)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		data, err1 := filepath.Abs(filepath.Join(share.Data, l.name(node)))
		records, err2 := filepath.Abs(filepath.Join(share.Records, l.name(node)))
		if err := errors.Join(err1, err2, os.MkdirAll(records, 0o755)); err != nil {
			return err
		}
		if first && !l.Scenario.IsReplica(node) {
			if err := l.importRecord(node, data, records); err != nil {
				return fmt.Errorf("--first: %s: %w", l.name(node), err)
			}
		}
		if err := l.configure(node, data, records); err != nil {
			return err
		}
	}
	return nil
}

func (l *Layout) importRecord(node int, data, records string) error {
	if _, err := os.Stat(filepath.Join(records, auditFile)); !errors.Is(err, fs.ErrNotExist) {
		return errors.New("it has run before; leave --first out, or clear the folders of an earlier layout")
	}
	record, err := os.ReadFile(filepath.Join(l.Dir, l.name(node), firstRecord))
	if err != nil {
		return err
	}
	folder, err := disk.OpenFolder(data)
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := witness.Import(folder, record); err != nil {
		return err
	}
	return witness.AcceptCopy(folder)
}

// configure copies a node's configuration, with this host's paths.
func (l *Layout) configure(node int, data, records string) error {
	here := func(names ...string) string { return filepath.Join(append([]string{l.Dir}, names...)...) }
	path := filepath.Join(records, configFile)
	if l.Scenario.IsReplica(node) {
		c, err := config.ReadReplica(here(l.name(node), "authority.toml"))
		if err != nil {
			return err
		}
		c.Roster, c.Data, c.Key = here("roster"), data, here("authority.key")
		c.Token, c.Zone = here("token"), here(load.ZoneFile)
		return config.Write(path, c)
	}
	c, err := config.ReadWitness(here(l.name(node), "witness.toml"))
	if err != nil {
		return err
	}
	c.Roster, c.Data, c.Key = here("roster"), data, here(l.name(node), "witness.key")
	c.AuditLog = filepath.Join(records, auditFile)
	return config.Write(path, c)
}

// Serve runs those of a prepared host's nodes that are not running yet, and
// records what they cost. A node that crashes is started again. One that is killed
// stays dead, since that is a fault of the owner's making, unless the scenario brings it back.
func (l *Layout) Serve(ctx context.Context, share Share) error {
	nodes, err := l.share(share.Host)
	if err != nil {
		return err
	}
	faults := new(script)
	if !share.Start.IsZero() {
		if faults, err = l.script(); err != nil {
			return err
		}
	}
	errs := make([]error, len(nodes))
	var all sync.WaitGroup
	for i, node := range nodes {
		all.Go(func() { errs[i] = l.keep(ctx, node, share, faults, len(nodes)) })
	}
	all.Wait()
	return errors.Join(errs...)
}

func (l *Layout) keep(ctx context.Context, node int, share Share, faults *script, crowd int) error {
	records := filepath.Join(share.Records, l.name(node))
	runtime.LockOSThread() // the node is killed when this thread ends
	costs, err := openLines(filepath.Join(records, costsFile))
	if err != nil {
		return err
	}
	defer costs.Close()
	if syscall.Flock(int(costs.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return nil // it is running already
	}
	output, err := openLines(filepath.Join(records, "log"))
	if err != nil {
		return err
	}
	defer output.Close()

	for {
		if !l.Scenario.IsReplica(node) {
			audit, err := openLines(filepath.Join(records, auditFile))
			if err != nil {
				return err
			}
			audit.Close()
		}
		cmd := exec.CommandContext(ctx, filepath.Join(l.Dir, "bin", "halden"), l.places[node].host.Role, "--config", filepath.Join(records, configFile))
		if faults.lies(node) {
			cmd = exec.CommandContext(ctx, filepath.Join(l.Dir, "bin", "halden-lab"), "node", "witness", filepath.Join(records, configFile))
		}
		orders, err := cmd.StdinPipe()
		if err != nil {
			return err
		}
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		cmd.Env = append(os.Environ(), "GOMAXPROCS="+cmp.Or(os.Getenv("GOMAXPROCS"), fmt.Sprint(max(1, runtime.NumCPU()/crowd))))
		cmd.Env = append(cmd.Env, timeline.Variable+"="+filepath.Join(records, timelineFile))
		if err := cmd.Start(); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(records, pidFile), fmt.Appendln(nil, cmd.Process.Pid), 0o644); err != nil {
			log.Print(err) // a full disk must not keep the node from running
		}
		life, end := context.WithCancel(ctx)
		go meter(life, cmd.Process.Pid, l.url(node), costs)
		go faults.play(life, node, share, cmd.Process, orders)
		err = cmd.Wait()
		end()
		if until, dead := faults.deadUntil(node, time.Since(share.Start)); dead {
			if load.SleepUntil(ctx, share.Start.Add(until)) != nil {
				return nil
			}
			continue
		}
		status := cmd.ProcessState.Sys().(syscall.WaitStatus)
		if err == nil || ctx.Err() != nil || status.Signal() == syscall.SIGKILL {
			log.Printf("%s was stopped", l.name(node))
			return nil
		}
		log.Printf("%s crashed: %v", l.name(node), err)
		appendSample(costs, sample{At: time.Now().UnixMilli(), Crashed: true})
		if load.SleepUntil(ctx, time.Now().Add(time.Second)) != nil {
			return nil
		}
	}
}
