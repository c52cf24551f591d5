//go:build amd64 || arm64

package transport

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

var bulkSymbol = &wire.Symbol{Segment: cosign.Digest{Size: bulkSegment}}

func TestWhenTheReaderPauses(t *testing.T) {
	small := &wire.Symbol{Segment: cosign.Digest{Size: bulkSegment - 1}}
	m, start := newModerator(false), time.Now()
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
		{"a symbol during its round", roundTime - 1, bulkSymbol, 1, 0},
		{"one after it", roundTime, bulkSymbol, 1, longestPause},
		{"the next proposal", time.Second, new(wire.Proposal), 1, 0},
		{"its certificate", time.Second, new(wire.Published), 1, 0},
		{"a symbol after that", time.Second, bulkSymbol, 1, longestPause},
	} {
		m.packets = step.packets
		m.note(step.message, start.Add(step.at))
		if got := m.pause(); got != step.want {
			t.Errorf("%s: a pause of %v, want %v", step.what, got, step.want)
		}
	}
}

func TestAReplicaPausesAfterEveryRead(t *testing.T) {
	m := newModerator(true)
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
		time.AfterFunc(wait, func() { s.write([]byte{1}, 1, self) })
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
