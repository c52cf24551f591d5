package transport

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"halden.example/halden/internal/testnet"
	"halden.example/halden/internal/wire"
)

func TestSampleNeedsNoConnection(t *testing.T) {
	t.Parallel()
	asker, asked := witness(t, 0), witness(t, 1)
	asker.Locate(asked.self, asked.Address())
	for i, size := range []int{600, 5000, 100_000} {
		question, answer := &wire.AskPending{Nonce: uint64(i)}, &wire.Pending{Signed: []wire.Proposal{{
			Statement: bytes.Repeat([]byte{1}, size/2), Changes: bytes.Repeat([]byte{2}, size/2),
		}}}
		asker.Send(question, asked.self)
		asked.await(t, asker, question)
		asked.Send(answer, asker.self)
		asker.await(t, asked, answer)
		if dialled, want := asker.Stats().Dials+asked.Stats().Dials > 0, size == 100_000; dialled != want {
			t.Errorf("an answer of %d bytes: dialled is %v", size, dialled)
		}
	}
}

func TestBadLetters(t *testing.T) {
	t.Parallel()
	n, honest := witness(t, 0), network.TransportKeys[1]
	victim := testnet.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer victim.Close()
	receive := func(packet []byte) bool {
		n.receiveLetter(packet, netip.MustParseAddrPort(victim.LocalAddr().String()))
		select {
		case <-n.Inbox():
			return true
		default:
			return false
		}
	}
	question := letter{kind: questionByte, serial: 7, parts: 1, from: "w1", body: wire.Encode(&wire.AskPending{})}
	unasked := letter{kind: answerByte, serial: 7, parts: 1, from: "w1", body: wire.Encode(&wire.Pending{})}
	smuggled := letter{kind: questionByte, serial: 7, parts: 1, from: "w3", body: wire.Encode(datagram(1))}
	for name, packet := range map[string][]byte{
		"by another's key":   question.seal(network.TransportKeys[2], "w0"),
		"for another":        question.seal(honest, "w2"),
		"not asked for":      unasked.seal(honest, "w0"),
		"of some other kind": smuggled.seal(network.TransportKeys[3], "w0"),
	} {
		if receive(packet) {
			t.Errorf("a letter %s was delivered", name)
		}
	}
	if genuine := question.seal(honest, "w0"); !receive(genuine) || receive(genuine) {
		t.Error("a genuine letter must be delivered, and only once")
	}

	// That letter came from an address which will not echo.
	n.Send(&wire.Pending{Certificate: make([]byte, 10_000)}, "w1")
	victim.SetReadDeadline(time.Now().Add(patience))
	if size, _, err := victim.ReadFrom(make([]byte, packetSize)); err != nil || size != probeSize || n.Stats().BytesSent != uint64(probeSize) {
		t.Errorf("got %d bytes, %v, of %d sent", size, err, n.Stats().BytesSent)
	}
}

func FuzzLetter(f *testing.F) {
	key := network.TransportKeys[1]
	f.Add((&letter{kind: questionByte, parts: 1, from: "w1", body: wire.Encode(&wire.AskPending{})}).seal(key, "w0"))
	f.Add((&letter{kind: answerByte, part: 1, parts: 2, from: "w1", body: []byte{1}}).seal(key, "w0"))
	p := newPeer(&Transport{self: "w0"}, "w1")
	f.Fuzz(func(t *testing.T, packet []byte) {
		if l, ok := parseLetter(packet); ok {
			// As if a dishonest witness had signed it.
			p.asked, p.answerSerial = time.Now(), min(p.answerSerial, l.serial)
			p.collate(&l, netip.AddrPort{}, time.Now())
		}
	})
}
