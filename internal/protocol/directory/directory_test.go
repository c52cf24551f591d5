package directory

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/lab/fakebls"
)

var replicas = []core.Peer{core.Replica("a"), core.Replica("b")}

// A network is two servers, of which the first leads, and a client for each witness.
type network struct {
	*testworld.World
	*testnet.Network
	servers [2]*Server
	clients []*Client
	seen    func(from core.Peer, m wire.Message) // if not nil
}

type part interface {
	Receive(core.Peer, wire.Message) bool
	Wake() time.Time
}

type machine struct{ part }

func (m machine) Receive(from core.Peer, msg wire.Message) { m.part.Receive(from, msg) }

// newIdleNetwork starts no node.
func newIdleNetwork(witnesses, threshold int) *network {
	return &network{World: testworld.New(1), Network: fakebls.NewNetwork(witnesses, threshold), clients: make([]*Client, witnesses)}
}

func newNetwork(witnesses int, address string) *network {
	n := newIdleNetwork(witnesses, witnesses*3/4)
	n.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if n.seen != nil {
			n.seen(from, m)
		}
		return m, 20 * time.Millisecond
	}
	n.startServer(0)
	n.startServer(1)
	for i := range witnesses {
		n.startClient(i, address)
	}
	n.Run(2 * time.Second)
	return n
}

func (n *network) startServer(i int) {
	n.Start(replicas[i], nil, func(env core.Env) core.Machine {
		n.servers[i] = NewServer(env, pacer.New(env), n.Roster)
		n.servers[i].SetReplicas([]core.Peer{replicas[1-i]})
		n.servers[i].Lead(i == 0)
		return machine{n.servers[i]}
	})
}

func (n *network) startClient(i int, address string) {
	n.Start(core.Witness(n.Roster, i), nil, func(env core.Env) core.Machine {
		n.clients[i] = NewClient(env, Config{Roster: n.Roster, Replicas: replicas, Address: address, TransportKey: n.TransportKeys[i]})
		n.clients[i].SetStatus(true, 0)
		return machine{n.clients[i]}
	})
}

func TestRestartedReplicaHearsFromEveryoneAgain(t *testing.T) {
	n := newNetwork(240, "somewhere")
	n.startServer(0)
	n.Run(longSilence + 1400*time.Millisecond)
	if got := n.servers[0].Reachable(); got != 240 {
		t.Errorf("%d of 240 witnesses have said hello", got)
	}
}

// F2367.
func TestAWitnessIsToldTheInterval(t *testing.T) {
	n := newNetwork(4, "somewhere")
	if got := n.clients[0].Interval(); got != time.Second {
		t.Errorf("untold, it takes the interval for %v", got)
	}
	for _, interval := range []time.Duration{15 * time.Second, time.Second, 100 * time.Millisecond} {
		for i := range n.servers {
			n.startServer(i)
			n.servers[i].SetHead(0, interval)
		}
		n.Run(2 * longSilence)
		if got := n.clients[0].Interval(); got != interval {
			t.Errorf("it takes an interval of %v for %v", interval, got)
		}
	}
}

// The witnesses hear proposals all the while, so only the leader's call tells them.
func TestRestartedStandbyRalliesTheWitnesses(t *testing.T) {
	n := newNetwork(40, "somewhere")
	n.Run(longSilence / 5) // past the rally with which the standby began
	n.startServer(1)
	for range 3 {
		for _, c := range n.clients {
			c.Asked()
		}
		n.Run(500 * time.Millisecond)
	}
	if got := n.servers[1].Reachable(); got != 40 {
		t.Errorf("%d of 40 witnesses have said hello", got)
	}
}

// The witnesses hear proposals all the while, and so do not miss the leader.
func TestRestartedLeaderCallsOnThoseWhoSpeakToIt(t *testing.T) {
	n := newNetwork(40, "somewhere")
	n.startServer(0)
	for range 3 {
		for i, c := range n.clients {
			c.Asked()
			n.servers[0].Receive(core.Witness(n.Roster, i), new(wire.Held))
		}
		n.Run(500 * time.Millisecond)
	}
	if got := n.servers[0].Reachable(); got != 40 {
		t.Errorf("%d of 40 witnesses have said hello", got)
	}
}

