package dnsserver

import (
	"net"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"
)

const (
	udpBatch  = 32      // packets for each system call, on Linux
	udpBuffer = 4 << 20 // holds a fifth of a second of 20,000 questions a second
)

// serveUDP reads a batch of requests, and sends the replies together. It returns when the socket fails.
func serveUDP(socket *net.UDPConn, handlers Handlers) error {
	batches := ipv4.NewPacketConn(socket) // its batches work for IPv6 too
	requests := make([]ipv4.Message, udpBatch)
	from := &batchPeer{udpPeer: udpPeer{socket: socket}, replies: make([]ipv4.Message, udpBatch)}
	for i := range udpBatch {
		requests[i].Buffers = [][]byte{make([]byte, dns.DefaultMsgSize)}
		from.replies[i].Buffers = [][]byte{nil}
	}
	var query Query
	for {
		n, err := batches.ReadBatch(requests, 0)
		if err != nil {
			return err
		}
		for _, request := range requests[:n] {
			from.address = request.Addr
			handlers.serve(&query, request.Buffers[0][:request.N], from, false)
		}
		for unsent := from.replies[:from.filled]; len(unsent) > 0; {
			sent, _ := batches.WriteBatch(unsent, 0)
			unsent = unsent[max(sent, 1):] // a reply that cannot be sent is lost, like any packet
		}
		from.filled = 0
	}
}

// A udpPeer sends each reply at once.
type udpPeer struct {
	socket  *net.UDPConn
	address net.Addr
}

func (p udpPeer) RemoteAddr() net.Addr { return p.address }
func (p udpPeer) Close() error         { return nil }
func (p udpPeer) await() asker         { return p }
func (p udpPeer) send(reply []byte)    { p.write(reply) }

func (p udpPeer) write(message []byte) error {
	_, err := p.socket.WriteTo(message, p.address)
	return err
}

// A batchPeer is the sender of the request that is being handled. It keeps the replies to queries until the batch ends.
type batchPeer struct {
	udpPeer
	replies []ipv4.Message
	filled  int // how many of those wait
}

func (p *batchPeer) send(reply []byte) {
	message := &p.replies[p.filled]
	message.Addr = p.address
	message.Buffers[0] = append(message.Buffers[0][:0], reply...)
	p.filled++
}
