package authority_test

import (
	"crypto"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// proposeNewKey returns a network in which a roster with another key for the authority is proposed, and running.
func proposeNewKey(t *testing.T) (n *network, next *testnet.Network) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n = newNetwork(t, 3, withRealKeys, mayRebuild, func(n *network) { n.config.NextKey = key })
	next, r := n.successor(key), n.leader()
	n.must(n.addToken("alice"))
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.Run(5 * time.Second)
	return n, next
}

// Escrows reach a threshold of the present roster and only two of the next. Nobody has stolen anything.
func TestAChangeOfTheKeyWaitsForTheEscrowHoweverLongItTakes(t *testing.T) {
	long(t)
	n, next := proposeNewKey(t)
	r := n.leader()
	slow := true
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		e, ok := m.(*wire.Escrow)
		i, listed := n.keys.Roster.Index(string(to))
		return ok && (slow && (!listed || i == 3) || e.Label.Generation == 2)
	}
	n.must(n.revoke("alice"))
	n.must(n.addToken("bob"))
	for i := range 3 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	n.Run(70 * time.Second)
	slow = false
	n.await(10*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })

	// The replicas lose their disks before they have made a new escrow. Of the two witnesses
	// that had the old one all along, one does not answer, and one denies it.
	n.drop, n.Path = nil, func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if a, ok := m.(*wire.Escrowed); ok && from == core.Witness(n.keys.Roster, 1) {
			return nil, 0
		} else if ok && from == core.Witness(n.keys.Roster, 2) {
			m = &wire.Escrowed{Ballot: a.Ballot, Serial: a.Serial}
		}
		return n.path(from, to, m)
	}
	n.config.Key, n.config.NextKey, n.config.Later = n.config.NextKey.(*cosign.AuthorityKey), nil, next.Roster
	n.rebuild()
	n.hasTokens("bob")
}

// The thief uses the leader's own ballot, for a later escrow whose pages nobody has.
func TestAThiefWhoPosesAsTheLeaderCannotKeepTheKeyFromChanging(t *testing.T) {
	long(t)
	n, next := proposeNewKey(t)
	r := n.leader()
	var l wire.Label
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if e, ok := m.(*wire.Escrow); ok {
			l = e.Label
		}
		return false
	}
	n.must(n.addToken("bob"))
	n.drop = nil
	l.Serial, l.Contents, l.Signature = 1<<40, cosign.DigestOf([]byte("lost")), [64]byte{}
	message := append([]byte("halden-escrow/v1\n"+testnet.Origin+"\n"), wire.Marshal(&l)...)
	copy(l.Signature[:], testnet.Must(n.keys.Authority.Sign(nil, message, crypto.Hash(0))))
	for _, w := range n.witnesses {
		w.Receive(r.peer, &wire.Escrow{Label: l})
	}
	if err := n.revoke("alice"); err != authority.ErrNotSafe {
		t.Fatal(err)
	}
	for i := range 3 {
		n.approve(r, i, i, next.Roster)
	}
	n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
	n.must(n.revoke("bob"))
}

// An escrowThief has the authority's key, and does to the escrow what a leader does.
type escrowThief struct {
	env    core.Env
	config escrow.Config
	writer *escrow.Writer

	stays   bool     // it claims a higher ballot ten times a second
	entries [][]byte // what it escrows; or nil
	claimed bool
	claimAt time.Time
}

// Uint64 makes the thief its own source of chance, so that it claims 1<<24 more than it outbids.
func (*escrowThief) Uint64() uint64 { return math.MaxUint64 }

func (n *network) startEscrowThief(h *escrowThief, outbid uint64) {
	n.Start(core.Replica("thief"), n.crypto(), func(env core.Env) core.Machine {
		link := pacer.New(env)
		env.Rand = rand.New(h)
		h.env, h.config = env, escrow.Config{
			Directory: directory.NewServer(env, link, n.keys.Roster), Pacer: link,
			Fetcher: fetch.New(env, fetch.Config{Find: func(_ uint64, d cosign.Digest) []byte { return h.writer.Find(d) }}),
			Sign: func(_ *cosign.Roster, message []byte) []byte {
				return testnet.Must(n.keys.Authority.Sign(nil, message, crypto.Hash(0)))
			},
		}
		h.writer = escrow.NewWriter(env, h.config, n.keys.Roster, outbid)
		return h
	})
}

