package transport

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testnet"
)

func testPort(t *testing.T) (*port, route) {
	udp := testnet.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	udp.SetReadBuffer(socketBuffer)
	address := unmap(udp.LocalAddr().(*net.UDPAddr).AddrPort())
	p := testnet.Must(openPort(udp, ofWitness))
	t.Cleanup(func() { p.Close() })
	return p, route{remote: address}
}

func TestOneWriteArrivesAsPackets(t *testing.T) {
	t.Parallel()
	a, from := testPort(t)
	b, to := testPort(t)
	for _, length := range []int{1000, 2500, 40_000, 100_000} {
		run := make([]byte, length)
		for i := range run {
			run[i] = byte(i % 251)
		}
		a.write(run, 1000, to)
		for want := range slices.Chunk(run, 1000) {
			if got, sender, err := b.read(); err != nil || sender != from || !bytes.Equal(got, want) {
				t.Fatalf("of %d bytes, got %d from %v: %v", length, len(got), sender, err)
			}
		}
	}
}

func TestReaderWakesForEachPacketAndAtTheEnd(t *testing.T) {
	t.Parallel()
	a, _ := testPort(t)
	b, to := testPort(t)
	for i, delay := range []time.Duration{0, 1, 1, 20, 20, 1} {
		time.AfterFunc(delay*time.Millisecond, func() { a.write([]byte{byte(i)}, 1, to) })
		if got, _, err := b.read(); err != nil || got[0] != byte(i) {
			t.Fatalf("packet %d: got %v, %v", i, got, err)
		}
	}
	time.AfterFunc(time.Millisecond, func() { b.Close() })
	if _, _, err := b.read(); err == nil {
		t.Error("a closed port gave a packet")
	}
}
