package guard

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// keepIdle is how long a connection to a server waits for another question.
const keepIdle = 2 * time.Second

// A stream is a TCP connection to a server. It carries one question at a time.
type stream struct {
	net.Conn
	done   func()
	expiry *time.Timer // while it is idle
}

type streamEnds struct{ source, server netip.Addr }

// idleStreams are those that wait for a question. The zero value is empty.
type idleStreams struct {
	mu     sync.Mutex
	byEnds map[streamEnds][]*stream // the one that was used last comes last
}

func (i *idleStreams) put(ends streamEnds, s *stream) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.byEnds == nil {
		i.byEnds = map[streamEnds][]*stream{}
	}
	i.byEnds[ends] = append(i.byEnds[ends], s)
	s.expiry = time.AfterFunc(keepIdle, func() {
		i.mu.Lock()
		defer i.mu.Unlock()
		if i.remove(ends, s) {
			s.done()
		}
	})
}

// take returns nil if there is none.
func (i *idleStreams) take(ends streamEnds) *stream {
	i.mu.Lock()
	defer i.mu.Unlock()
	list := i.byEnds[ends]
	if len(list) == 0 {
		return nil
	}
	s := list[len(list)-1]
	s.expiry.Stop()
	i.remove(ends, s)
	return s
}

// remove reports whether the stream was idle. The caller holds i.mu.
func (i *idleStreams) remove(ends streamEnds, s *stream) bool {
	list := i.byEnds[ends]
	at := slices.Index(list, s)
	switch {
	case at < 0:
		return false
	case len(list) == 1:
		delete(i.byEnds, ends)
	default:
		i.byEnds[ends] = slices.Delete(list, at, at+1)
	}
	return true
}
