package transport

import (
	"bytes"
	"net/netip"
	"strconv"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// These packets are not sealed, and are the same in every version of the protocol.
// The first three serve operators, and decide nothing. None of those is larger than
// what it answers, so none can amplify an attack.
const (
	probeByte   = 0x01 // then a nonce, of any length (ping.go)
	echoByte    = 0x02 // then the same nonce
	refusalByte = 0x03 // then the refuser's version byte, and as much of its name as fits
	askByte     = 0x04 // introduce.go
	introByte   = 0x05 //
	askPageByte = 0x06 // pages.go
	pageByte    = 0x07 //

	probeSize     = 1 + 16
	refusalNameAt = 2
	noVersionByte = 0xff // no release seals packets with it
)

// receive runs on a socket's only reader, so it must not wait or keep packet.
func (t *Transport) receive(in *socket, packet []byte, from route) {
	switch kind := packet[0]; {
	case kind == versionByte:
		t.receiveSealed(in, packet, from)
	case kind >= firstVersionByte:
		t.refuse(in, len(packet), from)
	case kind == probeByte && len(packet) >= probeSize:
		packet[0] = echoByte
		in.reply(packet, from)
	case kind == refusalByte && len(packet) >= refusalNameAt:
		t.receiveRefusal(packet[1], packet[refusalNameAt:], from.remote)
	case kind == askByte && len(packet) == askSize:
		if packet[refusedAt] == 1 {
			t.refusals.Add(1)
		}
		in.receiveAsk(packet, from, t.credential.Load())
	case kind == introByte && len(packet) > len(askNonce{}):
		t.receiveIntro(in, packet, from)
	case kind == askPageByte && len(packet) == pageAt+pageSize:
		t.receiveAskPage(in, packet, from)
	case kind == pageByte && pageAt < len(packet) && len(packet) <= pageAt+pageSize:
		t.receivePage(packet)
	}
}

func (t *Transport) refuse(in *socket, size int, to route) {
	t.refused.Add(1)
	in.reply(t.refusal[:min(len(t.refusal), size)], to)
}

// receiveRefusal explains a refusal, if it comes from a peer that has said nothing
// else lately. Around a change of keys, some are to be expected.
func (t *Transport) receiveRefusal(version byte, name []byte, from netip.AddrPort) {
	if bytes.HasPrefix(name, []byte("@")) {
		if h := t.keyring.heldFor(idOf(core.Peer(name))); h.name != "" {
			t.doubtKey(h.peer())
		}
	}
	if !t.inquiries.Allow() {
		return
	}
	t.withEach(func(p *peer) {
		if p.addr != from || time.Since(p.heard) < trustKeyFor || p.rekeying() {
			return
		}
		why := "it takes this node for a stranger: check that both have the same roster, and that it lists this node's key"
		if version != versionByte {
			why = "it does not speak " + packetFormat + ": run the same version of halden on both nodes"
		} else if !bytes.HasPrefix([]byte(p.name), name) {
			why = "the node at that address calls itself " + strconv.Quote(string(name))
		}
		t.warn("cannot talk to a peer", "peer", p.name, "address", from, "because", why)
	})
}
