package stream

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/snapshot"
)

var leader = core.Replica("leader")

// A network is a leader and its witnesses, 40 ms apart, with nothing but the stream.
type network struct {
	*testworld.World
	t         *testing.T
	keys      *testnet.Network
	sender    *Sender
	witnesses []*witness
	standbys  []core.Peer              // see [network.addStandbys]
	offered   map[cosign.Digest][]byte // the leader goes on offering these

	// tamper may replace a message, or return nil to lose it.
	tamper  func(from, to int, m wire.Message) wire.Message
	delay   time.Duration
	symbols map[int]int // sent by each witness, and at -1 by the leader
}

type witness struct {
	*Receiver
	peer core.Peer
	dead bool                   // the leader knows it
	has  map[cosign.Digest]bool // from its operator
	full bool                   // its disk is
}

func (w *witness) Receive(from core.Peer, m wire.Message) {
	if w.config.Budget.Admit(from, m) {
		w.Receiver.Receive(from, m)
	}
}

func newNetwork(t *testing.T, witnesses int) *network {
	n := &network{
		World: testworld.New(1), t: t, keys: testnet.New(witnesses, divideUp(7*witnesses, 10)),
		offered: map[cosign.Digest][]byte{}, delay: 40 * time.Millisecond, symbols: map[int]int{},
	}
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if size := len(wire.Encode(m)); size > wire.OnePacket {
			t.Fatalf("a %T of %d bytes", m, size)
		}
		if _, ok := m.(*wire.Symbol); ok {
			n.symbols[n.index(from)]++
		}
		if n.tamper != nil {
			m = n.tamper(n.index(from), n.index(to), m)
		}
		return m, n.delay
	}
	for i := range witnesses {
		w := &witness{peer: core.Witness(n.keys.Roster, i), has: map[cosign.Digest]bool{}}
		n.witnesses = append(n.witnesses, w)
		n.Start(w.peer, nil, func(env core.Env) core.Machine {
			w.Receiver = NewReceiver(env, ReceiverConfig{
				Budget: budget.New(env.Clock), Locate: func(...core.Peer) {}, Seek: func(...core.Peer) {}, Known: func(core.Peer) bool { return true },
				Limit: func() snapshot.Limit { return 0 },
				Keep: func(d cosign.Digest, _ core.Peer) (bool, bool) {
					held := w.has[d] || w.Get(d) != nil
					return held, held && !w.full
				},
			})
			w.SetRoster(n.keys.Roster, false)
			return w
		})
	}
	n.newLeader()
	n.Run(time.Second)
	return n
}

func (n *network) newLeader() {
	n.Start(leader, nil, func(env core.Env) core.Machine {
		n.sender = NewSender(env, SenderConfig{
			Roster: n.keys.Roster, Pacer: pacer.New(env), Alive: func(i int) bool { return !n.witnesses[i].dead },
			Standbys: func() []core.Peer { return n.standbys },
			Sign:     func(message []byte) []byte { return ed25519.Sign(n.keys.Authority.PrivateKey(), message) },
		})
		return n
	})
}

// Receive and Wake are the leader's.
func (n *network) Receive(from core.Peer, m wire.Message) { n.sender.Receive(from, m) }

func (n *network) Wake() time.Time {
	for d, data := range n.offered {
		n.sender.Offer(d, data)
	}
	return n.sender.Wake()
}

func (n *network) index(p core.Peer) int {
	if i, listed := n.keys.Roster.Index(string(p)); listed {
		return i
	}
	return -1
}

func (n *network) random(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(n.Rand.Uint32())
	}
	return data
}

func (n *network) send(data []byte) *Transfer {
	defer n.World.Wake(leader)
	return n.sender.Send(data)
}

func (n *network) sendLean(data []byte) *Transfer {
	defer n.World.Wake(leader)
	return n.sender.SendLean(data)
}

func (n *network) offer(data []byte) cosign.Digest {
	defer n.World.Wake(leader)
	d := cosign.DigestOf(data)
	n.offered[d] = data
	return d
}

// need has a proposal that names d reach every witness from that peer.
func (n *network) need(d cosign.Digest, from core.Peer) {
	for _, w := range n.witnesses {
		if w.Get(d) == nil {
			w.Need(d, from)
			n.World.Wake(w.peer)
		}
	}
}

// lacking returns the witnesses that do not have data, but for those excused.
func (n *network) lacking(data []byte, excused func(int) bool) (lacking []int) {
	d := cosign.DigestOf(data)
	for i, w := range n.witnesses {
		if (excused == nil || !excused(i)) && !bytes.Equal(w.Get(d), data) {
			lacking = append(lacking, i)
		}
	}
	return lacking
}

func (n *network) awaitKept(d cosign.Digest, limit time.Duration) bool {
	return n.RunUntil(limit, func() bool { return n.sender.Kept(d) })
}
