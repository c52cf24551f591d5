package transport

import (
	"bytes"
	"net"
	"testing"

	"halden.example/halden/internal/testnet"
	"halden.example/halden/internal/wire"
)

func FuzzStream(f *testing.F) {
	f.Add(append(frame(wire.Encode(stream(1))), keepFrames[true]...))
	f.Add(frame(make([]byte, 70<<10)))
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		var again []byte
		for r, header := bytes.NewReader(data), new([headerSize]byte); ; {
			message, err := readFrame(r, header)
			if err != nil {
				break
			}
			if len(message) > wire.MaxSize {
				t.Fatalf("read %d bytes", len(message))
			}
			again = append(again, frame(message)...)
		}
		if !bytes.HasPrefix(data, again) {
			t.Fatal("the frames that were read are not those that were sent")
		}
	})
}

// FuzzPacket throws packets at a live node, which must deliver none of them.
func FuzzPacket(f *testing.F) {
	f.Add(append([]byte{probeByte}, make([]byte, len(nonce{}))...))
	f.Add(append([]byte{echoByte}, make([]byte, len(nonce{}))...))
	f.Add(append([]byte{0x40}, make([]byte, 60)...))
	f.Add(append([]byte{0xc0, 0, 0, 0, 1, 8, 1, 2, 3, 4, 5, 6, 7, 8, 0, 0, 0x44, 0xb0}, make([]byte, 1200)...))
	f.Add(append([]byte{expressByte}, make([]byte, 60)...))
	f.Add(append([]byte{unknownByte}, make([]byte, len(sessionID{}))...))
	n := witness(f, 0)
	c := testnet.Must(net.Dial("udp", n.Address()))
	f.Cleanup(func() { c.Close() })
	f.Fuzz(func(t *testing.T, packet []byte) {
		c.Write(packet)
		if len(n.Inbox()) > 0 || n.Stats().Connections > 0 {
			t.Fatal("a packet without a key got through")
		}
	})
}
