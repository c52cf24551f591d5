package node

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testnet"
)

// Any token, also one that may edit a single name, could take all of a replica's files and memory.
// Readers may have 8 connections here, and one token opens a hundred times that.
func TestBugOneTokenHoldsAnyNumberOfConnections(t *testing.T) {
	const most, opened = 8, 800
	for _, token := range []string{"wrong", "right"} {
		t.Run(token, func(t *testing.T) {
			c := newReaderLimiter(most, 100_000, func(r *http.Request) bool { return r.Header.Get("Authorization") == "Bearer right" })
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
			c.limit(server.Config)
			var open atomic.Int64
			note := server.Config.ConnState
			server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
				switch note(conn, state); state {
				case http.StateNew:
					open.Add(1)
				case http.StateClosed:
					open.Add(-1)
				}
			}
			server.Start()
			t.Cleanup(server.Close)
			for range opened {
				conn := testnet.Must(net.Dial("tcp", server.Listener.Addr().String()))
				conn.SetDeadline(time.Now().Add(10 * time.Second))
				t.Cleanup(func() { conn.Close() })
				io.WriteString(conn, "POST /changes HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer "+token+"\r\n\r\n")
				http.ReadResponse(bufio.NewReader(conn), nil)
			}
			if time.Sleep(500 * time.Millisecond); open.Load() >= opened {
				t.Errorf("all %d connections are still open", open.Load())
			}
		})
	}
}
