package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

func (l *Load) newClient(servers []string, parallel int) *client.Client {
	return must(client.New(client.Config{Roster: l.Roster, Servers: servers, Parallel: parallel, HTTP: l.road}))
}

// must is for a client without a store, which fails only on a malformed URL.
func must(c *client.Client, err error) *client.Client {
	if err != nil {
		panic(err)
	}
	return c
}

// probe times the ticks. It keeps a request waiting at every replica, so that a
// fail-over costs it nothing more than it costs the authority.
func (l *Load) probe(ctx context.Context) {
	follower := l.newClient(l.replicas(), l.Scenario.Authorities).FollowFrom(1)
	var asking sync.WaitGroup
	defer asking.Wait()
	l.follow(ctx, history.Probe, follower, func(e *client.Entry) {
		if e.Certificate.Number == e.Number {
			for node := l.Scenario.Witnesses; node < l.Scenario.Nodes(); node++ {
				asking.Go(func() { l.fetchFull(ctx, node, e) })
			}
		}
		if ids, _ := snapshot.ChangeIDs(e.Changes()); slices.Contains(ids, snapshot.ChangeID(scenario.Marker(0))) {
			l.marked.Store(true)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.probed = append(l.probed, e.Certificate)
	})
}

// fetchFull records the full certificate that a replica has of a statement within 5 s.
func (l *Load) fetchFull(ctx context.Context, node int, e *client.Entry) {
	const limit = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		data, err := Get(ctx, l.road, fmt.Sprint(l.URLs[node], "/full/certificate/", e.Number), limit)
		if err == nil {
			// The wait includes a client's check. The verdict is the checker's.
			_, _ = e.Certificate.Roster().OpenCertificate(data)
			l.Recorder.Full(report.Node(l.Scenario, node), now(), e.Number, data)
			return
		}
		if SleepUntil(ctx, time.Now().Add(500*time.Millisecond)) != nil {
			return
		}
	}
}

// Head returns the number of the last statement that the probe has verified.
func (l *Load) Head() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return uint64(len(l.probed))
}

// Current reports whether the probe has caught up with a log that is moving.
func (l *Load) Current() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := len(l.probed)
	return n > 0 && l.probed[n-1].Number == uint64(n) && time.Since(time.UnixMilli(l.probed[n-1].Time)) < scenario.Deadline
}

// Marked reports whether the probe has seen the first marker.
func (l *Load) Marked() bool { return l.marked.Load() }

// Progress describes the last statement that the probe has verified.
func (l *Load) Progress() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.probed) == 0 {
		return "nothing is published"
	}
	c := l.probed[len(l.probed)-1]
	return fmt.Sprintf("statement %d has %d signers, and is %.1f s old", c.Number, c.Aggregate.Signers.Count(), float64(now()-c.Time)/1000)
}

func (l *Load) follow(ctx context.Context, name string, f *client.Follower, then func(*client.Entry)) {
	for {
		e, err := f.Next(ctx)
		if ctx.Err() != nil {
			return
		} else if err != nil {
			l.Recorder.Read(history.Read{Kind: history.Follow, Client: name, At: now(), Error: err.Error()})
			SleepUntil(ctx, time.Now().Add(time.Second))
			continue
		}
		l.accepted(history.Read{Kind: history.Follow, Client: name, At: now()}, e, l.nodes[e.Server])
		l.Recorder.Entry(e.Bytes, e.Payload)
		if then != nil {
			then(e)
		}
	}
}

func (l *Load) accepted(read history.Read, e *client.Entry, server int) {
	read.Server, read.Number, read.Statement = report.Node(l.Scenario, server), e.Number, cosign.LeafHash(e.Bytes)
	read.Certificate = l.Recorder.Document(e.Certificate.Bytes())
	l.Recorder.Read(read)
	l.mu.Lock()
	defer l.mu.Unlock()
	if e.Number > l.newest.number {
		l.newest.number, l.newest.server = e.Number, server
	}
}

// newResolvers returns the clients that share the lookups. Each asks a new server
// every time, which tests that none can take it backwards.
func (l *Load) newResolvers() (resolvers []*client.Client) {
	redirected := &http.Client{Transport: redirector{l.road.Transport}}
	for range 16 {
		resolvers = append(resolvers, must(client.New(client.Config{Roster: l.Roster, Servers: []string{"http://any"}, HTTP: redirected})))
	}
	return resolvers
}

// A redirector sends a request to the host that its context names.
type redirector struct{ next http.RoundTripper }

type hostKey struct{}

func (r redirector) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = request.Context().Value(hostKey{}).(string), ""
	return r.next.RoundTrip(request)
}

func (l *Load) lookUp(ctx context.Context, resolvers []*client.Client, lookup scenario.Lookup) {
	ctx = context.WithValue(ctx, hostKey{}, strings.TrimPrefix(l.URLs[lookup.Server], "http://"))
	ctx, cancel := context.WithTimeout(ctx, scenario.Deadline)
	defer cancel()
	i := rand.IntN(len(resolvers))
	read := history.Read{Kind: history.Lookup, Client: fmt.Sprint("resolver-", i), Began: now(), Name: []byte(lookup.Name)}
	answer, err := resolvers[i].Lookup(ctx, lookup.Name)
	if read.At = now(); err != nil {
		read.Server, read.Error = report.Node(l.Scenario, lookup.Server), err.Error()
		l.Recorder.Read(read)
		return
	}
	read.Answer = history.AnswerOf(answer.Records)
	l.accepted(read, answer.Head, lookup.Server)
}
