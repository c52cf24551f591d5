package e2e

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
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
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

var statements = flag.Int("statements", 6, "how many statements the crowd behind nginx follows")

// runNginx runs an nginx whose folder is dir, and waits until it listens at address.
func runNginx(t testing.TB, dir, address, servers string) *process {
	var paths string
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		paths += fmt.Sprintf("%s_temp_path %s/%[1]s;\n", kind, dir)
	}
	p := start(t, "nginx", "-e", "stderr", "-c", write(t, filepath.Join(dir, "nginx.conf"), fmt.Sprintf(`
		daemon off;
		user %s;
		pid %s/pid;
		worker_processes 2;
		worker_rlimit_nofile 16384;
		events { worker_connections 16384; }
		http { %s %s }`, must(user.Current()).Username, dir, paths, servers)))
	awaitPort(t, address)
	return p
}

// startNginx runs the shipped configuration before three origins, and returns its URL.
func startNginx(t testing.TB, origins []string) string {
	address := testport.Free()
	startNginxAt(t, address, origins)
	return "http://" + address
}

// startNginxAt is [startNginx] at a given address. Its cache is empty.
func startNginxAt(t testing.TB, address string, origins []string) *process {
	dir := t.TempDir()
	pairs := []string{"listen 8053", "listen " + address, "/var/lib/nginx/halden", dir + "/cache"}
	for i, origin := range origins {
		pairs = append(pairs, fmt.Sprintf("192.0.2.%d:8080", i+1), strings.TrimPrefix(origin, "http://"))
	}
	return runNginx(t, dir, address, adapt(t, "../deploy/nginx/halden.conf", pairs...))
}

// startCounter passes requests on to origins. It returns a URL for each, and a
// function that lists the paths of the requests that have arrived, answered or not.
// It is a process of its own: inside the crowd's it would wait its turn among 5,000
// followers, and the cache would take the origin for dead.
func startCounter(t testing.TB, origins []string) (urls []string, arrived func() []string) {
	dir := t.TempDir()
	address, servers := "", "log_format path $request_uri; access_log off;"
	for _, origin := range origins {
		address = testport.Free()
		urls = append(urls, "http://"+address)
		servers += fmt.Sprintf(`
			server {
				listen %s;
				location / { mirror /arrived; proxy_pass %s; }
				location = /arrived { internal; log_subrequest on; access_log %s/arrived path; return 204; }
			}`, address, origin, dir)
	}
	runNginx(t, dir, address, servers)
	return urls, func() []string { return strings.Fields(string(must(os.ReadFile(dir + "/arrived")))) }
}

func TestNginxPassesOnlyTheReadAPI(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	origin := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(origin.Close)
	origins, arrived := startCounter(t, slices.Repeat([]string{origin.URL}, 3))
	cache := startNginx(t, origins)
	for _, path := range []string{"/status", "/changes", "/tree", "/releases", "/handover/roster", "/head?x"} {
		if response := must(http.Get(cache + path)); response.Body.Close() != nil || len(arrived()) != 0 {
			t.Errorf("%s reached the origin", path)
		}
	}
	must(http.Get(cache + "/head")).Body.Close()
	awaitText(t, "/head", func() string { return strings.Join(arrived(), " ") })
}

// F5519
func TestTheCacheDropsTheQueryOfALinkToAPage(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	var asked atomic.Int32
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		w.Header().Set("Cache-Control", "max-age=3600")
		io.WriteString(w, r.RequestURI)
	}))
	t.Cleanup(origin.Close)
	cache := startNginx(t, slices.Repeat([]string{origin.URL}, 3))
	const page = "/name/a%2Fb%3F.tld"
	for i, query := range []string{"?utm_source=news", "?other", ""} {
		response := must(http.Get(cache + page + query))
		body := must(io.ReadAll(response.Body))
		response.Body.Close()
		if string(body) != page {
			t.Errorf("with %q: %s, %s", query, response.Status, body)
		}
		if i == 0 {
			asked.Store(0)
		}
	}
	if asked.Load() != 0 {
		t.Errorf("%d requests went around the cache", asked.Load())
	}
}

