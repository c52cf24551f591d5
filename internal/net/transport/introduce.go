package transport

import (
	"crypto/rand"
	"hash/maphash"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A node gets a replica's credential by asking for it, in two packets that are not sealed:
//
//	askByte, a nonce (16), 1 if the last answer was refused or else 0, padding
//	introByte, the same nonce, the credential
//
// It asks a replica that it knows of at that replica's own address, and only the answer
// with its nonce can replace a credential. So a stranger can neither keep the two apart,
// nor make the node verify more than a small ration of signatures. That ration is for a
// replica which the node has not been told of, and which speaks first.
const (
	// askSize keeps each of the two within three times the packet that draws it, which
	// is QUIC's limit for an address that is not proven.
	askSize = 150
	// refusedAt is the place in an ask of the byte that says so.
	refusedAt = 1 + len(askNonce{})

	askEvery     = 200 * time.Millisecond // while nothing can be sent without the answer
	refreshEvery = time.Second            // while the credential is believed, but getting old
)

type askNonce [16]byte

// An asker is the part of a [peer] that fetches a replica's credential.
type asker struct {
	nonce   askNonce // zero unless an answer is awaited
	asked   time.Time
	refused bool // the last answer was
	// lastFrame is the last message of one frame that was sent once. If the replica
	// turns out to have a new key, it is sent again.
	lastFrame []byte
}

func askPacket(nonce askNonce) []byte {
	return append(append([]byte{askByte}, nonce[:]...), make([]byte, askSize-1-len(nonce))...)
}

// ask asks for the peer's credential, unless it has done so within that time.
func (p *peer) ask(within time.Duration, now time.Time) {
	p.search(now)
	if now.Sub(p.asked) < within || !p.addr.IsValid() {
		return
	}
	if p.asked = now; p.nonce == (askNonce{}) {
		rand.Read(p.nonce[:])
		p.t.mu.Lock()
		p.t.asks[p.nonce] = p.name
		p.t.mu.Unlock()
	}
	packet := askPacket(p.nonce)
	if p.refused {
		packet[refusedAt] = 1
	}
	p.write(packet, askSize, p.route())
	if p.trying.remote.IsValid() && p.trying != p.route() {
		p.write(packet, askSize, p.trying)
	}
}

func (p *peer) stopAsking() {
	p.t.mu.Lock()
	delete(p.t.asks, p.nonce)
	p.t.mu.Unlock()
	p.nonce = askNonce{}
}

// tendCredential asks for a replica's credential if there is reason to.
func (p *peer) tendCredential(now time.Time) {
	if !p.name.IsReplica() {
		return
	}
	switch h := p.t.keyring.heldFor(p.id); {
	case !now.Before(h.believedUntil):
		p.ask(askEvery, now)
	case now.After(h.refreshAt):
		p.ask(refreshEvery, now)
	case now.Sub(p.heard) > trustKeyFor: // it may have lost its key with its disk
		p.ask(trustKeyFor, now)
	}
}

// receiveAsk answers if this is a replica. Every witness may ask at once.
func (s *socket) receiveAsk(packet []byte, from route, own *credential) {
	if own != nil && s.mayIntroduce(from.remote.Addr()) && slices.ContainsFunc(own.endorsements, func(e endorsement) bool { return e.expires > 0 }) {
		intro := slices.Concat([]byte{introByte}, packet[1:1+len(askNonce{})], wire.Marshal(own))
		s.writeUnpaced(intro, from)
	}
}

var classSeed = maphash.MakeSeed()

// mayIntroduce charges a credential to the network that asks for it, or else to all.
func (s *socket) mayIntroduce(to netip.Addr) bool {
	network, _ := to.Prefix(min(to.BitLen(), 48))
	return len(s.introsTo) > 0 && s.introsTo[maphash.Comparable(classSeed, network)%introClasses].Allow() || s.intros.Allow()
}

func (t *Transport) receiveIntro(s *socket, packet []byte, from route) {
	nonce := askNonce(packet[1:])
	t.mu.Lock()
	name, asked := t.asks[nonce]
	t.mu.Unlock()
	if !asked && !t.unasked.Allow() {
		return
	}
	t.withKnown(name, (*peer).stopAsking)
	var c credential
	if wire.Unmarshal(packet[1+len(nonce):], &c) != nil || !c.peer().IsReplica() || c.peer() == t.self {
		return
	}
	if asked && c.peer() != name {
		t.warn("cannot talk to a peer", "peer", name, "address", from.remote, "because", "the node at that address calls itself "+strconv.Quote(c.name))
		return
	}
	old, now := t.keyring.heldFor(idOf(c.peer())), time.Now()
	if now.Before(old.believedUntil) && (!asked || old.equal(&c)) {
		return
	}
	believed := t.keyring.offer(c, now)
	if t.withKnown(name, func(p *peer) { p.refused = !believed }); !believed {
		if asked && !t.self.IsReplica() {
			t.noteStranger(from)
		}
		if t.refuse(s, len(packet), from); asked {
			t.warn("cannot talk to a peer", "peer", c.name, "address", from.remote, "because",
				"the authority in this node's roster does not vouch for it, or has since vouched for another key: check that both have the same roster, and both clocks")
		}
		return
	}
	go t.writeFile(credentialsFile, func() []byte { all := t.keyring.allCredentials(); return wire.Marshal(&all) })
	t.withKnown(c.peer(), func(p *peer) {
		if old.key != c.key && p.lastFrame != nil {
			p.emit(p.route(), now, p.lastFrame)
		}
		p.flush(now)
	})
}

// doubtKey is for a sign that the replica of that name has a key which this node lacks.
// Anyone can give such a sign, and it costs a small packet every askEvery.
func (t *Transport) doubtKey(name core.Peer) {
	t.with(name, func(p *peer) { p.ask(askEvery, time.Now()) })
}
