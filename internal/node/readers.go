package node

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/time/rate"
)

// A readerLimiter keeps a replica's readers out of the way of its ticks and its submitters,
// though all come to one address.
//
// Every request without a valid token waits for a turn, whatever its URL, so only so many
// goroutines ever compete with the machine's. And a connection is always accepted: when
// there are too many, the reader that has been idle the longest is closed. One that
// has shown a token is no reader's, and is closed only to make room for that token's others.
type readerLimiter struct {
	isSubmitter func(*http.Request) bool
	turns       *rate.Limiter
	most        int // connections of readers

	mu      sync.Mutex
	readers *connections
	tokens  map[string]*connections // by the token's secret, while it has any
	holders map[net.Conn]string     // the secret that each of those connections last showed
}

// tokenConnections is the most connections that one token keeps open at a replica.
const tokenConnections = 2048

// readerRequests is the requests a second that a replica takes from readers. At about
// 100 µs each, that is the two cores of [readapi.ReplicaLimits].
const readerRequests = 20_000

func newReaderLimiter(most, requestsPerSecond int, isSubmitter func(*http.Request) bool) *readerLimiter {
	return &readerLimiter{
		isSubmitter: isSubmitter, most: most,
		readers: newConnections(), tokens: map[string]*connections{}, holders: map[net.Conn]string{},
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
			_, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
			c.charge(r.Context().Value(connKey{}).(net.Conn), secret)
		} else if c.turns.Wait(r.Context()) != nil {
			panic(http.ErrAbortHandler) // the reader has gone, or the node is stopping
		}
		next.ServeHTTP(w, r)
	})
}

func (c *readerLimiter) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state {
	case http.StateNew:
		c.readers.add(conn, c.most)
	case http.StateClosed, http.StateHijacked:
		c.remove(conn)
	default:
		c.readers.touch(conn)
	}
}

// charge makes conn the newest of a token's connections, unless it has been closed.
func (c *readerLimiter) charge(conn net.Conn, secret string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.remove(conn) {
		return
	}
	if c.tokens[secret] == nil {
		c.tokens[secret] = newConnections()
	}
	c.holders[conn] = secret
	delete(c.holders, c.tokens[secret].add(conn, min(c.most, tokenConnections)))
}

// remove reports whether conn was anyone's.
func (c *readerLimiter) remove(conn net.Conn) bool {
	secret, held := c.holders[conn]
	if !held {
		return c.readers.remove(conn)
	}
	delete(c.holders, conn)
	if c.tokens[secret].remove(conn); c.tokens[secret].order.Len() == 0 {
		delete(c.tokens, secret)
	}
	return true
}
