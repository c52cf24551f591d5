package authority_test

import (
	"crypto"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// An escrowThief has the authority's key, and does to the witnesses what a leader does. It takes the highest count that they allow.
type escrowThief struct {
	every   time.Duration          // it claims a higher ballot so often; 0 for once
	entries [][]byte               // what it escrows; or nil
	nextKey cosign.AuthoritySigner // or nil

	env     core.Env
	roster  *cosign.Roster
	config  escrow.Config
	fetcher *fetch.Fetcher
	writer  *escrow.Writer // nil until it has claimed
	claimAt time.Time
}

func (n *network) stolenSignature(_ *cosign.Roster, message []byte) []byte {
	return testnet.Must(n.keys.Authority.Sign(nil, message, crypto.Hash(0)))
}

func (n *network) startEscrowThief(h *escrowThief) {
	n.Start(core.Replica("thief"), n.crypto(), func(env core.Env) core.Machine {
		link, keys := pacer.New(env), &escrow.Keys{Sign: n.stolenSignature, SignNext: func([]byte) []byte { return nil }}
		if h.nextKey != nil {
			keys.SignNext = func(message []byte) []byte { return testnet.Must(h.nextKey.Sign(nil, message, crypto.Hash(0))) }
		}
		h.env, h.roster, h.config = env, n.keys.Roster, escrow.Config{Directory: directory.NewServer(env, link, n.keys.Roster), Pacer: link, Keys: keys}
		h.fetcher = fetch.New(env, fetch.Config{Find: func(_ uint64, d cosign.Digest) []byte { return h.writer.Find(d) }})
		return h
	})
}

func (h *escrowThief) Receive(from core.Peer, m wire.Message) {
	if answer, ok := m.(*wire.Escrowed); ok {
		h.writer.Receive(from, answer)
	}
	h.fetcher.Receive(from, m)
}

func (h *escrowThief) Wake() time.Time {
	now := h.env.Clock.Now()
	if h.writer == nil || h.every > 0 && !now.Before(h.claimAt) {
		h.claim()
	}
	h.writer.Send(true)
	h.fetcher.Wake()
	return now.Add(20 * time.Millisecond)
}

func (h *escrowThief) claim() {
	m := &wire.Claim{Ballot: wire.Ballot{Generation: h.roster.Generation, Count: uint64(h.env.Clock.Wall().UnixMilli()), Random: math.MaxUint64}}
	copy(m.Signature[:], h.config.Keys.Sign(h.roster, new(m.Warrant()).Signed(h.roster)))
	for i := range h.roster.Witnesses {
		h.env.Net.Send(m, core.Witness(h.roster, i))
	}
	h.claimAt, h.writer = h.env.Clock.Now().Add(h.every), escrow.NewWriter(h.env, h.config, h.roster)
	if h.entries != nil {
		h.writer.Write(wire.Edition{Rank: wire.Rank{Ballot: m.Ballot, Serial: 1}}, func() [][]byte { return h.entries }, cosign.Digest{}, nil)
	}
}

// spoil gives every witness a label of a ballot, with a late serial, whose pages nobody has.
func (n *network) spoil(b wire.Ballot, roster *cosign.Roster) {
	l := wire.Label{Edition: wire.Edition{Rank: wire.Rank{Ballot: b, Serial: 1 << 40}}, Contents: cosign.DigestOf([]byte("lost"))}
	copy(l.Signature[:], n.stolenSignature(roster, new(l.Warrant()).Signed(roster)))
	for _, p := range slices.Sorted(maps.Keys(n.witnesses)) {
		n.witnesses[p].Receive(n.replicas[0].peer, &wire.Escrow{Label: l})
		n.Wake(p)
	}
}

// declareTheft restarts the replicas that run, one after another, with the operator's declaration.
func (n *network) declareTheft(next *testnet.Network) {
	n.config.Theft = next.Roster
	for _, r := range n.running() {
		n.kill(r)
		n.start(r)
		n.Run(time.Second)
	}
}

// changeTheKey gives the approvals, whatever they are answered, and demands the handover.
func (n *network) changeTheKey(next *testnet.Network) {
	n.t.Helper()
	n.changeTheKeyAt(n.running()[0], next)
}

func (n *network) changeTheKeyAt(r *replica, next *testnet.Network) {
	n.t.Helper()
	for i := range 3 {
		n.approve(r, i, i, next.Roster)
	}
	n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
	n.recovers()
}

// keepsTokensWithTheNewKeyAlone takes the old key and every disk from the replicas.
func (n *network) keepsTokensWithTheNewKeyAlone(next *testnet.Network, names ...string) {
	n.t.Helper()
	n.config.Key, n.config.NextKey, n.config.Later, n.config.Theft = n.config.NextKey.(*cosign.AuthorityKey), nil, next.Roster, nil
	n.rebuild()
	n.hasTokens(names...)
}

// The thief tries the highest ballot that there is, and then the highest that is allowed, and leaves.
func TestAThiefWhoSpoilsTheEscrowCannotKeepTheKeyFromChanging(t *testing.T) {
	long(t)
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.config.NextKey = key })
	n.must(n.addToken("alice"))
	next := n.successor(key)
	spoil := func(roster *cosign.Roster) {
		now := uint64(n.Now().UnixMilli())
		for _, b := range []wire.Ballot{{Count: math.MaxUint64}, {Count: now, Sub: math.MaxUint64}, {Count: now, Sub: now}, {Count: now}} {
			b.Generation, b.Random = roster.Generation, math.MaxUint64
			n.spoil(b, roster)
		}
	}
	spoil(n.keys.Roster)
	n.declareTheft(next)
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.changeTheKey(next)
	n.Run(time.Second)
	spoil(next.Roster) // with the retired key
	n.must(n.addToken("bob"))
	n.keepsTokensWithTheNewKeyAlone(next, "bob")
}

