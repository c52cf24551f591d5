package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testport"
)

var (
	farFollowers = flag.Int("far-followers", 10_000, "how many followers BenchmarkTheFarEnd has, before half as many again return")
	farSharing   = flag.Int("far-sharing", 10, "how many of those check each certificate once between them; with 1, checking takes a core for every 700")
	farPlan      = flag.String("far-plan", "", "has BenchmarkTheFarEnd play one part of the crowd: it starts itself so")
)

// distant is a path with a round trip's delay, which a new connection pays once more.
type distant struct {
	roundTrip time.Duration
	*http.Transport
}

func newDistant(t testing.TB, roundTrip time.Duration) distant {
	d := distant{roundTrip, &http.Transport{MaxIdleConnsPerHost: 1000, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(roundTrip)
		return new(net.Dialer).DialContext(ctx, network, address)
	}}}
	t.Cleanup(d.CloseIdleConnections)
	return d
}

func (d distant) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(d.roundTrip / 2)
	defer time.Sleep(d.roundTrip / 2)
	return d.Transport.RoundTrip(r)
}

// A farEnd is a network behind four caches, which are 40 to 280 ms from it.
type farEnd struct {
	*network
	roster    *cosign.Roster
	addresses []string   // of the caches
	origins   [][]string // for each cache, the URLs at which it reaches the replicas
	requests  atomic.Int64
	running   sync.WaitGroup // all that ends with the benchmark
}

// startFarEnd makes a log of 3,000 statements about a zone of the root's size, and then lets it tick once a second.
func startFarEnd(b *testing.B) *farEnd {
	var text strings.Builder
	for i := range 15_000 {
		fmt.Fprintf(&text, "tld%d. 3600 NS a.nic.host%d.example.\ntld%[1]d. 3600 NS b.nic.host%[2]d.example.\n", i, i%100)
	}
	f := &farEnd{network: startNetwork(b, "--interval", "10ms", "--zone", write(b, filepath.Join(b.TempDir(), "zone"), zone.Example+text.String()))}
	f.roster = must(config.ReadRoster(f.network.roster()))
	must(f.direct().FollowFrom(3000).Next(b.Context()))
	f.stop(syscall.SIGTERM)
	f.start()
	for _, roundTrip := range []time.Duration{40, 120, 200, 280} {
		var origins []string
		for _, replica := range f.urls("authority") {
			path := httputil.NewSingleHostReverseProxy(must(url.Parse(replica)))
			path.Transport, path.ErrorLog = newDistant(b, roundTrip*time.Millisecond), log.New(io.Discard, "", 0)
			origins = append(origins, testlog.Serve(b, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				f.requests.Add(1)
				path.ServeHTTP(w, r)
			})))
		}
		f.addresses, f.origins = append(f.addresses, testport.Free()), append(f.origins, origins)
	}
	b.Cleanup(f.running.Wait)
	return f
}

func (f *farEnd) direct() *client.Client {
	return must(client.New(client.Config{Roster: f.roster, Servers: f.urls("authority")}))
}

func (f *farEnd) startCaches() (caches []*process) {
	for i, address := range f.addresses {
		caches = append(caches, startNginxAt(f.t, address, f.origins[i]))
	}
	return caches
}

