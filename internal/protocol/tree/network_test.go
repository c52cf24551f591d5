package tree

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/lab/fakebls"
)

var leader = core.Replica("leader")

// A network is one root, and members that sign whatever they are asked to.
type network struct {
	*testworld.World
	*testnet.Network
	t         testing.TB
	root      *Root
	directory *directory.Server // the root's
	crypto    *countingCrypto   // the root's

	delay  func(from, to int) time.Duration // by index; the leader's is the last
	loss   float64
	jitter time.Duration
	tamper func(from int, to core.Peer, m wire.Message) wire.Message

	drop func(from, to core.Peer, m wire.Message) bool
	sent func(from, to core.Peer, m wire.Message, lost bool) // if not nil, sees every message

	number     uint64
	leaderSent int // proposals
	leaderGot  int // pieces and reports

	waited time.Duration // by each statement, for its stamp
}

type countingCrypto struct {
	fakebls.Crypto
	pairings int
}

func (c *countingCrypto) Verify(r *cosign.Roster, message []byte, aggregates ...cosign.Aggregate) []bool {
	c.pairings += len(aggregates)
	return c.Crypto.Verify(r, message, aggregates...)
}

type rootMachine struct {
	*Root
	directory *directory.Server
}

func (r rootMachine) Receive(from core.Peer, m wire.Message) {
	_ = r.Root.Receive(from, m) || r.directory.Receive(from, m)
}

// A yesMan is a witness without rules.
type yesMan struct {
	*Member
	signer fakebls.Signer
}

func (y yesMan) Receive(from core.Peer, m wire.Message) {
	if y.directory.Receive(from, m) || y.Member.Receive(from, m) {
		return
	}
	if p, ok := m.(*wire.Proposal); ok {
		y.directory.SetStatus(true, max(p.Stamp.Number, cosign.Window)-cosign.Window)
		y.Answer(&p.Stamp, y.signer.Sign(p.Stamp.Message()))
	}
}

func (y yesMan) Wake() time.Time { return core.Earliest(y.Member.Wake(), y.directory.Wake()) }

// twelveCities spreads witnesses over a plane, with the leader in one corner
// and the furthest city 280 ms from it.
func twelveCities(witnesses int) func(from, to int) time.Duration {
	place := func(i int) (x, y float64) {
		if i == witnesses {
			return 0, 0
		}
		return float64(i%4) * 40, float64(i/4%3) * 35
	}
	return func(from, to int) time.Duration {
		x1, y1 := place(from)
		x2, y2 := place(to)
		return time.Duration((0.5 + math.Hypot(x1-x2, y1-y2)) * float64(time.Millisecond))
	}
}

// newNetwork returns a network that has run long enough to have a tree.
func newNetwork(t testing.TB, witnesses int, delay func(from, to int) time.Duration) *network {
	n := &network{
		World: testworld.New(1), Network: fakebls.NewNetwork(witnesses, (witnesses*7+9)/10),
		t: t, crypto: new(countingCrypto), delay: delay, loss: 0.01, jitter: 10 * time.Millisecond,
	}
	n.Path = n.path
	n.startRoot()
	shared := new(fakebls.Crypto)
	for i := range witnesses {
		n.startMember(i, shared)
	}
	n.Run(4 * time.Second)
	for range 2 * trustAfter {
		n.publish()
	}
	return n
}

func (n *network) startRoot() {
	n.Start(leader, n.crypto, func(env core.Env) core.Machine {
		link := pacer.New(env)
		n.directory = directory.NewServer(env, link, n.Roster)
		n.directory.Lead(true)
		n.root = NewRoot(env, n.directory, link)
		n.root.Lead(true)
		return rootMachine{n.root, n.directory}
	})
}

func (n *network) startMember(i int, crypto core.Crypto) {
	n.Start(core.Witness(n.Roster, i), crypto, func(env core.Env) core.Machine {
		d := directory.NewClient(env, directory.Config{Roster: n.Roster, Replicas: []core.Peer{leader}, Address: "somewhere", TransportKey: n.TransportKeys[i]})
		d.SetStatus(true, 0)
		m := NewMember(env, d)
		return yesMan{m, fakebls.SignerOf(n.Roster.Witnesses[i])}
	})
}