func TestAThiefWhoSealsItsLabelsCannotKeepTheKeyFromChanging(t *testing.T) {
	long(t)
	t.Parallel()
	for name, thief := range map[string]*escrowThief{
		"a ballot that leaves no room":    {},
		"ever higher ballots":             {every: 100 * time.Millisecond},
		"faster than a round trip":        {every: 20 * time.Millisecond},
		"orders that cannot be read":      {entries: [][]byte{{255}}},
		"ever higher ballots with orders": {every: 100 * time.Millisecond, entries: new(orders.Orders).Entries()},
	} {
		t.Run(name, func(t *testing.T) {
			n, next := proposeNewKey(t)
			outbid := false
			n.drop = func(_, to core.Peer, m wire.Message) bool {
				_, is := m.(*wire.Outbid)
				outbid = outbid || is && to != core.Replica("thief")
				return false
			}
			n.startEscrowThief(thief)
			if n.Run(4 * time.Second); !outbid {
				t.Fatal("the leader was not outbid")
			}
			n.declareTheft(next)
			n.changeTheKey(next)
			n.must(n.addToken("bob"))
			n.keepsTokensWithTheNewKeyAlone(next, "bob")
		})
	}
}

// The thief uses the leader's own ballot, for a later escrow whose pages nobody has.
func TestAThiefWhoPosesAsTheLeaderCannotKeepTheKeyFromChanging(t *testing.T) {
	long(t)
	t.Parallel()
	for name, again := range map[string]bool{"once": false, "before each of its writes": true} {
		t.Run(name, func(t *testing.T) {
			n, next := proposeNewKey(t)
			var b wire.Ballot
			var spoils bool
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				if e, ok := m.(*wire.Escrow); ok && e.Label.Ballot.Generation == 1 {
					if b = e.Label.Ballot; spoils {
						spoils = false
						n.spoil(b, n.keys.Roster)
						spoils = true
					}
				}
				return false
			}
			n.must(n.addToken("bob"))
			n.spoil(b, n.keys.Roster)
			spoils = again
			if err := n.revoke("alice"); err != authority.ErrNotSafe {
				t.Fatal(err)
			}
			n.declareTheft(next)
			n.changeTheKey(next)
			n.keepsTokensWithTheNewKeyAlone(next)
		})
	}
}

