// Package load is a scenario's clients: those that submit changes, those that
// follow and look up, and the probe that times the ticks. They use only the HTTP
// APIs and the public client, so they play against one machine or a thousand, and
// they write all that they send and are served into a history.
//
// Begin at [Load.Play]. read.go has the probe, and fetch.go the reads that end a run.
package load

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

// WarmUp is the number of statements that are published before time 0.
const WarmUp = 10

// Config says what to play, and against what.
type Config struct {
	Scenario *scenario.Scenario
	Zone     *snapshot.Snapshot // the first
	Roster   *cosign.Roster
	Token    string
	URLs     []string // by node

	// Road carries the clients' requests. By default they go straight there.
	Road http.RoundTripper
	// Silent, if set, reports whether a fault keeps a node from answering. Only
	// the watch on the nodes may ask it; the clients must find out for themselves.
	Silent func(node int) bool
	// Draining, if set, has the run go on while changes are still unpublished at its end. It is
	// called as that begins, and returns for how long the log may stand still before they are given up.
	Draining func() time.Duration
}

// A Load is the clients of one run. [Load.Watch] must be running while it is used.
type Load struct {
	Config
	Recorder *history.Recorder

	road, direct *http.Client
	nodes        map[string]int // by URL
	traffic      *scenario.Traffic
	marked       atomic.Bool
	unanswered   atomic.Int64 // changes that are being sent

	mu     sync.Mutex
	probed []*cosign.Certificate // for each statement that the probe has, from 1
	newest struct {              // statement that any client accepted
		number uint64
		server int
	}
	confirmed uint64 // the last statement that a receipt has named
	leaders   Leaders
	view      tree.View // the leader's last
}

// New returns the clients, which do nothing yet.
func New(c Config) (*Load, error) {
	s := c.Scenario
	l := &Load{
		Config: c, Recorder: history.NewRecorder(c.Roster, s.Authorities, max(1, s.Interval.D().Milliseconds())),
		road: &http.Client{Transport: c.Road}, direct: &http.Client{Transport: NewTransport()},
		nodes: map[string]int{}, traffic: scenario.NewTraffic(s, c.Zone), leaders: Leaders{{Node: s.Witnesses}},
	}
	l.Recorder.History().Run.MaxAge = client.DefaultMaxAge.Milliseconds()
	if c.Road == nil {
		l.road = l.direct
	}
	if c.Silent == nil {
		l.Silent = func(int) bool { return false }
	}
	for node, url := range c.URLs {
		l.nodes[url] = node
	}
	return l, l.traffic.Check()
}

// NewTransport returns a transport for many requests to a few replicas, and a
// few to each of many witnesses.
func NewTransport() *http.Transport {
	return &http.Transport{MaxIdleConns: 400, MaxIdleConnsPerHost: 100, IdleConnTimeout: 5 * time.Second}
}

// Play plays the traffic from time 0 until the scenario's end, and then lets its backlog drain.
func (l *Load) Play(ctx context.Context, start time.Time, say func(format string, args ...any)) {
	s := l.Scenario
	var all sync.WaitGroup
	senders := &senders{spare: spareSenders}
	defer func() {
		senders.all.Wait()
		l.Recorder.Queued(senders.queued)
	}()
	sending, giveUp := context.WithCancel(ctx)
	defer giveUp()
	ctx, cancel := context.WithDeadline(ctx, start.Add(s.End()))
	defer cancel()

	all.Go(func() { l.write(ctx, sending, senders, start, say) })
	all.Go(func() {
		resolvers := l.newResolvers()
		for lookup := range l.traffic.Lookups() {
			if SleepUntil(ctx, start.Add(lookup.At)) != nil {
				return
			}
			all.Go(func() { l.lookUp(ctx, resolvers, lookup) })
		}
	})
	for i := range s.Readers.Followers {
		all.Go(func() {
			l.follow(ctx, fmt.Sprint("follower-", i), l.newClient(l.serversOf(i), 1).FollowFrom(l.Head()+1), nil)
		})
	}
	all.Go(func() { l.inspect(ctx, start, &all) })

	const every = 10 * time.Second
	for at := every; SleepUntil(ctx, start.Add(at-50*time.Millisecond)) == nil; at += every {
		say("%7.2f s  %s", at.Seconds(), l.Progress())
	}
	all.Wait()
	l.drain(sending, say)
}

func (l *Load) replicas() []string { return l.URLs[l.Scenario.Witnesses:] }

// serversOf gives every other follower some witnesses to ask before the replicas.
func (l *Load) serversOf(follower int) (urls []string) {
	s := l.Scenario
	for range 3 * (follower % 2) {
		urls = append(urls, l.URLs[rand.IntN(s.Witnesses)])
	}
	for i := range s.Authorities {
		urls = append(urls, l.replicas()[(follower/2+i)%s.Authorities])
	}
	return urls
}

// Get returns the body of a successful request.
func Get(ctx context.Context, c *http.Client, url string, limit time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 64<<20))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: status %d: %.100q", request.URL.Path, response.StatusCode, body)
	}
	return body, err
}

// SleepUntil returns at t, or with an error once ctx has ended.
func SleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(t)):
	}
	return ctx.Err()
}

// NextTick returns the first tick after t. Ticks are multiples of the interval in Unix time.
func NextTick(interval time.Duration, t time.Time) time.Time {
	return t.Add(interval - time.Duration(t.UnixNano())%interval)
}

func now() int64 { return time.Now().UnixMilli() }
