package dnsserver

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"
)

const (
	// maxAskers is the most connections that bring queries. BIND opens one for each question.
	maxAskers   = 256
	idleTimeout = 8 * time.Second
	// replyTimeout is how long a peer whose buffers are full can hold up whoever answers it, and with that other queries.
	replyTimeout = 2 * time.Second
	acceptPause  = 10 * time.Millisecond
)

// serveTCP returns when the listener is closed, and its connections have ended.
func serveTCP(ctx context.Context, listener net.Listener, handlers Handlers) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	listener = netutil.LimitListener(listener, maxAskers)
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil { // such as a lack of file descriptors
			time.Sleep(acceptPause)
			continue
		}
		connections.Go(func() {
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			defer stop()
			(&tcpPeer{Conn: conn}).serve(handlers)
		})
	}
}

// A tcpPeer is a connection. Its replies go out as they become ready, in any order (RFC 7766, section 6.2.1.1).
type tcpPeer struct {
	net.Conn
	writing  sync.Mutex
	deferred sync.WaitGroup // the queries that still need a reply
}

func (p *tcpPeer) serve(handlers Handlers) {
	defer p.Close()
	defer p.deferred.Wait()
	in := bufio.NewReaderSize(p, dns.MinMsgSize)
	var query Query
	var length [2]byte
	var request []byte
	for {
		p.SetReadDeadline(time.Now().Add(idleTimeout))
		if _, err := io.ReadFull(in, length[:]); err != nil {
			return
		}
		size := int(be.Uint16(length[:]))
		if size > dns.DefaultMsgSize {
			return
		}
		request = slices.Grow(request[:0], size)[:size]
		if _, err := io.ReadFull(in, request); err != nil {
			return
		}
		handlers.serve(&query, request, p, true)
	}
}

func framed(message []byte) []byte {
	frame := be.AppendUint16(make([]byte, 0, 2+len(message)), uint16(len(message)))
	return append(frame, message...)
}

func (p *tcpPeer) write(message []byte) error {
	if len(message) > dns.MaxMsgSize {
		return dns.ErrBuf
	}
	p.writing.Lock()
	defer p.writing.Unlock()
	_, err := deadlineConn{p.Conn}.Write(framed(message))
	return err
}

func (p *tcpPeer) send(reply []byte) {
	p.writing.Lock()
	defer p.writing.Unlock()
	p.SetWriteDeadline(time.Now().Add(replyTimeout))
	if _, err := p.Write(framed(reply)); err != nil {
		p.Close()
	}
}

func (p *tcpPeer) await() asker {
	p.deferred.Add(1)
	return awaited{p}
}

// An awaited is a connection that stays open for one reply.
type awaited struct{ *tcpPeer }

func (a awaited) send(reply []byte) {
	defer a.deferred.Done()
	a.tcpPeer.send(reply)
}
