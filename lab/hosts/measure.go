package hosts

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/lab/load"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// A measurement is what the client's host knows beyond its history.
type measurement struct {
	Version  int              `json:"version"`
	Start    time.Time        `json:"start"`
	Duration scenario.Seconds `json:"duration_s"`
	Leaders  load.Leaders     `json:"leaders"`
	Machine  report.Machine   `json:"machine"`
}

const (
	measurementFile = "measurement.json"
	stageFile       = "now.json"
	clientsDir      = "clients" // a history without faults, ticks or pieces
)

// Measure waits for ten statements, and for notBefore, and then plays the
// scenario's clients and records them in dir. If ctx ends early, the run is that
// much shorter, but whole.
func (l *Layout) Measure(ctx context.Context, dir string, notBefore time.Time, say func(string, ...any)) error {
	s := l.Scenario
	c := load.Config{Scenario: s}
	var err1, err2, err3 error
	c.Roster, err1 = l.roster()
	c.Token, err2 = config.ReadToken(filepath.Join(l.Dir, "token"))
	c.Zone, err3 = zone.LoadFile(filepath.Join(l.Dir, load.ZoneFile))
	if err := errors.Join(err1, err2, err3, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	for node := range l.places {
		c.URLs = append(c.URLs, l.url(node))
	}
	clients, err := load.New(c)
	if err != nil {
		return err
	}

	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stop()
	watchers.Go(func() { clients.Watch(watching) })
	for waited := 0; clients.Head() < load.WarmUp || !clients.Current(); waited++ {
		if waited%50 == 0 {
			say("waiting for the network: %s", clients.Progress())
		}
		if err := load.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)); err != nil {
			return err
		}
	}
	if clients.Marked() {
		return errors.New("this log has been measured before, and its changes cannot be told from a new run's: make a new layout")
	}

	m := measurement{Version: packVersion, Duration: s.Duration, Machine: report.ThisMachine()}
	if soon := time.Now().Add(200 * time.Millisecond); notBefore.Before(soon) {
		notBefore = soon
	}
	m.Start = load.NextTick(s.Interval.D(), notBefore.Add(-1))
	say("time 0 is %.3f in Unix seconds", float64(m.Start.UnixMilli())/1000)
	watchers.Go(func() { l.showStage(watching, clients, m.Start, filepath.Join(dir, stageFile)) })
	clients.Play(ctx, m.Start, say)
	if ctx.Err() != nil {
		m.Duration = min(m.Duration, scenario.Seconds((time.Since(m.Start) - scenario.Deadline).Truncate(s.Interval.D()).Seconds()))
		if m.Duration <= 0 {
			return ctx.Err()
		}
	}

	// Only the owner knows who is down. So anyone may be asked, and merging
	// excuses those who were.
	say("fetching old and new statements from replicas and signers")
	clients.Fetch(watching, slices.Repeat([]bool{true}, s.Nodes()))
	stop()
	watchers.Wait()
	m.Leaders = clients.Leaders()
	if err := clients.Recorder.History().Save(filepath.Join(dir, clientsDir)); err != nil {
		return fmt.Errorf("saving the history: %w", err)
	}
	return writeJSON(filepath.Join(dir, measurementFile), m)
}

// showStage keeps a file up to date with what the owner needs to aim a fault.
func (l *Layout) showStage(ctx context.Context, clients *load.Load, start time.Time, path string) {
	for load.SleepUntil(ctx, time.Now().Add(time.Second)) == nil {
		var relays []string
		for _, node := range clients.Relays() {
			if host := l.places[node].host.Name; !slices.Contains(relays, host) {
				relays = append(relays, host)
			}
		}
		writeJSON(path, map[string]any{
			"start_unix": float64(start.UnixMilli()) / 1000, "progress": clients.Progress(),
			"leader": l.places[clients.Leader()].host.Name, "relays": relays,
		})
	}
}