func (n *network) index(p core.Peer) int {
	if i, ok := n.Roster.Index(string(p)); ok {
		return i
	}
	return len(n.Roster.Witnesses)
}

func (n *network) path(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
	if n.tamper != nil && from != leader {
		m = n.tamper(n.index(from), to, m)
	}
	switch m.(type) {
	case nil:
		return nil, 0
	case *wire.Proposal:
		if from == leader {
			n.leaderSent++
		}
	case *wire.Piece, *wire.Report:
		if to == leader {
			n.leaderGot++
		}
	}
	lost := n.Rand.Float64() < n.loss || n.drop != nil && n.drop(from, to, m)
	if n.sent != nil {
		n.sent(from, to, m, lost)
	}
	if lost {
		return nil, 0
	}
	return m, n.delay(n.index(from), n.index(to)) + time.Duration(n.Rand.Int64N(int64(n.jitter)+1))
}

// begin starts the next round.
func (n *network) begin() cosign.Stamp {
	n.number++
	stamp := n.Authority.Stamp(cosign.Checkpoint{Origin: n.Roster.Origin, Number: n.number}, cosign.Hash{}, n.Roster.ID(), n.Now().UnixMilli())
	n.root.CollectAfter(&wire.Proposal{Stamp: stamp}, n.waited)
	n.Wake(leader)
	return stamp
}

// try runs one round, and the rest of its second.
func (n *network) try() (wait time.Duration, ok bool) {
	n.t.Helper()
	n.leaderSent, n.leaderGot, n.crypto.pairings = 0, 0, 0
	began := n.Now()
	stamp := n.begin()
	// An earlier round that is still open may finish too.
	finished := func() (current bool) {
		for _, result := range n.root.Finished() {
			if result.Aggregate.Signers.Count() < n.Roster.Threshold || !n.crypto.Crypto.Verify(n.Roster, result.Stamp.Message(), result.Aggregate)[0] {
				n.t.Fatalf("round %d finished with a bad aggregate of %d signers", result.Stamp.Number, result.Aggregate.Signers.Count())
			}
			current = current || result.Stamp == stamp
		}
		return current
	}
	if !n.RunUntil(3*time.Second, finished) {
		return 0, false
	}
	wait = n.Now().Sub(began)
	n.Run(max(0, time.Second-wait))
	return wait, true
}

func (n *network) publish() time.Duration {
	n.t.Helper()
	wait, ok := n.try()
	if !ok {
		n.t.Fatalf("round %d did not reach the threshold", n.number)
	}
	return wait
}

// publishWithin checks a round's length, which on virtual time is exact.
func (n *network) publishWithin(limit time.Duration) {
	n.t.Helper()
	if wait := n.publish(); wait > limit {
		n.t.Errorf("round %d took %v, want at most %v", n.number, wait, limit)
	}
}

// relaysFirst returns count witnesses: the relays, those next in line, then any.
func (n *network) relaysFirst(count int) []int {
	var relays, next []int
	for _, g := range n.root.View().Groups {
		relays, next = append(relays, g.Relays...), append(next, g.Next...)
	}
	var victims []int
	for _, i := range slices.Concat(relays, next, n.Rand.Perm(len(n.Roster.Witnesses))) {
		if len(victims) < count && !slices.Contains(victims, i) {
			victims = append(victims, i)
		}
	}
	return victims
}

func (n *network) kill(witnesses []int) {
	for _, i := range witnesses {
		n.Kill(core.Witness(n.Roster, i))
	}
}

// blamed returns the witnesses that the root has ever caught.
func (n *network) blamed() []int {
	return indicesOf(slices.DeleteFunc(slices.Clone(n.root.witnesses), func(w *witness) bool { return w.distrust.earned.IsZero() }))
}
