package tree

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
)

// oppositeKey returns the key that cancels k. Its owner can prove possession of both.
func oppositeKey(k *cosign.SecretKey) *cosign.SecretKey {
	order, _ := new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)
	return testnet.Must(cosign.ParseSecretKey(order.Sub(order, new(big.Int).SetBytes(k.Bytes())).FillBytes(make([]byte, 32))))
}

// A realYesMan is a yesMan with a real key.
type realYesMan struct {
	*Member
	key *cosign.SecretKey
}

func (y realYesMan) Receive(from core.Peer, m wire.Message) {
	if y.directory.Receive(from, m) || y.Member.Receive(from, m) {
		return
	}
	if p, ok := m.(*wire.Proposal); ok {
		y.directory.SetStatus(true, max(p.Stamp.Number, cosign.Window)-cosign.Window)
		y.Answer(&p.Stamp, y.key.Sign(p.Stamp.Message()))
	}
}

func (y realYesMan) Wake() time.Time { return core.Earliest(y.Member.Wake(), y.directory.Wake()) }

// Two accomplices list the keys k and -k, each with a good proof of possession. They are near
// the leader and say that they are far, so they are the first of the furthest group to answer
// its honest relays. Each piece verifies, and the relays must not report their sum: the identity, which
// verification refuses. Another accomplice spoils the round's total with a wrong piece, so the
// leader checks the reports one by one, and would mark the relays as liars.
func TestBugKeysThatCancelFrameHonestRelays(t *testing.T) {
	prereq.Long(t)
	const witnesses, rounds = 100, 10
	pair := []int{12, 24} // in the leader's city
	spoiler := func(round int) int { return 1 + 12*(round%5) + 3*(round/5) }

	for _, name := range []string{"control, ordinary keys", "keys that cancel"} {
		t.Run(name, func(t *testing.T) {
			keys := testnet.New(witnesses, 70)
			if name == "keys that cancel" {
				listings := keys.Roster.Listings()
				keys.Keys[pair[1]] = oppositeKey(keys.Keys[pair[0]])
				listings[pair[1]] = keys.Keys[pair[1]].Listing(listings[pair[1]].Witness)
				roster, err := cosign.ParseRoster(cosign.FormatRoster(testnet.Origin, 1, keys.Roster.Authority, 70, listings))
				if err != nil {
					t.Fatal(err) // to refuse such pairs is no cure: three keys can cancel as well
				}
				keys.Roster = roster
			}
			n := &network{World: testworld.New(1), Network: keys, t: t, delay: twelveCities(witnesses), jitter: 2 * time.Millisecond}
			n.Path = n.path
			n.tamper = func(from int, _ core.Peer, m wire.Message) wire.Message {
				if hello, ok := m.(*wire.Hello); ok && slices.Contains(pair, from) {
					far := *hello
					far.RoundTrip = 400 * time.Millisecond
					return &far
				}
				return m
			}
			n.Start(leader, new(core.BLS), func(env core.Env) core.Machine {
				link := pacer.New(env)
				n.directory = directory.NewServer(env, link, n.Roster)
				n.directory.Lead(true)
				n.root = NewRoot(env, n.directory, link)
				n.root.Lead(true)
				return rootMachine{n.root, n.directory}
			})
			for i := range witnesses {
				n.Start(core.Witness(n.Roster, i), new(core.BLS), func(env core.Env) core.Machine {
					d := directory.NewClient(env, directory.Config{Roster: n.Roster, Replicas: []core.Peer{leader}, Address: "somewhere", TransportKey: n.TransportKeys[i]})
					d.SetStatus(true, 0)
					return realYesMan{NewMember(env, d), n.Keys[i]}
				})
			}
			n.Run(4 * time.Second)
			for range 2 * trustAfter {
				n.begin()
				n.Run(time.Second)
			}

			liars := slices.Clone(pair)
			for round := range rounds {
				liar := spoiler(round)
				liars = append(liars, liar)
				n.drop = func(from, _ core.Peer, m wire.Message) bool {
					_, piece := m.(*wire.Piece)
					return piece && n.index(from) == liar
				}
				stamp := n.begin()
				n.root.Receive(core.Witness(n.Roster, liar), &wire.Piece{Round: wire.RoundOf(&stamp), Signature: n.Keys[liar].Sign(nil)})
				n.Run(time.Second)
			}
			if len(n.blamed()) == 0 {
				t.Fatal("no spoiler was caught, so the test shows nothing")
			}
			if framed := slices.DeleteFunc(n.blamed(), func(i int) bool { return slices.Contains(liars, i) }); len(framed) > 0 {
				t.Errorf("in %d rounds, %d honest witnesses were marked as liars: %v", rounds, len(framed), framed)
			}
		})
	}
}
