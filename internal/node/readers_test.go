package node

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/ops/metrics"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

// Readers have taken every turn for the next hour, and hold every connection.
func TestReadersCannotDelayASubmitter(t *testing.T) {
	const most = 8
	c := newReaderLimiter(most, 1, func(r *http.Request) bool { return r.Header.Get("Authorization") == "Bearer right" })
	for range 3600 {
		c.turns.Reserve()
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method != "POST" {
			t.Error("a reader did not wait for its turn")
		}
	}))
	c.limit(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	dial := func() net.Conn {
		conn := testnet.Must(net.Dial("tcp", server.Listener.Addr().String()))
		conn.SetDeadline(time.Now().Add(time.Minute))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	submit := func(conn net.Conn) {
		io.WriteString(conn, "POST /changes HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer right\r\n\r\n")
		if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
			t.Fatalf("a submitter was not served: %v", err)
		}
	}

	early := dial()
	submit(early)
	var readers []net.Conn
	for i := range 4 * most {
		if readers = append(readers, dial()); i%2 == 0 {
			io.WriteString(readers[i], "GET /nowhere HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer wrong\r\n\r\n")
		}
	}
	submit(dial())
	submit(early)
	if c.mu.Lock(); c.readers.order.Len() > most {
		t.Errorf("readers hold %d connections", c.readers.order.Len())
	}
	c.mu.Unlock()
	if _, err := readers[1].Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("an idle reader kept its connection: %v", err)
	}
}

type look int

func (look) Measure(metrics.Sheet) {}

func TestWatchersShareTheMachinesTime(t *testing.T) {
	for _, path := range []string{"/status", "/metrics", "/healthz"} {
		machine := &counter{due: core.Never}
		d := newDriver(machine, core.Env{Clock: systemClock{}}, newTimer(), nil, make(chan transport.Delivery))
		calls := 0
		go func() {
			for {
				select {
				case call := <-d.calls:
					calls++
					call()
				case <-t.Context().Done():
					return
				}
			}
		}()
		n := &node{config: new(config.Node), driver: d}
		mux := n.newMux(nil, func() metrics.Source { return look(calls) })
		get := func() string {
			w := httptest.NewRecorder()
			if mux.ServeHTTP(w, httptest.NewRequest("GET", path, nil)); w.Code != http.StatusOK {
				t.Errorf("%s: %d", path, w.Code)
			}
			return w.Body.String()
		}

		began := time.Now()
		var watchers sync.WaitGroup
		for range 500 {
			watchers.Go(func() { get(); get() })
		}
		watchers.Wait()
		if most := 1 + int(time.Since(began)/sharedEvery); calls > most {
			t.Errorf("%s: the machine was called %d times, and %d are allowed", path, calls, most)
		}
		if next := fmt.Sprintln(calls + 1); path == "/status" && get() != next {
			t.Error("an answer was older than its request")
		}
	}
}
