package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"net"
	"net/netip"
	"time"

	"halden.example/halden/internal/wire"
)

// Express packets carry the Datagram lane, proposals and chunks. They are sealed with
// keys from a QUIC connection's handshake, but do not pass through QUIC:
//
//	kind, session (8), counter (8), AES-GCM of a fragment (fragment.go)
//
// So they cost no acknowledgements, timers or goroutines, and an outage leaves no
// back-off behind. Nothing retransmits them: machines ask again anyway.
//
// A node that does not know the session, because it has restarted, answers with
// another kind and the session. That proves nothing, so it only prompts a dial.
const (
	expressByte = 0x05
	unknownByte = 0x06

	unknownSize = 1 + len(sessionID{})
	expressHead = unknownSize + 8
	tagSize     = 16
)

type sessionID [8]byte

// A session is a connection's state for express packets.
type session struct {
	in, out      sessionID
	opens, seals cipher.AEAD
	remote       netip.AddrPort
	called       bool // the far end dialled
	// confirmed means that the far end is known to have the keys. Until then,
	// messages take the Stream lane.
	confirmed bool

	counter uint64 // of the last packet sent
	seen    window
	partial assembler
}

func (c *conn) openSession(called bool) {
	const half = len(sessionID{}) + 16
	state := c.ConnectionState().TLS
	// This fails only before TLS 1.3.
	secret, _ := state.ExportKeyingMaterial("EXPORTER-halden-express", nil, 2*half)
	mine, theirs := secret[:half], secret[half:]
	if called {
		mine, theirs = theirs, mine
	}
	split := func(secret []byte) (sessionID, cipher.AEAD) {
		block, _ := aes.NewCipher(secret[len(sessionID{}):])
		aead, _ := cipher.NewGCM(block)
		return sessionID(secret), aead
	}
	c.out, c.seals = split(mine)
	c.in, c.opens = split(theirs)
	c.called, c.remote = called, unmap(c.RemoteAddr().(*net.UDPAddr).AddrPort())
}

// nonceOf returns the nonce of a packet: its counter, after half of its session.
func nonceOf(packet []byte) []byte { return packet[expressHead-12 : expressHead] }

// express sends the fragments of one message, using buffer for each packet.
func (c *conn) express(fragments [][]byte, buffer []byte, now time.Time) {
	for _, fragment := range fragments {
		c.counter++
		packet := append(append(buffer[:0], expressByte), c.out[:]...)
		packet = binary.BigEndian.AppendUint64(packet, c.counter)
		c.peer.t.socket.write(c.seals.Seal(packet, nonceOf(packet), fragment, nil), c.remote)
	}
	c.used, c.spoke = now, now
}

// receiveExpress runs on the socket's reader, so it must not wait or keep packet.
func (t *Transport) receiveExpress(packet []byte, from netip.AddrPort) {
	if len(packet) < expressHead+tagSize {
		return
	}
	id := sessionID(packet[1:])
	disown := func() { t.socket.reply(append([]byte{unknownByte}, id[:]...), from) }
	c := t.session(id)
	if c == nil || id != c.in {
		disown()
		return
	}
	fragment, err := c.opens.Open(nil, nonceOf(packet), packet[expressHead:], nil)
	if err != nil {
		return
	}
	p, counter, now := c.peer, binary.BigEndian.Uint64(packet[unknownSize:]), time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.closing || !c.seen.admit(counter) {
		return
	}
	if c.called && unmap(from) != c.remote {
		// Its router has given it a new address, which only a handshake can verify.
		disown()
	}
	data, err := c.partial.add(counter, fragment, now)
	if err != nil {
		p.shutOut(err, now)
	} else if data != nil && p.limiter(wire.Datagram).AllowN(now, cost(data)) {
		if m := c.take(data, now); m != nil {
			p.hand(m)
		}
	}
}

// receiveUnknown hears that the far end may have forgotten a session.
func (t *Transport) receiveUnknown(packet []byte) {
	if len(packet) != unknownSize {
		return
	}
	id := sessionID(packet[1:])
	if c := t.session(id); c != nil && id == c.out {
		c.peer.use(func(p *peer) {
			if p.current() == c && c.confirmed {
				c.confirmed = false
				p.dial(time.Now())
			}
		})
	}
}

// session returns the connection that uses id, in either direction, or nil.
func (t *Transport) session(id sessionID) *conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sessions[id]
}

// A window remembers which of the latest counters have been seen.
type window struct {
	highest uint64
	bits    [16]uint64 // a ring, of which the word that holds highest is the newest
}

// admit reports whether counter is new, and not too old to tell.
func (w *window) admit(counter uint64) bool {
	const words = uint64(len(window{}.bits))
	word, newest := counter/64, w.highest/64
	if word+words <= newest {
		return false
	}
	for i := newest + 1; i <= min(word, newest+words); i++ {
		w.bits[i%words] = 0
	}
	w.highest = max(w.highest, counter)
	bits, bit := &w.bits[word%words], uint64(1)<<(counter%64)
	fresh := *bits&bit == 0
	*bits |= bit
	return fresh
}