func (h *escrowThief) Receive(from core.Peer, m wire.Message) {
	if answer, ok := m.(*wire.Escrowed); ok {
		h.writer.Receive(from, answer)
	}
	h.config.Fetcher.Receive(from, m)
}

func (h *escrowThief) Wake() time.Time {
	if now := h.env.Clock.Now(); h.stays && !now.Before(h.claimAt) {
		h.claimed, h.claimAt = false, now.Add(100*time.Millisecond)
		h.writer = escrow.NewWriter(h.env, h.config, h.writer.Roster(), h.writer.Ballot().Ballot+1<<32)
	}
	if !h.claimed {
		_, h.claimed = h.writer.Claim(escrow.Rank{Generation: math.MaxUint64})
	} else if h.entries != nil {
		h.writer.Offer(escrow.Orders{Applied: 1, Entries: func() [][]byte { return h.entries }})
	}
	h.writer.Send(true, false)
	h.config.Fetcher.Wake()
	return h.env.Clock.Now().Add(100 * time.Millisecond)
}

func TestAThiefWhoSealsItsLabelsCannotKeepTheKeyFromChanging(t *testing.T) {
	long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		thief  escrowThief
		outbid uint64
	}{
		"a ballot that leaves no room": {outbid: math.MaxUint64 - 1<<24},
		"ever higher ballots":          {escrowThief{stays: true}, 1 << 62},
		"orders that cannot be read":   {escrowThief{entries: [][]byte{{255}}}, 1 << 62},
	} {
		t.Run(name, func(t *testing.T) {
			n, next := proposeNewKey(t)
			r := n.leader()
			n.startEscrowThief(&c.thief, c.outbid)
			n.Run(2 * time.Second)
			for i := range 3 {
				n.approve(r, i, i, next.Roster)
			}
			if n.Run(30 * time.Second); r.Status().Generation != 1 {
				t.Fatal("the escrow is not spoilt")
			}
			n.await(40*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
			n.must(n.revoke("alice"))
		})
	}
}

// The replicas lose their disks while the handover is pending, and again when it has been published.
func TestARebuildLeavesAnEscrowThatTheKeyOfAPendingHandoverOpens(t *testing.T) {
	t.Parallel()
	for _, keys := range []string{"the present key", "both keys"} {
		t.Run(keys, func(t *testing.T) {
			n, next := proposeNewKey(t)
			r, key := n.leader(), n.config.NextKey.(*cosign.AuthorityKey)
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				_, piece := m.(*wire.Piece)
				return piece && r.HandoverIssued()
			}
			for i := range 3 {
				n.must(n.approve(r, i, i, next.Roster))
			}
			n.await(10*time.Second, "the handover", r.HandoverIssued)
			if n.Run(2 * time.Second); r.Status().Generation != 1 {
				t.Fatal("the handover is not pending")
			}
			n.wipe(n.replicas...)
			if keys == "the present key" {
				n.config.NextKey = nil
			}
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				e, ok := m.(*wire.Escrow)
				if ok && e.Label.Generation == 1 && e.Label.Serial > 0 && (len(e.Label.Seals) < 2 || len(e.Label.Seals[1]) < len(e.Label.Seals[0])) {
					t.Fatal("an escrow lacks the next key's seal")
				}
				return ok && e.Label.Generation == 2
			}
			n.start(n.replicas...)
			n.await(2*time.Minute, "the publication", func() bool { return n.replicas[0].Status().Generation == 2 })
			n.Run(time.Second)
			n.config.Key, n.config.NextKey, n.config.Later, n.drop = key, nil, next.Roster, nil
			n.rebuild()
			n.hasTokens("alice")
		})
	}
}
