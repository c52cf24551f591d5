// Package shortcut answers the commonest requests on a connection before net/http reads them. For a
// proved lookup, net/http costs more than the proof. See journal/an-archive-is-a-client.md.
//
// It is no HTTP server, and refuses nothing. It takes a request only if that is plain (request.go), has
// come alone and whole, and has an answer with status 200. All other bytes reach net/http as they came.
package shortcut

import (
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// maxPending is the size of net/http's own buffer.
	maxPending = 4 << 10
	// longestWrite is how long a reader may keep an answer waiting.
	longestWrite = 10 * time.Second
)

// An Answer returns what the server's handler would give for a path with status 200, or else a nil body.
// Each line of the header ends in CRLF. Date and Content-Length are left out. It appends the body to spare, and keeps neither.
type Answer func(path string, spare []byte) (header string, body []byte)

// Serve is [http.Server.Serve] with a shortcut. The server must have an IdleTimeout and a WriteTimeout. Its
// ConnState is told each second that a connection is idle anew, for as long as the shortcut answers there.
func Serve(s *http.Server, l net.Listener, answer Answer) error {
	own := &listener{Listener: l, answer: answer, idleTimeout: s.IdleTimeout, note: s.ConnState}
	if own.note == nil {
		own.note = func(net.Conn, http.ConnState) {}
	}
	s.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			c.(*conn).answered()
		}
		own.note(c, state)
	}
	return s.Serve(own)
}

type listener struct {
	net.Listener
	answer      Answer
	idleTimeout time.Duration
	note        func(net.Conn, http.ConnState)
}

func (l *listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &conn{Conn: c, listener: l}, nil
}

// A turn says who gets the next bytes of a connection.
type turn int

const (
	theirs        turn = iota // net/http has begun a request, or waits for its first
	ours                      // net/http has answered all that it has read, so the next byte begins a request
	theirsForGood             // net/http has read a request that is not plain, and only it knows where that ends
)

// A conn needs no lock: net/http has one Read going at a time, and none while it reports a state.
type conn struct {
	net.Conn
	listener *listener

	turn    turn
	pending []byte // what net/http has read and not answered, from the start of a request; empty unless the turn is theirs

	second int64  // in which the deadlines were last set, and date made; 0 once net/http has set its own
	date   string // for the header
}

// Read answers requests until it has bytes for net/http.
func (c *conn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if err != nil || !c.take(p[:n]) {
			c.pass(p[:n])
			return n, err
		}
	}
}

type buffers struct{ body, whole []byte }

var spares = sync.Pool{New: func() any { return new(buffers) }}

// take reports whether data is a request that it has dealt with.
func (c *conn) take(data []byte) bool {
	path, rest, ok := cutRequest(data)
	if c.turn != ours || !ok || len(rest) > 0 {
		return false
	}
	b := spares.Get().(*buffers)
	defer spares.Put(b)
	header, body := c.listener.answer(string(path), b.body[:0])
	if body == nil {
		return false
	}
	c.renew()
	out := append(append(b.whole[:0], "HTTP/1.1 200 OK\r\n"...), header...)
	out = append(append(out, "Date: "...), c.date...)
	out = strconv.AppendInt(append(out, "\r\nContent-Length: "...), int64(len(body)), 10)
	b.body, b.whole = body, append(append(out, "\r\n\r\n"...), body...)
	if _, err := c.Write(b.whole); err != nil {
		c.Close() // nothing may follow half an answer
	}
	return true
}

// renew does once a second what net/http does for each request.
func (c *conn) renew() {
	if now := time.Now(); now.Unix() != c.second {
		c.second, c.date = now.Unix(), now.UTC().Format(http.TimeFormat)
		c.SetReadDeadline(now.Add(c.listener.idleTimeout))
		c.SetWriteDeadline(now.Add(longestWrite))
		c.listener.note(c, http.StateIdle)
	}
}

// pass notes that net/http gets data.
func (c *conn) pass(data []byte) {
	if c.turn == theirsForGood || len(c.pending)+len(data) > maxPending {
		c.turn, c.pending = theirsForGood, nil
		return
	}
	c.turn, c.pending, c.second = theirs, append(c.pending, data...), 0
}

// answered notes that net/http is done with a request.
func (c *conn) answered() {
	_, rest, ok := cutRequest(c.pending)
	if c.pending = append(c.pending[:0], rest...); !ok {
		c.turn = theirsForGood
	} else if len(rest) == 0 {
		c.turn = ours
	}
}

// CloseWrite lets net/http end a connection so that its refusal still arrives.
func (c *conn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