func TestALateHelloDoesNotUndoALaterOne(t *testing.T) {
	n := newNetwork(4, "somewhere")
	var first *wire.Hello
	n.seen = func(from core.Peer, m wire.Message) {
		if h, ok := m.(*wire.Hello); ok && from == "w0" && first == nil {
			first = h
		}
	}
	n.startClient(0, "somewhere")
	n.Run(4 * time.Second)
	for _, e := range n.servers[0].Entries() {
		e.Answered(n.servers[0].env.Clock.Now())
	}

	first.Able = false // as a witness is when it has just started
	n.servers[0].Receive("w0", first)
	if ready := n.servers[0].Ready(n.Roster); ready != 4 {
		t.Errorf("%d of 4 witnesses count as ready", ready)
	}
}

func TestForgedAndOldAddressesAreIgnored(t *testing.T) {
	n := newNetwork(4, "somewhere")
	c, old := n.clients[1], n.servers[0].Find("w0").Contact
	forged := old
	forged.Address, forged.Time = "elsewhere", old.Time+1
	if c.Meet([]wire.Contact{forged}); c.Known("w0") {
		t.Error("a forged address was taken")
	}
	c.known["w0"] = wire.Contact{Address: "moved", Time: old.Time + 1}
	if c.Meet([]wire.Contact{old}); c.known["w0"].Address != "moved" {
		t.Error("an old address replaced a newer one")
	}
}

// Even the longest addresses are found, with one replica dead, at one packet a question.
func TestAQuestionDrawsOnePacket(t *testing.T) {
	n := newNetwork(12, strings.Repeat("a", wire.MaxName))
	n.Kill(replicas[1])
	owed := 0
	n.seen = func(_ core.Peer, m wire.Message) {
		switch m.(type) {
		case *wire.Where:
			owed++
		case *wire.Addresses:
			if owed--; owed < 0 || len(wire.Encode(m)) > wire.OnePacket {
				t.Fatalf("an answer of %d bytes, with %d questions open", len(wire.Encode(m)), owed+1)
			}
		}
	}
	for i := 1; i < 12; i++ {
		n.clients[0].Locate(core.Witness(n.Roster, i))
	}
	n.Wake("w0")
	n.Run(askFor / 2)
	if got := len(n.clients[0].known); got != 11 {
		t.Errorf("%d of 11 addresses are known", got)
	}
}

// lookups counts the questions of the first witness from now on.
func (n *network) lookups() *int {
	count := new(int)
	n.seen = func(from core.Peer, m wire.Message) {
		if _, ok := m.(*wire.Where); ok && from == "w0" {
			*count++
		}
	}
	return count
}

func (n *network) peers(from, to int) (peers []core.Peer) {
	for i := from; i < to; i++ {
		peers = append(peers, core.Witness(n.Roster, i))
	}
	return peers
}

func TestLookupsArePacedAndTheUrgentMayRunAhead(t *testing.T) {
	const witnesses, each = 500, 500 * lookupTakes
	n := newNetwork(witnesses, "somewhere")
	c, asked := n.clients[0], n.lookups()
	c.Seek(n.peers(1, 201)...)
	n.Wake("w0")
	if n.Run(4*each + each/2); *asked != 5 {
		t.Errorf("%d lookups of sought addresses in the time of 5", *asked)
	}

	*asked = 0
	c.Locate(n.peers(201, witnesses)...)
	if n.Wake("w0"); *asked != 1+urgentBurst {
		t.Errorf("%d urgent lookups at once, want %d", *asked, 1+urgentBurst)
	}
	if n.Run(askFor); len(c.known) != witnesses-1 {
		t.Errorf("%d of %d addresses are known", len(c.known), witnesses-1)
	}
}

func TestAnAddressIsSoughtEverMoreSeldomUntilItIsFound(t *testing.T) {
	n := newIdleNetwork(2, 2)
	n.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		n.seen(from, m)
		return m, time.Millisecond
	}
	asked := n.lookups()
	n.startServer(0)
	n.startServer(1)
	n.startClient(0, "somewhere")
	n.clients[0].Seek("w1")
	if n.Run(10 * seekEvery); *asked > 20 {
		t.Errorf("%d lookups in ten minutes", *asked)
	}
	n.startClient(1, "somewhere")
	if n.Run(seekEvery + time.Second); !n.clients[0].Known("w1") {
		t.Error("a witness that started late was not found")
	}
}

// The hello in which it said that it had become able was lost, and the next is 20 s away.
func TestAWitnessThatSignsIsExpected(t *testing.T) {
	var e Entry
	now := time.Now()
	e.hear(&wire.Hello{Contact: wire.Contact{Address: "somewhere"}}, now)
	if e.Answered(now); !e.Expected(now) {
		t.Error("it is taken for unable, so a handover that needs it would wait")
	}
}