// The thief outbids the leader once. Its label of the leader's next ballot then reaches the witnesses before the claim.
func TestAThiefWhoOvertakesAClaimCannotKeepTheKeyFromChanging(t *testing.T) {
	long(t)
	n, next := proposeNewKey(t)
	var b wire.Ballot
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		c, ok := m.(*wire.Claim)
		if ok = ok && from != core.Replica("thief"); ok {
			b = c.Ballot
		}
		return ok
	}
	n.startEscrowThief(new(escrowThief))
	n.await(5*time.Second, "the claim", func() bool { return !b.IsOld() })
	n.spoil(b, n.keys.Roster)
	n.drop = nil
	if err := n.addToken("bob"); err != authority.ErrNotSafe {
		t.Fatal(err)
	}
	n.declareTheft(next)
	n.changeTheKey(next)
	n.hasTokens()
}

// Again and again, the thief escrows orders that have no token, no proposal, and a replica of its own.
func TestAThiefsOrdersDoNotWithdrawAChangeOfTheKey(t *testing.T) {
	long(t)
	n, next := proposeNewKey(t)
	n.declareTheft(next)
	r, h := n.leader(), &escrowThief{entries: (&orders.Orders{Replicas: []core.Peer{core.Replica("thief")}}).Entries()}
	n.startEscrowThief(h)
	for i := range 3 {
		n.Run(time.Second)
		n.approve(r, i, i, next.Roster)
		h.claim()
	}
	n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
	n.recovers()
	n.must(n.addToken("bob"))
	n.keepsTokensWithTheNewKeyAlone(next, "bob")
}

// Here the other writer stands for a second set of replicas, which has withdrawn the roster and revoked a token.
func TestTheOrdersOfOtherReplicasAreTakenOverDuringAChangeOfTheKey(t *testing.T) {
	n, _ := proposeNewKey(t)
	n.startEscrowThief(&escrowThief{entries: new(orders.Orders).Entries(), nextKey: n.config.NextKey})
	n.Run(4 * time.Second)
	n.hasTokens()
	if h, _, err := n.leader().Handover(); h != nil || err != nil {
		t.Errorf("a roster is proposed: %+v, %v", h, err)
	}
}

func (n *network) restartWithNextKey(next cosign.AuthoritySigner) {
	n.kill(n.replicas...)
	n.config.NextKey = next
	n.start(n.replicas...)
	n.Run(15 * time.Second)
}

// The replicas stand still until the next key signs, since only that tells a thief's orders from their own.
func TestReplicasWhoseNextKeyDoesNotSignTakeNoOrdersOfAThief(t *testing.T) {
	prereq.Long(t)
	n, next := proposeNewKey(t)
	agent, key := &replica{signerDead: true}, n.config.NextKey
	n.config.NextKey = outsideKey{key, agent}
	n.declareTheft(next)
	n.startEscrowThief(&escrowThief{entries: withToken("thiefs").Entries()})
	n.Run(15 * time.Second)
	n.wantProposed(next)
	agent.signerDead = false
	n.publishes(3, 15*time.Second)
	n.recovers()
	n.wantProposed(next)
	n.hasTokens()
}

// F2261
func TestAThiefsOrdersWithdrawNoDeclaredRosterAcrossARestart(t *testing.T) {
	prereq.Long(t)
	n, next := proposeNewKey(t)
	n.declareTheft(next)
	n.recovers()
	n.must(n.addToken("bob"))
	n.startEscrowThief(&escrowThief{entries: withToken("thiefs").Entries()})
	n.restartWithNextKey(n.config.NextKey)
	n.wantProposed(next)
	n.hasTokens("bob")
}
