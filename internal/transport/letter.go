package transport

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"time"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// A letter is a signed packet that needs no connection. Every witness that starts
// asks 32 random peers one question ([wire.AskPending]), and when all start at
// once, a handshake for each is more than the network can bear. So between
// witnesses that have no connection, that question and its answer go as letters:
//
//	kind, serial (8), part, parts, name length, sender's name, body length (2), body, padding, signature (64)
//
// The signature also covers the receiver's name. The serial counts up from the
// nanosecond at which the sender started, which stops replays for as long as the
// receiver remembers the sender. A question is padded to a full packet, and an
// answer of more than one is sent only after the address has echoed a probe, so a
// forged address amplifies nothing.
type letter struct {
	kind        byte
	serial      uint64
	part, parts int
	from        core.Peer
	body        []byte

	signed, signature []byte // of one that was received
}

const (
	questionByte = 0x03
	answerByte   = 0x04

	letterHead = 1 + 8 + 1 + 1 + 1
	maxParts   = 16

	// After so long without an answer, questions go by QUIC after all. That gets
	// past a flood of forged letters, and a clock that has been set back.
	letterPatience = 10 * time.Second
)

// letterRoom returns the bytes of body that fit in one packet.
func letterRoom(from core.Peer) int {
	return packetSize - letterHead - len(from) - 2 - ed25519.SignatureSize
}

func letterText(to core.Peer, packet []byte) []byte {
	return slices.Concat([]byte("halden-letter/v1\n"+to+"\n"), packet)
}

func (l *letter) seal(key ed25519.PrivateKey, to core.Peer) []byte {
	packet := binary.BigEndian.AppendUint64(append(make([]byte, 0, packetSize), l.kind), l.serial)
	packet = append(append(packet, byte(l.part), byte(l.parts), byte(len(l.from))), l.from...)
	packet = append(binary.BigEndian.AppendUint16(packet, uint16(len(l.body))), l.body...)
	if l.kind == questionByte {
		packet = packet[:packetSize-ed25519.SignatureSize]
	}
	return append(packet, ed25519.Sign(key, letterText(to, packet))...)
}

// parseLetter checks a letter's form, but not its signature.
func parseLetter(packet []byte) (l letter, ok bool) {
	end := len(packet) - ed25519.SignatureSize
	if end < letterHead {
		return l, false
	}
	l = letter{
		kind: packet[0], serial: binary.BigEndian.Uint64(packet[1:]), part: int(packet[9]), parts: int(packet[10]),
		signed: packet[:end], signature: packet[end:],
	}
	rest, n := packet[letterHead:end], int(packet[11])
	if len(rest) < n+2 {
		return l, false
	}
	size := int(binary.BigEndian.Uint16(rest[n:]))
	if len(rest) < n+2+size {
		return l, false
	}
	l.from, l.body = core.Peer(rest[:n]), rest[n+2:][:size]
	if l.kind == questionByte {
		return l, l.part == 0 && l.parts == 1 && len(packet) == packetSize
	}
	return l, l.kind == answerByte && l.part < l.parts && l.parts <= maxParts && size > 0
}

// A correspondence is the part of a [peer] that deals in letters.
type correspondence struct {
	// As the asker.
	askingSince, asked time.Time
	answerSerial       uint64
	answer             [][]byte // its parts so far

	// As the one who is asked.
	questionSerial uint64
	replyTo        netip.AddrPort // of a question that has not been answered yet
	held           []byte         // an answer that waits for its address to echo
}

// post sends m as a letter if that is the way for it, and reports whether it did.
func (p *peer) post(m wire.Message, data []byte, now time.Time) bool {
	if p.name.IsReplica() || p.t.self.IsReplica() {
		return false
	}
	switch m.(type) {
	case *wire.AskPending:
		if p.askingSince.IsZero() || now.Sub(p.asked) > time.Minute {
			p.askingSince = now
		}
		p.asked = now
		if p.current() != nil || !p.addr.IsValid() || now.Sub(p.askingSince) > letterPatience {
			return false
		}
		p.mail(questionByte, data, p.addr)
	case *wire.Pending:
		// Whatever connection there is may be from before the asker's restart.
		to := p.replyTo
		if p.replyTo = (netip.AddrPort{}); !to.IsValid() {
			return false
		}
		if len(data) <= letterRoom(p.t.self) {
			p.mail(answerByte, data, to)
		} else {
			p.held = data
			p.probe(to, forLetter)
		}
	default:
		return false
	}
	p.used = now
	return true
}

// release sends the answer that was held until an echo came from that address.
func (p *peer) release(to netip.AddrPort, now time.Time) {
	data := p.held
	switch p.held = nil; {
	case data == nil:
	case len(data) <= maxParts*letterRoom(p.t.self):
		p.mail(answerByte, data, to)
	default:
		if !p.addr.IsValid() {
			p.addr = to
		}
		p.send(outgoing{frame(data), wire.Stream, now})
	}
}

func (p *peer) mail(kind byte, data []byte, to netip.AddrPort) {
	t := p.t
	serial := t.serial.Add(1)
	bodies := slices.Collect(slices.Chunk(data, letterRoom(t.self)))
	for i, body := range bodies {
		l := letter{kind: kind, serial: serial, part: i, parts: len(bodies), from: t.self, body: body}
		t.socket.write(l.seal(t.identity.key(), p.name), to)
	}
}

// receiveLetter runs on the socket's reader, so it must not wait or keep packet.
func (t *Transport) receiveLetter(packet []byte, from netip.AddrPort) {
	l, ok := parseLetter(packet)
	if !ok || l.from.IsReplica() || t.self.IsReplica() || !t.gate.letters.Allow() {
		return
	}
	if !t.identity.signed(l.from, letterText(t.self, l.signed), l.signature) {
		t.gate.refused.Add(1)
		return
	}
	t.with(l.from, func(p *peer) {
		now := time.Now()
		data := p.collate(&l, from, now)
		if data == nil {
			return
		}
		switch m, err := wire.Decode(data); m.(type) {
		case *wire.AskPending, *wire.Pending:
			p.hand(m)
		default:
			p.shutOut(errors.Join(errors.New("a letter of the wrong kind"), err), now)
		}
	})
}

// collate takes a genuine letter, and returns its message if that is new and whole.
func (p *peer) collate(l *letter, from netip.AddrPort, now time.Time) []byte {
	switch {
	case now.Before(p.shutOutUntil):
		return nil
	case l.kind == questionByte:
		if l.serial <= p.questionSerial || !p.limiter(wire.Stream).AllowN(now, 16) {
			return nil
		}
		p.questionSerial, p.replyTo, p.used = l.serial, unmap(from), now
		return bytes.Clone(l.body)
	case now.Sub(p.asked) > letterPatience || l.serial < p.answerSerial:
		return nil
	case l.serial > p.answerSerial:
		p.answerSerial, p.answer = l.serial, make([][]byte, l.parts)
	}
	if len(p.answer) != l.parts {
		return nil
	}
	p.answer[l.part] = bytes.Clone(l.body)
	if slices.ContainsFunc(p.answer, func(part []byte) bool { return part == nil }) {
		return nil
	}
	data := slices.Concat(p.answer...)
	if p.answer, p.askingSince = nil, (time.Time{}); !p.limiter(wire.Stream).AllowN(now, 16) {
		return nil
	}
	return data
}
