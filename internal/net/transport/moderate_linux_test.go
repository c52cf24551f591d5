//go:build amd64 || arm64

package transport

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

var bulkSymbol = &wire.Symbol{Segment: cosign.Digest{Size: bulkSegment}}

func TestWhenTheReaderPauses(t *testing.T) {
	small := &wire.Symbol{Segment: cosign.Digest{Size: bulkSegment - 1}}
	m, start := &moderator{longest: longestPause, length: longestPause}, time.Now()
	for _, step := range []struct {
		what    string
		at      time.Duration
		message wire.Message
		packets int
		want    time.Duration
	}{
		{"a symbol of a small segment", 0, small, 1, 0},
		{"one of a large segment", 0, bulkSymbol, 1, longestPause},
		{"a pause that gathered nothing", 0, nil, 0, 0},
		{"a thick flow", 0, bulkSymbol, enoughPackets + 1, longestPause / 2},
		{"still thick", 0, bulkSymbol, enoughPackets + 1, longestPause / 4},
		{"thinner", 0, bulkSymbol, enoughPackets, longestPause / 2},
		{"a proposal", 0, new(wire.Proposal), 1, 0},
		{"a symbol during its round", 0, bulkSymbol, 1, longestPause},
		{"a request for symbols", 0, new(wire.Repair), 0, 0},
		{"an answer", repairTime - 1, bulkSymbol, 1, 0},
		{"a symbol long after that", time.Hour, bulkSymbol, 1, longestPause},
	} {
		m.packets = step.packets
		m.noteSent(step.message)
		m.note(step.message, start.Add(step.at))
		if got := m.pause(); got != step.want {
			t.Errorf("%s: a pause of %v, want %v", step.what, got, step.want)
		}
	}
}

func TestNoPauseBeginsOnADraft(t *testing.T) {
	m := &moderator{longest: longestPause, length: longestPause}
	m.note(bulkSymbol, time.Now())
	m.note(new(wire.Lodge), time.Now())
	if got := m.pause(); got != 0 {
		t.Errorf("the draft's last symbols would wait for %v", got)
	}
}

func TestAReplicaPausesAfterEveryRead(t *testing.T) {
	m := &moderator{longest: replicaPause, length: replicaPause, always: true}
	for _, step := range []struct {
		packets int
		want    time.Duration
	}{{1, replicaPause}, {1, replicaPause}, {0, 0}, {enoughPackets + 1, replicaPause / 2}, {1, replicaPause}} {
		m.packets = step.packets
		if got := m.pause(); got != step.want {
			t.Errorf("after %d packets, a pause of %v, want %v", step.packets, got, step.want)
		}
	}
}

// A packet that comes during a pause is read after it, and then packets wake the reader again.
func TestAPauseEnds(t *testing.T) {
	s, err := listenUDP("127.0.0.1:0", false, new(counts))
	if err != nil {
		t.Fatal(err)
	}
	defer s.port.Close()
	self := route{remote: unmap(s.address.AddrPort())}
	readAfter := func(wait time.Duration) {
		time.AfterFunc(wait, func() { s.write(make([]byte, longPacket), longPacket, self) })
		if _, _, err := s.port.read(); err != nil {
			t.Fatal(err)
		}
	}
	s.port.note(bulkSymbol, time.Now())
	s.port.receive(0) // it finds the socket empty, and begins the pause
	if !s.port.epoll.paused {
		t.Fatal("the reader did not pause")
	}
	readAfter(longestPause / 4)
	s.port.receive(0)
	readAfter(2 * longestPause)
}

// The pause never ends by itself, so only a short packet can wake the reader. It then reads the long ones first.
func TestAShortPacketEndsAPause(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		s := testnet.Must(listenUDP(address, false, new(counts)))
		defer s.port.Close()
		if _, err := listenUDP(s.address.String(), false, new(counts)); err == nil {
			t.Error("a second node can listen on the same port")
		}
		self := route{remote: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(s.address.Port))}
		s.port.moderator.always, s.port.moderator.packets = true, 1
		s.port.moderator.longest, s.port.moderator.length = time.Hour, time.Hour
		s.port.receive(0)
		s.write(make([]byte, longPacket), longPacket, self)
		if events, _ := unix.EpollWait(s.port.epoll.fd, make([]unix.EpollEvent, 1), 20); events > 0 {
			t.Error("a long packet would wake the reader")
		}
		s.write(make([]byte, longPacket-1), longPacket-1, self)
		eventually(t, "a short one would", func() bool {
			events, _ := unix.EpollWait(s.port.epoll.fd, make([]unix.EpollEvent, 1), 0)
			return events > 0
		})
		sizes := make(chan int, 2)
		go s.serve(func(_ *socket, packet []byte, _ route) { sizes <- len(packet) })
		if first, second := <-sizes, <-sizes; first != longPacket || second != longPacket-1 {
			t.Errorf("it read packets of %d and %d bytes", first, second)
		}
	}
}

func TestAFloodOfLongPacketsKeepsNoShortOneWaiting(t *testing.T) {
	s := testnet.Must(listenUDP("127.0.0.1:0", false, new(counts)))
	defer s.port.Close()
	self := route{remote: unmap(s.address.AddrPort())}
	s.write(make([]byte, readBatch*longPacket), longPacket, self)
	s.write([]byte{1}, 1, self)
	for began := time.Now(); time.Since(began) < waitLimit; {
		s.write(make([]byte, longPacket), longPacket, self)
		if packet, _, _ := s.port.read(); len(packet) == 1 {
			return
		}
	}
	t.Error("the short packet was never read")
}
