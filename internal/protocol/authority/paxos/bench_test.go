package paxos

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/snapshot"
)

// The ballots, in rising order. The claim under test has the ballot own.
var (
	first  = wire.Ballot{Generation: 1, Count: 1}
	second = wire.Ballot{Generation: 1, Count: 2}
	own    = wire.Ballot{Generation: 1, Count: 5}
	higher = wire.Ballot{Generation: 1, Count: 6}
)

// The listed replicas, and their processes. The first is the claimant.
var (
	listed  = []core.Peer{"@a", "@b", "@c"}
	members = []wire.Member{{Name: "@a", Life: 1}, {Name: "@b", Life: 2}, {Name: "@c", Life: 3}}
)

// A bench is the replica around a claim or a term. It has every payload and all orders, except those that are missing.
type bench struct {
	*Claim
	*testworld.World
	t    *testing.T
	env  core.Env
	keys *testnet.Network
	head *ledger.Tip

	payloads map[string][]byte // by statement
	missing  map[wire.Rank]bool
	void     map[wire.Rank]bool
	replicas []core.Peer // as the orders of every plan list them
}

func newBench(t *testing.T, witnesses int) *bench {
	b := &bench{
		World: testworld.New(1), t: t, keys: fakebls.NewNetwork(witnesses, witnesses*7/10),
		payloads: map[string][]byte{}, missing: map[wire.Rank]bool{}, void: map[wire.Rank]bool{},
	}
	b.Start(listed[0], new(fakebls.Crypto), func(env core.Env) core.Machine { b.env = env; return b })
	b.head = ledger.Genesis(b.keys.Roster)
	b.begin(own, wire.Ballot{})
	return b
}

func (*bench) Receive(core.Peer, wire.Message) {}
func (*bench) Wake() time.Time                 { return core.Never }

// begin makes a new claim, which only the claimant has promised.
func (b *bench) begin(ballot, renews wire.Ballot) {
	b.Claim = NewClaim(ballot, renews, b.keys.Roster, members, wire.Rank{}, b.Now())
	b.stand(members[0], wire.Plan{})
}

func (b *bench) Extend(before *ledger.Tip, o *Report) (*ledger.Tip, error) {
	if payload, ok := b.payloads[string(o.Bytes)]; ok {
		return before.Extend(o.Bytes, payload)
	}
	return nil, nil
}

func (b *bench) Denied(*Report, []Standing) bool { return false }

func (b *bench) Escrowed(l *wire.Label, _ []core.Peer) (*orders.Orders, bool) {
	if b.missing[l.Rank] || b.void[l.Rank] {
		return nil, b.void[l.Rank]
	}
	return &orders.Orders{Revision: l.Serial}, false
}

func (b *bench) Planned(p *wire.Plan, _ core.Peer) *orders.Orders {
	if b.missing[p.Rank] {
		return nil
	}
	return &orders.Orders{Revision: p.Edition.Serial, Replicas: b.replicas}
}

// next returns a statement whose one change has that key.
func (b *bench) next(before *ledger.Tip, key string) *ledger.Tip {
	changes := snapshot.AppendChange(nil, snapshot.Change{ID: snapshot.ChangeID(key)})
	tip := testnet.Must(before.Next(nil, changes, nil))
	b.payloads[string(tip.Bytes)] = changes
	return tip
}

// withhold takes a statement's payload away, and returns what gives it back.
func (b *bench) withhold(tip *ledger.Tip) (give func()) {
	delete(b.payloads, string(tip.Bytes))
	return func() { b.payloads[string(tip.Bytes)] = tip.Changes }
}

func (b *bench) sign(message []byte) []byte {
	return ed25519.Sign(b.keys.Authority.PrivateKey(), message)
}

func (b *bench) drafts(ballot wire.Ballot, tips ...*ledger.Tip) (m wire.Promise) {
	for _, tip := range tips {
		d := wire.Draft{Statement: tip.Bytes, Ballot: ballot}
		copy(d.Signature[:], b.sign(d.Signed(b.keys.Roster)))
		m.Drafts = append(m.Drafts, d)
	}
	return m
}

func (b *bench) stamp(tip *ledger.Tip) wire.Promise {
	stamp := b.keys.Authority.Stamp(tip.Checkpoint, cosign.LeafHash(tip.Bytes), b.keys.Roster.ID(), b.Now().UnixMilli())
	return wire.Promise{Stamped: []wire.Proposal{{Stamp: stamp, Statement: tip.Bytes}}}
}

func edition(ballot wire.Ballot, serial uint64) wire.Edition {
	return wire.Edition{Rank: wire.Rank{Ballot: ballot, Serial: serial}}
}

func (b *bench) label(e wire.Edition) wire.Promise {
	l := wire.Label{Edition: e}
	copy(l.Signature[:], b.sign(new(l.Warrant()).Signed(b.keys.Roster)))
	return wire.Promise{Orders: []wire.Label{l}}
}

func plan(ballot wire.Ballot, serial uint64, tips ...*ledger.Tip) wire.Plan {
	p := wire.Plan{Rank: wire.Rank{Ballot: ballot, Serial: serial}, Set: members}
	for _, tip := range tips {
		p.Pending = append(p.Pending, wire.Planned{Bytes: tip.Bytes})
	}
	return p
}

// answer has the witnesses from index first to before end give the same answer. It returns the higher ballot that it shows.
func (b *bench) answer(first, end int, m wire.Promise) (shown wire.Ballot) {
	for i := first; i < end; i++ {
		if b.Awaits(i, b.Nonce) {
			shown = b.Hear(b.env, i, &m, b.head.Number)
		}
	}
	return shown
}

// upTo has each witness before end answer that it holds nothing, unless it has answered.
func (b *bench) upTo(end int) { b.answer(0, end, wire.Promise{}) }

func (b *bench) stand(m wire.Member, p wire.Plan) {
	b.HearReplica(core.Peer(m.Name), &wire.Standing{Ballot: b.Ballot, Promised: b.Ballot, Life: m.Life, Plan: p})
}

func (b *bench) resolve() *Findings { return b.Resolve(b, b.head, listed, b.Now()) }

func (b *bench) waits(why string) {
	b.t.Helper()
	if f := b.resolve(); f != nil {
		b.t.Fatalf("the claim has ended, though %s: %+v", why, f)
	}
}

// finds demands that the claim has ended with that chain.
func (b *bench) finds(chain ...*ledger.Tip) *Findings {
	b.t.Helper()
	f := b.resolve()
	if f == nil {
		b.t.Fatal("the claim has not ended")
	}
	if !slices.EqualFunc(f.Chain, chain, func(o *Report, tip *ledger.Tip) bool { return o.Tip.Checkpoint == tip.Checkpoint }) {
		b.t.Fatalf("it adopts another chain, of %d statements for %d", len(f.Chain), len(chain))
	}
	return f
}
