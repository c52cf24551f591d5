package node

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/net/readapi"
	"halden.example/halden/internal/net/writeapi"
)

// A readerLimiter keeps a replica's readers out of the way of its ticks and its submitters,
// though all come to one address.
//
// Every request without a valid token waits for a turn, whatever its URL, so only so many
// goroutines ever compete with the machine's. And a connection is always accepted: when
// there are too many, the reader that has been idle the longest is closed. One that
// has shown a token is no reader's, and is never closed to make room, since a receipt may be on its way.
type readerLimiter struct {
	isSubmitter func(*http.Request) bool
	turns       *rate.Limiter
	most        int // connections of readers

	mu      sync.Mutex
	readers *connections
	tokens  map[string]int      // how many connections each has, by its secret, while it has any
	holders map[net.Conn]string // the secret that each of those connections last showed
}

// tokenConnections is the most connections that one token has at a replica. It allows for 2,000 changes
// a second that wait for two seconds, each on its own. A request on one more gets 429.
const tokenConnections = 4096

// readerRequests is the requests a second that a replica takes from readers. At about
// 100 µs each, that is the two cores of [readapi.ReplicaLimits].
const readerRequests = 20_000

func newReaderLimiter(most, requestsPerSecond int, isSubmitter func(*http.Request) bool) *readerLimiter {
	// Readers leave room for a token's connections and the node's files. Under a low limit each of the three gets a third.
	most = min(most, max(descriptors()/3, descriptors()-tokenConnections-2048))
	return &readerLimiter{
		isSubmitter: isSubmitter, most: most,
		readers: newConnections(), tokens: map[string]int{}, holders: map[net.Conn]string{},
		turns: rate.NewLimiter(rate.Limit(requestsPerSecond), 1+requestsPerSecond/20),
	}
}

// newGuestLimiter is for a node that has no submitters. It limits only the connections.
func newGuestLimiter(limits readapi.Limits) *readerLimiter {
	return newReaderLimiter(limits.Connections(), math.MaxInt32, func(*http.Request) bool { return false })
}

type connKey struct{}

// limit puts s, which must have its handler, under these limits.
func (c *readerLimiter) limit(s *http.Server) {
	next := s.Handler
	s.ConnState = c.note
	s.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(writeapi.WithConn(ctx, conn), connKey{}, conn)
	}
	s.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.isSubmitter(r) {
			_, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
			most := min(c.most, tokenConnections)
			count := c.charge(r.Context().Value(connKey{}).(net.Conn), secret, most)
			if count > most*3/4 { // so that idle connections never take every place
				w.Header().Set("Connection", "close")
			}
			if count > most {
				w.Header().Set("Retry-After", "1")
				http.Error(w, fmt.Sprintf("this token has %d connections open already: send many changes together, to POST /bundle", most), http.StatusTooManyRequests)
				return
			}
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

// charge returns how many connections a token has with conn. If that is within most, conn becomes
// the token's, unless it has been closed. If not, it counts as a reader's until it is.
func (c *readerLimiter) charge(conn net.Conn, secret string, most int) (count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	open := c.remove(conn)
	count = c.tokens[secret] + 1
	if open && count <= most {
		c.holders[conn], c.tokens[secret] = secret, count
	} else if open {
		c.readers.add(conn, c.most)
	}
	return count
}

// remove reports whether conn was anyone's.
func (c *readerLimiter) remove(conn net.Conn) bool {
	secret, held := c.holders[conn]
	if !held {
		return c.readers.remove(conn)
	}
	delete(c.holders, conn)
	if c.tokens[secret]--; c.tokens[secret] == 0 {
		delete(c.tokens, secret)
	}
	return true
}
