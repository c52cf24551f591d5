package readapi_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/snapshot"
)

// logOfMegabytes has one statement, whose snapshot and payload take about so much.
func logOfMegabytes(size int) *testlog.Log {
	var c snapshot.Change
	for i := range size * 1000 {
		c.Edits = append(c.Edits, snapshot.Edit{
			Op: snapshot.Add, Name: must(snapshot.ParseName(fmt.Sprint("n", i))), Records: []snapshot.Record{{Type: 10, Data: make([]byte, 985)}},
		})
	}
	log := testlog.New(network)
	log.PublishBatch(snapshot.AppendChange(nil, c), nil)
	return log
}

// A stranger asks for the snapshot of a zone like the root, and reads nothing. That is no
// flood: it opens each connection anew every 20 s, and sends 320 bytes on it.
func TestBugReadersThatReadNothingShutOutOthers(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name        string
		limits      readapi.Limits
		connections int
	}{{"control: a replica and 8", readapi.ReplicaLimits, 8}, {"a replica and 500", readapi.ReplicaLimits, 500}, {"a witness and 40", readapi.WitnessLimits, 40}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { crowdOut(t, c.limits, c.connections) })
		})
	}
}

func crowdOut(t *testing.T, limits readapi.Limits, connections int) {
	const renewal = 20 * time.Second
	config := logOfMegabytes(2).Config()
	config.Limits = limits
	port, server := make(pipes), &http.Server{Handler: testlog.Handler(config)}
	go server.Serve(port)
	defer server.Close()
	defer time.Sleep(time.Minute) // until the stranger's connections have ended
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(renewal / time.Duration(connections)) {
			conn := port.dial()
			time.AfterFunc(renewal, func() { conn.Close() })
			go io.WriteString(conn, strings.Repeat("GET /snapshot/1 HTTP/1.1\r\nHost: x\r\n\r\n", 8))
		}
	}()
	time.Sleep(10 * time.Second)

	const requests = 40
	var refused atomic.Int32
	var readers sync.WaitGroup
	client := http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return port.dial(), nil }}}
	for range requests {
		readers.Go(func() {
			response := must(client.Get("http://x/entries/1/1"))
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				refused.Add(1)
			}
		})
		time.Sleep(500 * time.Millisecond)
	}
	if readers.Wait(); refused.Load() > requests/10 {
		t.Errorf("%d of %d honest requests were refused", refused.Load(), requests)
	}
}

// pipes is a listener without a network, so that a test's time can be virtual. All its clients have one address.
type pipes chan net.Conn

func (p pipes) dial() net.Conn {
	near, far := net.Pipe()
	p <- far
	return near
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return new(net.TCPAddr) }

// A node that is told to stop ends its requests' context, and gives them a second to finish.
func TestBugAStoppingNodeCutsASnapshotShortAndLetsCachesKeepIt(t *testing.T) {
	for name, stops := range map[string]bool{"control: it runs on": false, "it stops": true} {
		t.Run(name, func(t *testing.T) {
			running, stop := context.WithCancel(t.Context())
			defer stop()
			server := httptest.NewUnstartedServer(testlog.Handler(logOfMegabytes(30).Config()))
			server.Config.BaseContext = func(net.Listener) context.Context { return running }
			server.Start()
			defer server.Close()
			response := must(http.Get(server.URL + "/snapshot/1"))
			defer response.Body.Close()
			if stops {
				stop()
			}
			body, err := io.ReadAll(response.Body)
			if err != nil {
				return // no cache keeps an answer that breaks off
			}
			if _, err := snapshot.Read(strings.NewReader(string(body))); err != nil {
				t.Errorf("a complete answer of %d bytes, with status %d and %q: %v", len(body), response.StatusCode, response.Header.Get("Cache-Control"), err)
			}
		})
	}
}

// Under HTTP/1.0, a stream that breaks off looks whole.
func TestNoStreamIsKeptUnderHTTP10(t *testing.T) {
	request, answer := httptest.NewRequest("GET", "/snapshot/1", nil), httptest.NewRecorder()
	request.ProtoMinor = 0
	testlog.Handler(logOfMegabytes(1).Config()).ServeHTTP(answer, request)
	if cache := answer.Header().Get("Cache-Control"); answer.Code != http.StatusOK || cache != "no-store" {
		t.Errorf("status %d, and %q", answer.Code, cache)
	}
}
