package node

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"golang.org/x/time/rate"
)

// A readerLimiter keeps a replica's readers out of the way of its ticks and its submitters,
// though all come to one address.
//
// Every request without a valid token waits for a turn, whatever its URL, so only so many
// goroutines ever compete with the machine's. And a connection is always accepted: when
// there are too many, the reader that has been idle the longest is closed. One that
// has shown a token is no reader's, and is never closed for that.
type readerLimiter struct {
	isSubmitter func(*http.Request) bool
	turns       *rate.Limiter
	most        int // connections of readers

	mu      sync.Mutex
	order   list.List // of readers' connections, the longest still at the front
	readers map[net.Conn]*list.Element
}

// readerRequests is the requests a second that a replica takes from readers. At about
// 100 µs each, that is the two cores of [readapi.ReplicaLimits].
const readerRequests = 20_000

func newReaderLimiter(connections, requestsPerSecond int, isSubmitter func(*http.Request) bool) *readerLimiter {
	return &readerLimiter{
		isSubmitter: isSubmitter, most: connections, readers: map[net.Conn]*list.Element{},
		turns: rate.NewLimiter(rate.Limit(requestsPerSecond), 1+requestsPerSecond/20),
	}
}

type connKey struct{}

// limit puts s, which must have its handler, under these limits.
func (c *readerLimiter) limit(s *http.Server) {
	next := s.Handler
	s.ConnState = c.note
	s.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, conn)
	}
	s.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.isSubmitter(r) {
			c.mu.Lock()
			c.remove(r.Context().Value(connKey{}).(net.Conn))
			c.mu.Unlock()
		} else if c.turns.Wait(r.Context()) != nil {
			panic(http.ErrAbortHandler) // the reader has gone, or the node is stopping
		}
		next.ServeHTTP(w, r)
	})
}

func (c *readerLimiter) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch e := c.readers[conn]; {
	case state == http.StateNew:
		if c.readers[conn] = c.order.PushBack(conn); len(c.readers) > c.most {
			oldest := c.order.Front().Value.(net.Conn)
			c.remove(oldest)
			if secure, ok := oldest.(*tls.Conn); ok {
				oldest = secure.NetConn() // its own Close may wait for the reader
			}
			oldest.Close()
		}
	case state == http.StateClosed || state == http.StateHijacked:
		c.remove(conn)
	case e != nil:
		c.order.MoveToBack(e)
	}
}

func (c *readerLimiter) remove(conn net.Conn) {
	if e := c.readers[conn]; e != nil {
		c.order.Remove(e)
		delete(c.readers, conn)
	}
}
