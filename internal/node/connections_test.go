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

// A token may have 8 connections here, and all of them wait for their receipts.
func TestNoRequestOfATokenIsCutOffToMakeRoom(t *testing.T) {
	const most = 8
	c := newReaderLimiter(most, 100_000, func(*http.Request) bool { return true })
	taken, published := make(chan bool, 3*most), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		taken <- true
		select {
		case <-published:
		case <-t.Context().Done():
		}
	}))
	c.limit(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	post := func(token string) net.Conn {
		conn := testnet.Must(net.Dial("tcp", server.Listener.Addr().String()))
		conn.SetDeadline(time.Now().Add(20 * time.Second))
		t.Cleanup(func() { conn.Close() })
		io.WriteString(conn, "POST /changes HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer "+token+"\r\nContent-Length: 2\r\n\r\nhi")
		return conn
	}
	expect := func(conn net.Conn, status int) *http.Response {
		t.Helper()
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || response.StatusCode != status {
			t.Fatalf("got %v, %v; want %d", response, err, status)
		}
		return response
	}

	var waiting []net.Conn
	for range most {
		waiting = append(waiting, post("busy"))
		<-taken
	}
	if response := expect(post("busy"), http.StatusTooManyRequests); response.Header.Get("Retry-After") == "" || !response.Close || len(taken) > 0 {
		t.Errorf("one too many was taken, kept open, or not told when to come back: %v", response)
	}
	other := post("other")
	<-taken
	close(published)
	expect(other, http.StatusOK)
	kept := 0
	for _, conn := range waiting {
		if !expect(conn, http.StatusOK).Close {
			kept++
		}
	}
	if kept != most*3/4 {
		t.Errorf("%d of %d connections may stay open and idle", kept, most)
	}
}
