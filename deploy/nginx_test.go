package deploy

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/config"
)

var statements = flag.Int("statements", 6, "how many statements the crowd behind nginx follows")

// startNginx runs the shipped configuration before three origins, and returns its URL.
func startNginx(t *testing.T, origins []string) string {
	dir, address := t.TempDir(), freeAddress()
	pairs := []string{"listen 8053", "listen " + address, "/var/lib/nginx/halden", dir + "/cache"}
	for i, origin := range origins {
		pairs = append(pairs, fmt.Sprintf("192.0.2.%d:8080", i+1), strings.TrimPrefix(origin, "http://"))
	}
	var paths string
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		paths += fmt.Sprintf("%s_temp_path %s/%[1]s;\n", kind, dir)
	}
	start(t, "nginx", "-e", "stderr", "-c", write(t, filepath.Join(dir, "nginx.conf"), fmt.Sprintf(`
		daemon off;
		user %s;
		pid %s/pid;
		worker_processes 2;
		worker_rlimit_nofile 16384;
		events { worker_connections 16384; }
		http { %s %s }`, must(user.Current()).Username, dir, paths, adapt(t, "nginx/halden.conf", pairs...))))
	awaitPort(t, address)
	return "http://" + address
}

func TestACrowdBehindNginx(t *testing.T) {
	const clients, followersEach, allowed = 50, 100, 5
	need(t, "nginx")
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); files.Max < 16384 {
		t.Skipf("this needs 16,384 open files, and the limit is %d", files.Max)
	}
	n := startNetwork(t)
	var requests atomic.Int64
	var origins []string
	for _, replica := range n.urls("authority") {
		origins = append(origins, startProxy(t, replica, &requests, nil))
	}
	cache, roster := startNginx(t, origins), must(config.ReadRoster(n.roster()))
	for _, path := range []string{"/status", "/changes", "/tree", "/handover/roster", "/head?x"} {
		if response := must(http.Get(cache + path)); response.Body.Close() != nil || requests.Load() != 0 {
			t.Errorf("%s reached the origin", path)
		}
	}

	// Each follower has its own connection and makes its own requests. A hundred
	// share a client, or checking the same certificate would take five cores.
	ctx, cancel := context.WithTimeout(t.Context(), patience+time.Duration(*statements)*time.Second)
	defer cancel()
	direct := must(client.New(client.Config{Roster: roster, Servers: n.urls("authority")}))
	first := must(direct.Head(ctx)).Number + 2
	var mu sync.Mutex
	var ages []time.Duration
	var followers []*client.Follower
	var crowd sync.WaitGroup
	for range clients {
		transport := &http.Transport{MaxIdleConnsPerHost: followersEach}
		defer transport.CloseIdleConnections()
		c := must(client.New(client.Config{Roster: roster, Servers: []string{cache}, HTTP: &http.Client{Transport: transport}}))
		for range followersEach {
			crowd.Go(func() {
				follower := c.FollowFrom(first)
				for range *statements {
					if e, err := follower.Next(ctx); err == nil {
						mu.Lock()
						ages = append(ages, time.Since(e.Time()).Round(time.Millisecond))
						mu.Unlock()
					}
				}
				mu.Lock()
				followers = append(followers, follower)
				mu.Unlock()
			})
		}
	}
	crowd.Wait()
	if want := clients * followersEach * *statements; len(ages) != want {
		t.Fatalf("the followers got %d statements of %d", len(ages), want)
	}
	// On a slow machine the crowd falls behind, and the log goes on meanwhile.
	published := must(direct.Head(ctx)).Number - first + 1
	slices.Sort(ages)
	t.Logf("%d requests at the origin for %d statements; from stamp to follower: median %v, p99 %v, worst %v",
		requests.Load(), published, ages[len(ages)/2], ages[len(ages)*99/100], ages[len(ages)-1])
	if requests.Load() > allowed*int64(published) {
		t.Errorf("that is over %d a statement", allowed)
	}

	// In an outage the origin says "not yet", which expires while all are asking.
	for _, node := range n.nodes {
		if node.Role == "witness" {
			syscall.Kill(node.Pid, syscall.SIGKILL)
		}
	}
	requests.Store(0)
	began := time.Now()
	outage, end := context.WithTimeout(t.Context(), 8*time.Second)
	defer end()
	for _, follower := range followers {
		crowd.Go(func() {
			for outage.Err() == nil {
				follower.Next(outage)
			}
		})
	}
	crowd.Wait()
	t.Logf("%d requests at the origin in %v of outage", requests.Load(), time.Since(began).Round(time.Second))
	if float64(requests.Load()) > allowed*time.Since(began).Seconds() {
		t.Errorf("that is over %d a second", allowed)
	}
}
