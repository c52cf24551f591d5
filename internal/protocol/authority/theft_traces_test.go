package authority_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// declareAndChangeTheKey follows the guide, and demands a log that takes changes and orders.
func (n *network) declareAndChangeTheKey() {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n.config.NextKey = key
	next := n.successor(key)
	n.declareTheft(next)
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.Run(10 * time.Second)
	n.changeTheKey(next)
	n.insist(n.change("after"))
	n.must(n.addToken("bob"))
	n.keepsTokensWithTheNewKeyAlone(next, "bob")
}

// F3300: before the declaration, the thief sends each replica one plan in the name of another, and leaves.
func TestAThiefsPlanDoesNotOutlastADeclaration(t *testing.T) {
	long(t)
	t.Parallel()
	for name, spoil := range map[string]func(*wire.Plan){
		"control":            func(p *wire.Plan) {},
		"a later generation": func(p *wire.Plan) { p.Ballot.Generation = 9 },
		"a far head":         func(p *wire.Plan) { p.Head, p.Lodged = 1<<40, 1<<40 },
		"a far edition":      func(p *wire.Plan) { p.Edition.Head = 1 << 40 },
		"a high edition":     func(p *wire.Plan) { p.Edition.Ballot.Generation = 9 },
		"a high recall":      func(p *wire.Plan) { p.Edition.Recall.Ballot.Generation = 9 },
		"a far tick":         func(p *wire.Plan) { p.Tick = math.MaxInt64 / 2 },
		"far lodged":         func(p *wire.Plan) { p.Lodged = 1 << 40 },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys)
			var last wire.Plan
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				if p, ok := m.(*wire.Plan); ok {
					last = *p
				}
				return false
			}
			n.Run(3 * time.Second)
			last.Ballot.Count += 100
			last.Pending = nil
			spoil(&last)
			for i, r := range n.replicas {
				r.Receive(n.replicas[(i+1)%3].peer, new(last))
				n.Wake(r.peer)
			}
			n.Run(5 * time.Second)
			n.declareAndChangeTheKey()
		})
	}
}

// F3301: refusals that never end had every later leader turn changes away for ten minutes.
func TestAThiefsOrdersDoNotOutlastADeclaration(t *testing.T) {
	long(t)
	t.Parallel()
	c := wire.Attempt{1}
	for name, o := range map[string]*orders.Orders{
		"control":  {},
		"unlisted": {Unlisted: 1 << 50},
		"annex":    {RefusalFiles: []orders.RefusalFile{{File: cosign.DigestOf([]byte("lost")), Until: 1 << 50}}},
		"refusal":  {Refusals: []orders.Refusal{{Attempt: c, Until: 1 << 50}}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys)
			n.startEscrowThief(&escrowThief{entries: o.Entries()})
			n.Run(15 * time.Second)
			n.declareAndChangeTheKey()
		})
	}
}
