package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// asEarlierBuild has some witnesses claim version 6, and keep nothing for the authority.
func (n *network) asEarlierBuild(old func(witness int) bool) {
	isOld := func(p core.Peer) bool { i, listed := n.keys.Roster.Index(string(p)); return listed && old(i) }
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		switch h := m.(type) {
		case *wire.Deposit, *wire.AskDeposits, *wire.Lodge, *wire.Escrow:
			if isOld(to) {
				return nil, 0
			}
		case *wire.Hello:
			if isOld(from) {
				short, data := new(wire.Hello), wire.Marshal(h)
				n.must(wire.Unmarshal(data[:len(data)-2], short)) // without Keeps and Deaf
				m = short
			}
		}
		return n.path(from, to, m)
	}
}

func TestWitnessesOfAnEarlierBuildHoldNothingUp(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*network){
		"a replica is away": func(n *network) { n.kill(n.followers()[0]) },
		"an order":          func(n *network) { n.must(n.addToken("alice")) },
		"all restart":       func(n *network) { n.kill(n.replicas...); n.start(n.replicas...) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			n.asEarlierBuild(func(int) bool { return true })
			n.Run(30 * time.Second) // each has said hello again
			story(n)
			n.publishes(5, 15*time.Second)
		})
	}
}

func TestAnOrderDoesNotWaitForTheEscrowOfALeaderOfAnEarlierBuild(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		switch k := m.(type) {
		case *wire.AskSafe, *wire.Safe:
			return nil, 0
		case *wire.Keepalive:
			if old := *k; from == leader.peer {
				old.Applied, old.Members, old.Known, old.Clear = 0, 0, 0, false
				m = &old
			}
		}
		return n.path(from, to, m)
	}
	n.Run(time.Second)
	r := n.followers()[0]
	n.must(n.call(r, func(done func(error)) { r.AddToken(tokenOf("alice"), done) }))
}
