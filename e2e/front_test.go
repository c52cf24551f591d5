package e2e

import (
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testport"
)

// startFront returns the address of nginx with authority.conf before three replicas, which have no TLS.
func startFront(t *testing.T, replicas ...string) string {
	return runFront(t, replicas, "https://", "http://", "proxy_ssl", "# proxy_ssl")
}

// startTLSFront is for replicas that have the certificate of one, and expects that to be for a name.
// It waits for a handshake however slow the machine is, so only the certificate can keep a request from a replica.
func startTLSFront(t *testing.T, one *httptest.Server, name string, replicas ...string) string {
	trusted := write(t, filepath.Join(t.TempDir(), "trusted"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: one.Certificate().Raw})))
	return runFront(t, replicas, "/etc/ssl/certs/ca-certificates.crt", trusted, "proxy_ssl_name root.example", "proxy_ssl_name "+name,
		"proxy_connect_timeout 1s", "proxy_connect_timeout 90s")
}

func runFront(t *testing.T, replicas []string, pairs ...string) string {
	address := testport.Free()
	pairs = append(pairs, "listen 443 ssl", "listen "+address, "ssl_certificate", "# ssl_certificate")
	for i, url := range replicas {
		pairs = append(pairs, fmt.Sprintf("192.0.2.%d:7443", i+1), url[strings.LastIndexByte(url, '/')+1:])
	}
	runNginx(t, t.TempDir(), address, "access_log off;"+adapt(t, "../deploy/nginx/authority.conf", pairs...))
	return address
}

// F1089
func TestTheFrontGivesATokenOnlyToAReplicaThatProvesItsName(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	var arrived atomic.Int32
	count := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrived.Add(1) })
	secure, plain := httptest.NewTLSServer(count), httptest.NewServer(count)
	t.Cleanup(secure.Close)
	t.Cleanup(plain.Close)
	name := secure.Certificate().DNSNames[0]
	for front, want := range map[string]int32{
		startTLSFront(t, secure, name, plain.URL, plain.URL, secure.URL):           1,
		startTLSFront(t, secure, name, plain.URL, plain.URL, plain.URL):            0,
		startTLSFront(t, secure, "other.test", secure.URL, secure.URL, secure.URL): 0,
	} {
		for _, request := range []string{"DELETE /tokens/a", "POST /changes", "GET /tokens", "GET /head"} {
			method, path, _ := strings.Cut(request, " ")
			status, _ := order(front, method, path, "")
			if got := arrived.Swap(0); got != want || (status == http.StatusOK) != (want == 1) {
				t.Errorf("%s arrives %d times, not %d, and the status is %d", request, got, want, status)
			}
		}
	}
}

func order(front, method, path, body string) (status int, answer string) {
	response := must(http.DefaultClient.Do(must(http.NewRequest(method, "http://"+front+path, strings.NewReader(body)))))
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// The first replica may have carried out the order, and any other would refuse it.
func TestTheFrontSendsAnOrderToOneReplica(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	var copies atomic.Int32
	replica := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case copies.Add(1) > 1:
			w.WriteHeader(http.StatusUnauthorized)
		case r.URL.RawQuery == "crash":
			panic(http.ErrAbortHandler)
		default:
			http.Error(w, "not yet safe", http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(replica.Close)
	front := startTLSFront(t, replica, replica.Certificate().DNSNames[0], replica.URL, replica.URL, replica.URL)
	for _, request := range []string{"DELETE /tokens/ops", "PUT /replicas/a:1", "DELETE /replicas/a:1", "PUT /handover", "DELETE /handover"} {
		for query, want := range map[string]string{"": "not yet safe", "?crash": "may or may not"} {
			copies.Store(0)
			method, path, _ := strings.Cut(request+query, " ")
			if status, answer := order(front, method, path, ""); status != http.StatusServiceUnavailable || !strings.Contains(answer, want) {
				t.Errorf("%s%s: %d copies, and the answer is %d %q", request, query, copies.Load(), status, answer)
			}
		}
	}
}

func TestTheFrontTakesAnOrderPastReplicasThatAreDown(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Halden-Sent") != "" { // only the sender knows that
			t.Errorf("the third try has the headers %v", r.Header)
		}
		http.Error(w, fmt.Sprint(r.Method, " ", len(must(io.ReadAll(r.Body)))), http.StatusConflict)
	}))
	t.Cleanup(replica.Close)
	const down = "127.0.0.1:1"
	front := startFront(t, down, down, replica.URL)
	if status, answer := order(front, "PUT", "/handover", strings.Repeat("x", 2e6)); status != http.StatusConflict || answer != "PUT 2000000\n" {
		t.Errorf("with two replicas down: %d %q", status, answer)
	}
	if status, answer := order(startFront(t, down, down, down), "DELETE", "/handover", ""); status != http.StatusServiceUnavailable {
		t.Errorf("with all down: %d %q", status, answer)
	}
}

// Without a limit of its own, nginx waits for a minute.
func TestTheFrontTakesAReadPastAReplicaThatIsPaused(t *testing.T) {
	need(t, "nginx")
	t.Parallel()
	paused := must(net.Listen("tcp", "127.0.0.1:0"))
	defer paused.Close()
	replica := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(replica.Close)
	front, client := startFront(t, paused.Addr().String(), replica.URL, replica.URL), http.Client{Timeout: 45 * time.Second}
	for _, path := range []string{"/head", "/consistency/1/2", "/snapshot/2"} {
		response, err := client.Get("http://" + front + path)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("%s: %v, %v", path, response, err)
		}
		response.Body.Close()
	}
}

func TestTheFrontGivesUpOnAPausedReplicaBeforeASubmitterDoes(t *testing.T) {
	prereq.Long(t)
	need(t, "nginx")
	t.Parallel()
	paused := must(net.Listen("tcp", "127.0.0.1:0"))
	defer paused.Close()
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.Method, r.URL, len(must(io.ReadAll(r.Body))))
	}))
	t.Cleanup(replica.Close)
	front, client := startFront(t, paused.Addr().String(), replica.URL, replica.URL), http.Client{Timeout: 45 * time.Second}
	response, err := client.Post("http://"+front+"/changes", "", strings.NewReader(strings.Repeat("x", 1_500_000)))
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusGatewayTimeout {
		t.Fatalf("%v, %v", response, err)
	}
	front = startFront(t, replica.URL, replica.URL, replica.URL)
	for _, size := range []int{10, 9_999_999, 40_000_000} {
		if _, answer := order(front, "POST", "/changes?force=1", strings.Repeat("x", size)); answer != fmt.Sprint("POST/changes?force=1 ", size) {
			t.Errorf("%d bytes: %.200q", size, answer)
		}
	}
}