// It fails if 5,000 followers cost the origin over 5 requests a statement, or in an outage
// over 5 a second. They must keep up with the log for that, so it takes a few quiet cores.
// Run it with -benchtime 1x.
func BenchmarkACrowdBehindNginx(b *testing.B) {
	const clients, followersEach, allowed = 50, 100, 5
	need(b, "nginx")
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); files.Max < 16384 {
		prereq.Missing(b, "this needs 16,384 open files, and the limit is %d", files.Max)
	}
	n := startNetwork(b)
	origins, arrived := startCounter(b, n.urls("authority"))
	cache, roster := startNginx(b, origins), must(config.ReadRoster(n.roster()))

	// Each follower has its own connection and makes its own requests. A hundred
	// share a client, or checking the same certificate would take five cores.
	ctx, cancel := context.WithTimeout(b.Context(), waitLimit+time.Duration(*statements)*time.Second)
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
		b.Fatalf("the followers got %d statements of %d", len(ages), want)
	}
	slices.Sort(ages)
	b.Logf("from stamp to follower: median %v, p99 %v, worst %v", ages[len(ages)/2], ages[len(ages)*99/100], ages[len(ages)-1])
	// On a slow machine the crowd falls behind, and the log goes on meanwhile.
	checkCost := func(when string, head uint64) {
		requests, published := arrived(), int(head-first+1)
		b.Logf("%s: %d requests at the origin for %d statements", when, len(requests), published)
		b.ReportMetric(float64(len(requests))/float64(published), "requests/statement")
		if len(requests) < *statements || len(requests) > allowed*published {
			b.Errorf("want %d at least, and at most %d a statement: %q", *statements, allowed, requests[:min(len(requests), 300)])
		}
	}
	checkCost("following", must(direct.Head(ctx)).Number)

	for _, node := range n.nodes {
		if node.Role == "witness" {
			syscall.Kill(node.Pid, syscall.SIGKILL)
		}
	}
	// What the crowd has yet to fetch is a cost of those statements, not of the outage.
	catchUp, stop := context.WithTimeout(b.Context(), waitLimit)
	defer stop()
	head := must(direct.Head(catchUp)).Number
	for _, follower := range followers {
		crowd.Go(func() {
			for n := first + uint64(*statements); n <= head; n++ {
				follower.Next(catchUp)
			}
		})
	}
	if crowd.Wait(); catchUp.Err() != nil {
		b.Fatalf("the followers did not reach statement %d", head)
	}
	checkCost("caught up", head)

	// In an outage the origin says "not yet", which expires while all are asking.
	before, began := len(arrived()), time.Now()
	outage, end := context.WithTimeout(b.Context(), 8*time.Second)
	defer end()
	for _, follower := range followers {
		crowd.Go(func() {
			for outage.Err() == nil {
				follower.Next(outage)
			}
		})
	}
	crowd.Wait()
	requests := arrived()[before:]
	b.Logf("%d requests at the origin in %v of outage", len(requests), time.Since(began).Round(time.Second))
	if float64(len(requests)) > allowed*time.Since(began).Seconds() {
		b.Errorf("that is over %d a second: %q", allowed, requests[:min(len(requests), 300)])
	}
}

// Readers that do not give up must not pile onto an origin that has stopped answering.
func TestAStalledOriginIsSparedTheCrowd(t *testing.T) {
	prereq.Long(t)
	const readers = 200
	need(t, "nginx")
	t.Parallel()
	stalled := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	t.Cleanup(stalled.Close)
	origins, arrived := startCounter(t, slices.Repeat([]string{stalled.URL}, 3))
	cache := startNginx(t, origins)
	reader := &http.Client{Timeout: 17 * time.Second}
	var crowd sync.WaitGroup
	for range readers {
		crowd.Go(func() {
			if response, err := reader.Get(cache + "/entry/1"); err == nil {
				response.Body.Close()
			}
		})
	}
	if crowd.Wait(); len(arrived()) == 0 || len(arrived()) > readers/10 {
		t.Errorf("%d requests of %d reached the origin", len(arrived()), readers)
	}
}

func TestReadersWhoComeTogetherGetNoOldHead(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	var newest atomic.Int32
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(300 * time.Millisecond)
		w.Header().Set("Cache-Control", "public, max-age=1")
		fmt.Fprint(w, newest.Load())
	}))
	t.Cleanup(origin.Close)
	cache := startNginx(t, slices.Repeat([]string{origin.URL}, 3))
	for range 2 {
		want := fmt.Sprint(newest.Add(1))
		var readers sync.WaitGroup
		for _, path := range slices.Repeat([]string{"/head", "/checkpoint", "/full/checkpoint", "/evidence", "/roster", "/lookup/a"}, 4) {
			readers.Go(func() {
				response := must(http.Get(cache + path))
				defer response.Body.Close()
				if got := string(must(io.ReadAll(response.Body))); got != want {
					t.Errorf("%s gives %q, after %s", path, got, want)
				}
			})
		}
		readers.Wait()
		time.Sleep(3 * time.Second)
	}
}

// An order may arrive after its sender has given up, and has sent it again.
func TestTheFrontLeavesTheDateToTheSender(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	dates := make(chan string, 3)
	replica := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { dates <- r.Header.Get("Halden-Sent") }))
	t.Cleanup(replica.Close)
	address := startFront(t, replica.URL, replica.URL, replica.URL)
	send := func(method, path string, date ...string) (arrived []string) {
		r := must(http.NewRequest(method, "http://"+address+path, nil))
		r.Header["Halden-Sent"] = date
		for must(http.DefaultClient.Do(r)).Body.Close(); len(dates) > 0; {
			arrived = append(arrived, <-dates)
		}
		return arrived
	}
	if got := send("DELETE", "/tokens/ops"); !slices.Equal(got, []string{""}) {
		t.Errorf("an order is dated %q", got)
	}
	if got := send("PUT", "/handover", "7"); !slices.Equal(got, []string{"7"}) {
		t.Errorf("the sender's own date became %q", got)
	}
	// Its sender may have sent it before, so a new date would let it past a refusal.
	if got := send("POST", "/changes"); !slices.Equal(got, []string{""}) {
		t.Errorf("a change is dated %q", got)
	}
}

func TestA503FromEveryOriginShutsOutNoOtherRequest(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/certificate/9") {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(origin.Close)
	front := startFront(t, origin.URL, origin.URL, origin.URL)
	for _, url := range []string{"http://" + front, startNginx(t, slices.Repeat([]string{origin.URL}, 3))} {
		for i := range 8 { // each worker keeps its own count
			must(http.Get(fmt.Sprint(url, "/certificate/9", i))).Body.Close()
		}
		response := must(http.Get(url + "/certificate/1"))
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("%s says %s", url, response.Status)
		}
	}
}
