// Package node runs a witness or a replica in the real world. It gives the
// deterministic machine a socket, a clock and a disk, drives it from one
// goroutine, and serves its log over HTTP.
//
// Begin with driver.go, which is that goroutine. witness.go and replica.go put each kind
// of node together.
package node

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/node/slack"
	"halden.example/halden/internal/node/timeline"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// A node is what a witness and a replica have in common.
type node struct {
	config *config.Node
	hooks  Hooks

	roster    *cosign.Roster // the first
	later     *cosign.Roster // or nil
	replicas  []core.Peer
	folder    *disk.Folder
	fs        disk.FS            // the folder, as the machine gets it
	timeline  *timeline.Recorder // or nil
	listener  net.Listener
	transport *transport.Transport
	alarm     *slack.Alarm
	env       core.Env
	driver    *driver
	readers   *readerLimiter // nil on a witness, which meters its sockets instead
}

// open takes hold of all that a machine needs. who has the node's name and keys.
// The caller must close the node.
func open(c *config.Node, who transport.Config, hooks Hooks) (_ *node, err error) {
	if !c.Profile {
		runtime.MemProfileRate = 0 // its tables grow to a tenth of a witness's memory
	}
	n := &node{config: c, hooks: hooks}
	defer func() {
		if err != nil {
			n.close()
		}
	}()
	if n.roster, err = config.ReadRoster(c.Roster); err != nil {
		return nil, err
	}
	if n.later, err = c.ReadLaterRoster(n.roster); err != nil {
		return nil, err
	}
	for _, address := range c.Authorities {
		n.replicas = append(n.replicas, core.Replica(address))
	}
	// The folder comes first: a node that is started twice should hear that it
	// is running already, not that a port is taken.
	if n.folder, err = disk.OpenFolder(c.Data); err != nil {
		return nil, err
	}
	bulk.Use(c.Data)
	if n.listener, err = (&net.ListenConfig{Control: limitUnsent}).Listen(context.Background(), "tcp", c.HTTP); err != nil {
		return nil, fmt.Errorf("cannot listen for clients: %w", err)
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel}))
	who.Dir, who.Listen, who.Log = c.Data, c.Listen, log
	if n.transport, err = transport.Listen(who); err != nil {
		return nil, err
	}
	if n.alarm, err = slack.NewAlarm(); err != nil {
		return nil, err
	}

	var seed [32]byte
	crand.Read(seed[:])
	n.env = core.Env{
		Self: who.Self, Release: Release(), Clock: systemClock{}, Net: n.transport, Crypto: new(parallelBLS),
		Work: core.Work{Warn: procs.Expect, Allocate: allocate, Go: func(f func()) { go f() }}, Rand: rand.New(rand.NewChaCha8(seed)), Log: log,
	}
	if hooks.Env != nil {
		n.env = hooks.Env(n.env, n.transport)
	}
	n.fs = n.folder
	if hooks.Disk != nil {
		n.fs = hooks.Disk(n.fs)
	}
	if path := os.Getenv(timeline.Variable); path != "" {
		if n.timeline, err = timeline.Open(path, who.Self); err != nil {
			return nil, err
		}
		n.env.Net, n.fs = n.timeline.Net(n.env.Net), n.timeline.Disk(n.fs)
	}
	return n, nil
}

// attach gives the node its machine.
func (n *node) attach(m core.Machine, l *ledger.Ledger) {
	if n.hooks.Machine != nil {
		m = n.hooks.Machine(m)
	}
	if n.timeline != nil {
		m = n.timeline.Machine(m, l.Head)
	}
	n.driver = newDriver(m, n.env, n.alarm, n.transport.Urgent(), n.transport.Inbox())
	n.driver.worked = n.folder.Worked()
}

// run drives the machine and serves HTTP until ctx ends.
func (n *node) run(ctx context.Context, handler http.Handler, listeners ...net.Listener) error {
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	server := newServer(running, handler, n.env.Log)
	if n.readers != nil {
		n.readers.limit(server)
	}
	for _, l := range listeners {
		go func() { stop(server.Serve(l)) }()
	}
	n.env.Log.Info("started", "node", n.env.Self, "release", n.env.Release, "origin", n.roster.Origin, "address", n.config.Advertise, "http", n.listener.Addr())

	n.driver.run(running)

	// Handlers read the ledger, which the caller is about to close.
	grace, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if server.Shutdown(grace) != nil {
		server.Close()
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("serving HTTP: %w", context.Cause(running))
}

func (n *node) close() {
	if n.timeline != nil {
		n.timeline.Close()
	}
	if n.alarm != nil {
		n.alarm.Close()
	}
	if n.transport != nil {
		n.transport.Close()
	}
	if n.listener != nil {
		n.listener.Close()
	}
	if n.folder != nil {
		n.folder.Close()
	}
}

// A systemClock relies on a time.Time holding both readings: subtraction uses
// the monotonic one, if both sides have it.
type systemClock struct{}

func (systemClock) Now() time.Time  { return time.Now() }
func (systemClock) Wall() time.Time { return time.Now().Round(0) }

// inBackground calls run on a goroutine. The function that it returns ends that, and waits for it.
func inBackground(ctx context.Context, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}