// change submits ten changes a second.
func (f *farEnd) change() {
	api := &writeapi.Client{Servers: f.urls("authority"), Token: must(config.ReadToken(filepath.Join(f.dir, "token")))}
	for i, ctx := 0, f.t.Context(); ctx.Err() == nil; i++ {
		f.running.Go(func() {
			key := fmt.Sprint("load", i)
			if _, err := api.Submit(ctx, key, must(zone.ParseEdits(strings.NewReader("add "+key+". TXT x")))); err != nil && ctx.Err() == nil {
				f.t.Errorf("change %s: %v", key, err)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
}

// follow calls got with the time from its tick for each statement from first on.
func follow(t testing.TB, c *client.Client, first uint64, got func(tick time.Time, wait time.Duration)) {
	for follower, want := c.FollowFrom(first), first; ; want++ {
		e, err := follower.Next(t.Context())
		if t.Context().Err() != nil {
			return
		} else if err != nil || e.Number != want {
			t.Errorf("following statement %d: %v", want, err)
			return
		}
		if tick := e.Time().Truncate(time.Second); e.Certificate.Number == want {
			got(tick, time.Since(tick))
		}
	}
}

// What is timed. The waits count from a tick, and the rest from the caches' return until a reader is current:
// it has a statement from after that moment, within 3 s of its tick.
const (
	directWait, followersWait = "the wait at the replicas", "the followers' wait"
	stayed, returned, fresh   = "those who stayed", "those who returned", "new readers"
)

// timings are safe for concurrent use, but for reading Of.
type timings struct {
	mu sync.Mutex
	Of map[string][]time.Duration
}

func (d *timings) add(what string, times ...time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.Of[what] = append(d.Of[what], times...)
}

// judge fails unless there are so many, and that percentile is within the limit.
func (d *timings) judge(t testing.TB, what string, count, percentile int, limit time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	all := slices.Sorted(slices.Values(d.Of[what]))
	if len(all) < count {
		t.Errorf("%s: only %d of %d", what, len(all), count)
		return
	}
	at := func(percentile int) time.Duration { return all[(len(all)-1)*percentile/100].Round(time.Millisecond) }
	if t.Logf("%s, %d: median %v, p99 %v, worst %v", what, len(all), at(50), at(99), at(100)); at(percentile) > limit {
		t.Errorf("that is over %v", limit)
	}
}

// A crowdPlan is for one process of the crowd. There are several, since each follower has up to three connections.
type crowdPlan struct {
	Roster             string // a file
	Caches             []string
	Followers, Sharing int
	Head               uint64
	Began, Back        time.Time // the waits count for a while from Began, and the caches return at Back
}

const crowdParts, crowdWatched = 5, 20 * time.Second

// play returns once all are current.
func (p crowdPlan) play(b *testing.B) *timings {
	roster, times := must(config.ReadRoster(p.Roster)), &timings{Of: map[string][]time.Duration{}}
	reader := func() *client.Client { // of two caches, 10 to 200 ms from them
		order := rand.Perm(len(p.Caches))
		return must(client.New(client.Config{
			Roster: roster, Servers: []string{"http://" + p.Caches[order[0]], "http://" + p.Caches[order[1]]},
			HTTP: &http.Client{Transport: newDistant(b, 10*time.Millisecond+rand.N(190*time.Millisecond))},
		}))
	}
	var crowd, behind sync.WaitGroup
	b.Cleanup(crowd.Wait)
	join := func(kind string, c *client.Client, first func() uint64) {
		behind.Add(1)
		current := sync.OnceFunc(func() { times.add(kind, time.Since(p.Back)); behind.Done() })
		crowd.Go(func() {
			follow(b, c, first(), func(tick time.Time, wait time.Duration) {
				if kind == stayed && !tick.Before(p.Began) && tick.Before(p.Began.Add(crowdWatched)) {
					times.add(followersWait, wait)
				} else if !tick.Before(p.Back) && wait <= 3*time.Second {
					current()
				}
			})
		})
	}
	var shared *client.Client
	for i := range p.Followers {
		if i%p.Sharing == 0 {
			shared = reader()
		}
		join(stayed, shared, func() uint64 { return p.Head })
	}
	time.Sleep(time.Until(p.Back))
	for range p.Followers * 4 / 10 {
		join(returned, reader(), func() uint64 { return 1 + rand.N(p.Head) })
	}
	for range p.Followers / 10 {
		c := reader()
		join(fresh, c, func() uint64 {
			for ; b.Context().Err() == nil; time.Sleep(time.Second) {
				if _, at, err := c.Snapshot(b.Context()); err == nil {
					return at.Number + 1
				}
			}
			return 0
		})
	}
	all := make(chan struct{})
	go func() { behind.Wait(); close(all) }()
	select {
	case <-all:
	case <-time.After(waitLimit):
	}
	return times
}

// BenchmarkTheFarEnd has a crowd follow a busy log through real caches. Then the caches are away for 10 s and come back empty, and half as
// many readers again return at that moment: most from somewhere in the log, and a fifth with nothing. It takes
// two minutes, 16 quiet cores and 16,384 open files in a process. Run it with -benchtime 1x.
func BenchmarkTheFarEnd(b *testing.B) {
	const settling, away = 10 * time.Second, 10 * time.Second
	var plan crowdPlan
	if *farPlan != "" {
		must(0, json.Unmarshal([]byte(*farPlan), &plan))
		times := plan.play(b)
		times.mu.Lock()
		defer times.mu.Unlock()
		fmt.Printf("\ntimings %s\n", must(json.Marshal(times)))
		return
	}
	need(b, "nginx")
	f, times := startFarEnd(b), &timings{Of: map[string][]time.Duration{}}
	caches := f.startCaches()
	plan = crowdPlan{Roster: f.network.roster(), Caches: f.addresses, Followers: *farFollowers / crowdParts, Sharing: *farSharing}
	eventually(b, func() error {
		e, err := f.direct().Head(b.Context())
		if err == nil {
			plan.Head = e.Number
		}
		return err
	})
	plan.Began = time.Now().Add(settling).Truncate(time.Second)
	plan.Back = plan.Began.Add(crowdWatched + 3*time.Second + away)
	f.running.Go(f.change)
	f.running.Go(func() {
		due := plan.Began // a tick waits for the first statement from no earlier
		follow(b, f.direct(), plan.Head, func(tick time.Time, _ time.Duration) {
			for ; !tick.Before(due); due = due.Add(time.Second) {
				times.add(directWait, time.Since(due))
			}
		})
	})
	var parts sync.WaitGroup
	for range crowdParts {
		parts.Go(func() {
			out, err := output(os.Args[0], "-test.run=^$", "-test.bench=^"+b.Name()+"$", "-test.benchtime=1x", "-far-plan="+string(must(json.Marshal(plan))))
			var part timings
			if _, said, _ := strings.Cut(out, "\ntimings "); err != nil || json.NewDecoder(strings.NewReader(said)).Decode(&part) != nil {
				b.Errorf("a part of the crowd: %v\n%s", err, out[max(len(out)-2000, 0):])
			}
			for what, some := range part.Of {
				times.add(what, some...)
			}
		})
	}

	time.Sleep(time.Until(plan.Began))
	f.requests.Store(0)
	time.Sleep(time.Until(plan.Back.Add(-away)))
	b.Logf("%.1f requests a second at the origin", float64(f.requests.Load())/time.Since(plan.Began).Seconds())
	for _, cache := range caches {
		cache.stop(syscall.SIGTERM)
	}
	time.Sleep(time.Until(plan.Back))
	f.requests.Store(0)
	f.startCaches()
	parts.Wait()
	b.Logf("%d in the %v after the caches' return", f.requests.Load(), time.Since(plan.Back).Round(time.Second))

	followers := plan.Followers * crowdParts
	times.judge(b, directWait, int(time.Since(plan.Began)/time.Second)-3, 100, 3*time.Second)
	times.judge(b, followersWait, followers*int(crowdWatched/time.Second), 99, 1500*time.Millisecond)
	times.judge(b, stayed, followers, 100, time.Minute)
	times.judge(b, returned, plan.Followers*4/10*crowdParts, 100, time.Minute)
	times.judge(b, fresh, plan.Followers/10*crowdParts, 100, time.Minute)
}
